#include "replication/handoff.hpp"

#include <algorithm>

#include "placement/pattern_queries.hpp"

namespace larkspur::replication {
namespace {

// The new holders learn of a change, and writes in progress end, before a pass starts.
constexpr Duration kMinDelay = 3s;
constexpr Duration kMaxDelay = 30s;
// All surplus chunks are offered again periodically, in case their groups have lost them since. The
// interval grows with the work, which keeps the traffic at a few hundred bytes a second.
constexpr Duration kMinRepeatInterval = 4min;
constexpr Duration kRepeatIntervalPerChunk = 500ms;
constexpr Duration kRepeatIntervalPerLookup = 1min;
constexpr size_t kMaxPendingPatternCount = 2048;

}  // namespace

Handoff::Handoff(ReplicationContext context, ChunkStore& store, OfferSender& sender,
                 const Reconciler& reconciler, const PositionController& positions)
    : context_(context),
      store_(store),
      sender_(sender),
      reconciler_(reconciler),
      positions_(positions),
      patterns_added_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(run_passes());
}

void Handoff::offer_changed_cells(const placement::HolderMap& previous) {
  if (store_.get_usage().chunk_count == 0) return;
  const placement::HolderMap& map = reconciler_.get_map();
  for (const placement::Cell& cell : previous.cells) {
    if (placement::find_origin(map, cell.pattern).has_new_addresses) add_pattern(cell.pattern);
  }
  for (const placement::Cell& cell : map.cells) {
    if (cell.is_sparse && !placement::is_unchanged(previous, map, cell)) add_pattern(cell.pattern);
  }
}

void Handoff::add_pattern(placement::KeyPattern pattern) {
  pending_patterns_.insert(pattern);
  if (pending_patterns_.contains({}) || pending_patterns_.size() > kMaxPendingPatternCount) {
    pending_patterns_ = {placement::KeyPattern{}};
  }
  patterns_added_.notify_all();
}

Task<> Handoff::run_passes() {
  Duration delay = kMinDelay;
  TimePoint repeat_time;
  while (true) {
    if (pending_patterns_.empty()) {
      co_await patterns_added_.wait_for(std::max(repeat_time - context_.get_time(), Duration{}));
    }
    do {
      co_await sleep_for(context_.loop, context_.random.add_jitter(delay));
    } while (!positions_.has_current_map());

    if (context_.get_time() >= repeat_time) add_pattern({});
    const bool is_full_pass = pending_patterns_.contains({});
    const std::set<placement::KeyPattern> patterns = std::exchange(pending_patterns_, {});
    is_offering_ = true;
    const bool is_confirmed = co_await run_pass({patterns.begin(), patterns.end()});
    is_offering_ = false;
    delay = is_confirmed ? kMinDelay : std::min(2 * delay, kMaxDelay);
    if (is_full_pass) {
      const Duration interval = kMinRepeatInterval + pass_cost_;
      repeat_time = context_.get_time() + context_.random.add_jitter(interval);
    }
  }
}

Task<bool> Handoff::run_pass(std::vector<placement::KeyPattern> patterns) {
  pass_cost_ = {};
  if (store_.get_usage().chunk_count == 0) co_return true;
  std::vector<placement::KeyPattern> surplus;
  const std::vector<placement::KeyPattern> compared =
      reconciler_.get_map().list_compared_patterns();
  for (const placement::KeyPattern pattern : patterns) {
    std::ranges::copy(placement::subtract_patterns(pattern, compared), std::back_inserter(surplus));
  }
  std::ranges::sort(surplus, {}, &placement::KeyPattern::value);
  const auto summaries = co_await placement::summarize_patterns(store_, surplus);

  HolderFinder finder(context_);
  bool is_confirmed = true;
  for (size_t index = 0; index < surplus.size(); ++index) {
    if (summaries && (*summaries)[index].chunk_count == 0) continue;
    if (summaries && co_await offer_pattern(surplus[index], finder)) continue;
    add_pattern(surplus[index]);
    is_confirmed = false;
  }
  pass_cost_ += kRepeatIntervalPerLookup * finder.get_lookup_count();
  co_return is_confirmed;
}

Task<bool> Handoff::offer_pattern(placement::KeyPattern pattern, HolderFinder& finder) {
  bool is_confirmed = true;
  for (std::optional<ChunkAddress> after; positions_.has_current_map();) {
    const auto entries =
        co_await placement::list_pattern(store_, pattern, after, kMaxOfferedAddressCount);
    if (!entries) break;
    std::vector<Offer> offers;
    for (const ChunkEntry& entry : *entries) {
      const placement::Cell* cell = reconciler_.get_map().find_cell(entry.address.get_prefix());
      if (cell != nullptr && !cell->is_sparse) continue;
      auto holders = co_await finder.find_other_holders(entry.address);
      if (!holders) co_return false;
      offers.push_back({entry.address, *std::move(holders)});
    }
    pass_cost_ += kRepeatIntervalPerChunk * offers.size();
    is_confirmed &= co_await offer_to_groups(std::move(offers));
    if (entries->size() < kMaxOfferedAddressCount) co_return is_confirmed;
    after = entries->back().address;
  }
  co_return false;
}

// A standby stands in for a member that fails, so that one such member cannot prevent leaving.
Task<bool> Handoff::offer_to_groups(std::vector<Offer> offers) {
  const NetworkParameters& parameters = context_.get_parameters();
  std::vector<Offer> standby_offers = offers;
  for (Offer& offer : offers) {
    offer.targets.resize(std::min(offer.targets.size(), parameters.group_size));
  }
  const auto member_results = co_await sender_.send_offers(offers, OfferKind::kHandoff);
  for (size_t index = 0; index < offers.size(); ++index) {
    std::vector<RecordPtr>& standbys = standby_offers[index].targets;
    standbys.erase(standbys.begin(), standbys.begin() + std::ssize(offers[index].targets));
    if (member_results[index].stored_count == parameters.group_size) standbys.clear();
  }
  const auto standby_results =
      co_await sender_.send_offers(std::move(standby_offers), OfferKind::kHandoff);
  for (size_t index = 0; index < offers.size(); ++index) {
    const size_t stored_count =
        member_results[index].stored_count + standby_results[index].stored_count;
    if (stored_count < std::max(offers[index].targets.size(), parameters.get_majority())) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace larkspur::replication
