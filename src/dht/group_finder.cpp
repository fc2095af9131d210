#include "dht/group_finder.hpp"

#include "core/check.hpp"
#include "dht/lookup.hpp"

namespace larkspur {
namespace {

constexpr size_t kSeedSlack = 8;
constexpr size_t kFallbackCount = 8;
// The cache is trusted while lookups correct it in less than this fraction of recent cases.
constexpr double kMaxCorrectionRate = 0.25;
constexpr double kCorrectionRateGain = 0.125;

}  // namespace

using dht::LookupState;
using dht::QueryState;

class GroupFinder::Cache {
 public:
  Cache(NetworkContext network_context, size_t capacity)
      : context(network_context),
        revocations(context.get_codec()),
        runner(context, revocations),
        capacity_(std::max<size_t>(capacity, 1)) {}

  dht::Query make_query(Position target, size_t count, PositionSet set) const {
    const NetworkParameters& parameters = context.get_parameters();
    return dht::Query{target, count, set, parameters.failure_domain}.with_sanctions(
        revocations.get_sanctions(), parameters);
  }

  dht::LookupStart make_start(const dht::Query& query) {
    dht::Query seed_query = query;
    seed_query.count += kSeedSlack;
    return {
        .query = query,
        .seeds = index.rank_records(seed_query, context.get_parameters().section_depth),
        .list_fallbacks = [this] { return index.sample_dialable(context.random, kFallbackCount); }};
  }

  // A record that `is_current` came from its own node, and replaces one with any sequence.
  void store_record(RecordPtr record, bool is_current) {
    const RecordPtr known = index.find_record(record->id);
    if (known && (is_current ? known == record : known->sequence >= record->sequence)) return;
    if (!record->has_positions() || revocations.is_revoked(record->id)) {
      return erase_node(record->id);
    }
    if (!known && index.get_record_count() >= capacity_) {
      erase_node(index.get_records()[context.random.generate_below(capacity_)]->id);
    }
    index.insert_record(std::move(record));
  }

  void erase_node(const NodeId& id) { index.erase_record(id.get_prefix()); }

  // Caches what a lookup learned, and forgets the nodes that it passed over.
  void apply_lookup(const LookupState& state) {
    for (const LookupState::Candidate& candidate : state.get_candidates()) {
      if (candidate.has_failed()) continue;
      store_record(candidate.record, candidate.state == QueryState::kAnswered);
    }
    for (const RecordPtr& record : state.list_excluded()) erase_node(record->id);
    const double correction = state.has_corrected_seeds() ? 1 : 0;
    correction_rate += kCorrectionRateGain * (correction - correction_rate);
  }

  NetworkContext context;
  dht::RecordIndex index;
  dht::RevocationList revocations;
  dht::LookupRunner runner;
  double correction_rate = 1;

 private:
  size_t capacity_;
};

GroupFinder::GroupFinder(NetworkContext context, size_t max_cached_record_count)
    : cache_(std::make_unique<Cache>(context, max_cached_record_count)) {}

GroupFinder::~GroupFinder() = default;

Task<Result<std::vector<RecordPtr>>> GroupFinder::find_nearest(Position target, size_t count,
                                                               PositionSet set,
                                                               RankingObserver on_listing) {
  check_invariant(count >= 1 && count <= kMaxLookupCount, "count is 1 to kMaxLookupCount");
  dht::LookupStart start = cache_->make_start(cache_->make_query(target, count, set));
  start.trusts_seeds = cache_->correction_rate < kMaxCorrectionRate;
  start.on_listing = std::move(on_listing);
  CO_ASSIGN_OR_RETURN(const LookupState state,
                      co_await cache_->runner.run_lookup(std::move(start)));
  cache_->apply_lookup(state);
  co_return state.get_ranking();
}

Task<Result<std::vector<RecordPtr>>> GroupFinder::find_section(Position target,
                                                               AddressRange* covered_range) {
  CO_ASSIGN_OR_RETURN(
      dht::SectionListing listing,
      co_await cache_->runner.list_section(cache_->make_start(dht::make_member_query(target)),
                                           list_cached_section(target)));
  for (const RecordPtr& record : listing.records) add_record(record);
  if (covered_range != nullptr) *covered_range = listing.range;
  co_return std::move(listing.records);
}

std::vector<RecordPtr> GroupFinder::rank_cached(Position target, size_t count,
                                                PositionSet set) const {
  return cache_->index.rank_records(cache_->make_query(target, count, set),
                                    cache_->context.get_parameters().section_depth);
}

std::vector<RecordPtr> GroupFinder::list_cached_section(Position target) const {
  return dht::copy_records(cache_->index.get_records(
      AddressRange::from_prefix(target, cache_->context.get_parameters().section_depth)));
}

RecordPtr GroupFinder::find_cached(const NodeId& id) const { return cache_->index.find_record(id); }

void GroupFinder::add_record(RecordPtr record) { cache_->store_record(std::move(record), false); }

void GroupFinder::report_failure(const NodeId& id) {
  if (const RecordPtr record = find_cached(id)) cache_->runner.mark_failed(*record);
  cache_->erase_node(id);
}

Task<Result<>> GroupFinder::refresh_revocations(LedgerClient& ledger, Duration timeout) {
  const Result<> result = co_await cache_->revocations.fetch_from_ledger(ledger, timeout);
  for (const RecordPtr& record : dht::copy_records(cache_->index.get_records())) {
    if (cache_->revocations.is_revoked(record->id)) cache_->erase_node(record->id);
  }
  co_return result;
}

bool GroupFinder::may_attest(const NodeId& id) const {
  const SanctionList& sanctions = cache_->revocations.get_sanctions();
  return !sanctions.is_revoked(id) &&
         !sanctions.is_suspended(id, cache_->context.get_parameters().section_depth);
}

std::string GroupFinder::export_cache() const {
  return dht::make_snapshot(cache_->context, cache_->index.get_records()).SerializeAsString();
}

Result<> GroupFinder::import_cache(std::string_view exported) {
  ASSIGN_OR_RETURN(const auto snapshot, dht::parse_snapshot(exported));
  for (RecordPtr& record : dht::decode_snapshot_records(cache_->context, snapshot)) {
    add_record(std::move(record));
  }
  return {};
}

LookupStatistics GroupFinder::get_statistics() const {
  const dht::LookupRunner& runner = cache_->runner;
  return {runner.get_lookup_count(), runner.get_query_count(), runner.get_call_count()};
}

}  // namespace larkspur
