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
        runner(network_context),
        capacity_(std::clamp<size_t>(capacity, 1, dht::RecordIndex::kMaxRecordCount)) {}

  dht::Query make_query(Position target, size_t count, PositionSet set) const {
    return {target, count, set, context.get_parameters().failure_domain};
  }

  // A record that `is_current` came from its own node, and replaces one with any sequence.
  void store_record(RecordPtr record, bool is_current) {
    const RecordPtr known = index.find_record(record->id);
    if (known && (is_current ? known == record : known->sequence >= record->sequence)) return;
    if (!dht::has_positions(*record)) return erase_node(record->id);
    if (!known && index.get_record_count() >= capacity_) {
      erase_node(index.sample_records(context.random, 1).front()->id);
    }
    index.insert_record(std::move(record));
  }

  void erase_node(const NodeId& id) {
    if (const auto slot = index.find_slot(id.get_prefix())) index.erase_record(*slot);
  }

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
  dht::LookupStart start{
      .query = cache_->make_query(target, count, set),
      .seeds = rank_cached(target, count + kSeedSlack, set),
      .list_fallbacks =
          [this] { return cache_->index.sample_records(cache_->context.random, kFallbackCount); },
      .trusts_seeds = cache_->correction_rate < kMaxCorrectionRate,
      .on_listing = std::move(on_listing)};
  CO_ASSIGN_OR_RETURN(const LookupState state,
                      co_await cache_->runner.run_lookup(std::move(start)));
  cache_->apply_lookup(state);
  co_return state.get_ranking();
}

std::vector<RecordPtr> GroupFinder::rank_cached(Position target, size_t count,
                                                PositionSet set) const {
  return cache_->index.rank_records(cache_->make_query(target, count, set));
}

RecordPtr GroupFinder::find_cached(const NodeId& id) const { return cache_->index.find_record(id); }

void GroupFinder::add_record(RecordPtr record) { cache_->store_record(std::move(record), false); }

void GroupFinder::report_failure(const NodeId& id) {
  if (const RecordPtr record = find_cached(id)) cache_->runner.mark_failed(*record);
  cache_->erase_node(id);
}

std::string GroupFinder::export_cache() const {
  return dht::make_snapshot(cache_->index.list_records()).SerializeAsString();
}

Result<> GroupFinder::import_cache(std::string_view exported) {
  ASSIGN_OR_RETURN(const auto snapshot, dht::parse_snapshot(exported));
  for (RecordPtr& record :
       dht::verify_records(cache_->context, snapshot.records(), snapshot.records_size())) {
    add_record(std::move(record));
  }
  return {};
}

LookupStatistics GroupFinder::get_statistics() const {
  return {cache_->runner.get_lookup_count(), cache_->runner.get_query_count()};
}

}  // namespace larkspur
