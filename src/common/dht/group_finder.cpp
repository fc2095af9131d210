#include "common/dht/group_finder.hpp"

#include "common/core/check.hpp"
#include "common/core/scope_exit.hpp"
#include "common/dht/lookup.hpp"
#include "common/dht/omitted_nodes.hpp"
#include "common/dht/record_cache.hpp"
#include "common/dht/responder_table.hpp"
#include "common/dht/source_coverage.hpp"
#include "common/dht/source_finder.hpp"

namespace larkspur {
namespace {

constexpr size_t kSeedSlack = 8;
constexpr size_t kFallbackCount = 8;
// A source learns of a new directory node only with its next lookup.
constexpr size_t kAskedDirectoryCount = dht::kDirectoryCount + 2;
// Further concurrent lookups are a bulk transfer, whose parallel dials would fill a slow link.
constexpr size_t kMaxParallelLookupCount = 8;

}  // namespace

using dht::LookupState;
using dht::QueryState;

struct GroupFinder::State {
  State(NetworkContext network_context, size_t capacity)
      : context(network_context),
        revocations(context.get_codec()),
        runner(context, revocations),
        cache(context, revocations, capacity),
        responders(context, cache.get_index()) {}

  AddressRange get_section(Position target) const {
    return AddressRange::from_prefix(target, context.get_parameters().section_depth);
  }

  std::vector<RecordPtr> rank_cached(const dht::Query& query) {
    const AddressRange section = get_section(query.target);
    return cache.load_range(section).rank_records(query, section.prefix_length);
  }

  dht::Query make_query(Position target, size_t count, PositionSet set) const {
    const NetworkParameters& parameters = context.get_parameters();
    return dht::Query{target, count, set, parameters.failure_domain}.with_sanctions(
        revocations.get_sanctions(), parameters);
  }

  dht::LookupStart make_start(const dht::Query& query) {
    dht::Query seed_query = query;
    seed_query.count += kSeedSlack;
    std::vector<RecordPtr> cached_records = rank_cached(seed_query);
    dht::LookupStart start{
        .query = query,
        .independent_records = responders.select_nodes(query.target),
        .cached_records = std::move(cached_records),
        .list_fallbacks =
            [this] { return cache.get_index().sample_dialable(context.random, kFallbackCount); },
        .on_responder = std::bind_front(&dht::ResponderTable::add_responder, &responders)};
    const AddressRange section = get_section(query.target);
    start.is_parallel = running_count < kMaxParallelLookupCount &&
                        std::ranges::none_of(
                            start.independent_records,
                            [&](const RecordPtr& node) {
                              return section.contains(node->id.get_prefix()) &&
                                     context.transport.is_connected(node->key);
                            });
    return start;
  }

  void erase_node(const NodeId& id) {
    cache.erase_record(id);
    responders.erase_responder(id);
  }

  // Caches what a lookup learned, and forgets the nodes that it passed over.
  void apply_lookup(Position target, const LookupState& state) {
    for (const LookupState::Candidate& candidate : state.get_candidates()) {
      if (candidate.has_failed()) continue;
      if (candidate.state == QueryState::kStalled || candidate.state == QueryState::kBusy ||
          (candidate.state == QueryState::kAnswered && !candidate.is_authoritative &&
           get_section(target).contains(candidate.id_prefix))) {
        responders.erase_responder(candidate.record->id);
      }
      cache.store_record(candidate.record,
                         candidate.state == QueryState::kAnswered || candidate.has_replaced_cache);
    }
    for (const RecordPtr& record : state.list_excluded()) erase_node(record->id);
  }

  NetworkContext context;
  dht::RevocationList revocations;
  dht::LookupRunner runner;
  dht::RecordCache cache;
  dht::ResponderTable responders;
  dht::SourceFinder sources{context, revocations};
  size_t running_count = 0;
};

GroupFinder::GroupFinder(NetworkContext context, size_t max_cached_record_count)
    : state_(std::make_unique<State>(context, max_cached_record_count)) {}

GroupFinder::~GroupFinder() = default;

Task<Result<std::vector<RecordPtr>>> GroupFinder::find_nearest(Position target, size_t count,
                                                               PositionSet set,
                                                               RankingObserver on_listing) {
  check_invariant(count >= 1 && count <= kMaxLookupCount, "count is 1 to kMaxLookupCount");
  dht::LookupStart start = state_->make_start(state_->make_query(target, count, set));
  ++state_->running_count;
  const ScopeExit finish([this] { --state_->running_count; });
  start.on_listing = std::move(on_listing);
  CO_ASSIGN_OR_RETURN(const LookupState state,
                      co_await state_->runner.run_lookup(std::move(start)));
  state_->apply_lookup(target, state);
  co_return state.get_ranking();
}

Task<Result<std::vector<RecordPtr>>> GroupFinder::find_section(Position target,
                                                               AddressRange* covered_range,
                                                               size_t min_listing_count) {
  CO_ASSIGN_OR_RETURN(
      dht::SectionListing listing,
      co_await state_->runner.list_section(state_->make_start(dht::make_member_query(target)),
                                           list_cached_section(target), min_listing_count));
  for (const RecordPtr& record : listing.records) add_record(record);
  if (covered_range != nullptr) *covered_range = listing.range;
  co_return std::move(listing.records);
}

Task<Result<std::vector<RecordPtr>>> GroupFinder::find_sources(ChunkAddress address) {
  const auto find_directories = [&](int depth) {
    return find_nearest(AddressRange::from_prefix(address.get_prefix(), depth).first,
                        kAskedDirectoryCount, PositionSet::kActiveAndSyncing);
  };
  const int depth = state_->context.get_parameters().section_depth;
  auto ranked = co_await find_directories(depth);
  // The nodes can have a newer network file.
  if (ranked && std::ranges::count(*ranked, depth + 1, &NodeRecord::section_depth) > 0)
    ranked = co_await find_directories(depth + 1);
  const std::vector<RecordPtr> unranked = list_unranked_responders();
  if (!ranked && unranked.empty()) co_return ranked;
  std::vector<RecordPtr> directories = std::move(ranked).value_or(std::vector<RecordPtr>());
  std::ranges::copy(unranked, std::back_inserter(directories));
  CO_ASSIGN_OR_RETURN(auto sources,
                      co_await state_->sources.list_sources(std::move(directories), address));
  for (const RecordPtr& record : unranked) {
    if (std::ranges::count(sources, record->id, &NodeRecord::id) == 0) sources.push_back(record);
  }
  co_return sources;
}

std::vector<RecordPtr> GroupFinder::list_unranked_responders() const {
  return state_->runner.list_unranked_responders();
}

std::vector<RecordPtr> GroupFinder::rank_cached(Position target, size_t count,
                                                PositionSet set) const {
  return state_->rank_cached(state_->make_query(target, count, set));
}

std::vector<RecordPtr> GroupFinder::rank_index(const dht::RecordIndex& index, Position target,
                                               size_t count) const {
  return index.rank_records(state_->make_query(target, count, PositionSet::kActive),
                            state_->context.get_parameters().section_depth);
}

std::vector<RecordPtr> GroupFinder::list_cached_section(Position target) const {
  const AddressRange section = state_->get_section(target);
  return dht::copy_records(state_->cache.load_range(section).get_records(section));
}

RecordPtr GroupFinder::find_cached(const NodeId& id) const { return state_->cache.find_record(id); }

std::vector<RecordPtr> GroupFinder::sample_cached() const {
  constexpr size_t kSampleSize = 48;
  return state_->cache.get_index().sample_dialable(state_->context.random, kSampleSize);
}

void GroupFinder::add_record(RecordPtr record) {
  state_->cache.store_record(std::move(record), false);
}

void GroupFinder::report_failure(const NodeId& id) {
  if (const RecordPtr record = find_cached(id)) state_->runner.mark_failed(*record);
  state_->erase_node(id);
}

Task<Result<>> GroupFinder::refresh_revocations(LedgerClient& ledger, Duration timeout) {
  const Result<> result = co_await state_->revocations.fetch_from_ledger(ledger, timeout);
  for (const RecordPtr& record : dht::copy_records(state_->cache.get_index().get_records())) {
    if (state_->revocations.is_revoked(record->id)) state_->erase_node(record->id);
  }
  co_return result;
}

Task<Result<std::vector<RecordPtr>>> GroupFinder::find_omitted_nodes(LedgerClient& ledger,
                                                                     Position target) {
  const AddressRange section = state_->get_section(target);
  CO_ASSIGN_OR_RETURN(auto listed, co_await find_section(target));
  std::erase_if(
      listed, [&](const RecordPtr& record) { return !section.contains(record->id.get_prefix()); });
  dht::OmittedNodes omitted =
      co_await dht::search_omitted_nodes(state_->context, ledger, section, listed, sample_cached());
  std::erase_if(omitted.records, [&](const RecordPtr& record) {
    return state_->revocations.is_revoked(record->id);
  });
  if (std::cmp_greater(omitted.node_count,
                       std::ranges::count_if(listed, &NodeRecord::has_active_positions))) {
    std::vector<RecordPtr> seeds = omitted.records;
    std::erase_if(seeds, std::mem_fn(&NodeRecord::is_relayed));
    state_->responders.set_seeds(target, std::move(seeds));
    std::ranges::move(listed, std::back_inserter(omitted.records));
  }
  co_return std::move(omitted.records);
}

bool GroupFinder::may_attest(const NodeId& id) const {
  const SanctionList& sanctions = state_->revocations.get_sanctions();
  return !sanctions.is_revoked(id) &&
         !sanctions.is_suspended(id, state_->context.get_parameters().section_depth);
}

bool GroupFinder::is_revoked_key(const PublicKey& key) const {
  return state_->revocations.get_sanctions().is_revoked_key(key);
}

std::string GroupFinder::export_cache() const { return state_->cache.export_cache(); }

Result<> GroupFinder::import_cache(std::string_view exported) {
  return state_->cache.import_cache(exported);
}

LookupStatistics GroupFinder::get_statistics() const {
  const dht::LookupRunner& runner = state_->runner;
  return {runner.get_lookup_count(), runner.get_query_count(), runner.get_call_count()};
}

}  // namespace larkspur
