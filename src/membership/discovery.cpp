#include "membership/discovery.hpp"

#include "core/async.hpp"

namespace larkspur::membership {
namespace {

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 10s;
constexpr Duration kMinRefreshInterval = 1s;
constexpr Duration kMaxRefreshInterval = 120s;
// Neighbors need about this long to evict the same peers, after which they stop listing them.
constexpr Duration kRefillDelay = 8s;
// Buckets are filled only once a neighborhood has been stable for a while.
constexpr Duration kMinBucketFillInterval = 8s;
constexpr Duration kQueryTimeout = 5s;
constexpr size_t kSeedSlack = 8;
constexpr size_t kNearPeerCount = 6;
// In a stable neighborhood, this share of the refreshes pays for a dial to its edge.
constexpr double kStableEdgeFraction = 0.2;
constexpr int kMaxJoinRefreshCount = 3;
// One or two unknown neighbors are joining nodes that would announce themselves anyway.
constexpr size_t kUnstableCandidateCount = 3;

// The listed nodes include the asker.
dht::Query make_neighbor_query(Position position) {
  return {position, dht::kNeighborCount + 1, PositionSet::kActiveAndSyncing, FailureDomain::kNode};
}

void append_records(std::vector<RecordPtr>& records, const std::vector<RecordPtr>& more) {
  records.insert(records.end(), more.begin(), more.end());
}

}  // namespace

Discovery::Discovery(LocalView& view, Admission& admission, dht::LookupRunner& lookups,
                     SeedList& contacts)
    : view_(view),
      admission_(admission),
      lookups_(lookups),
      contacts_(contacts),
      woken_(view.context.loop),
      scope_(view.context.loop) {
  view.changes.add_listener([this] { handle_table_change(); });
  scope_.spawn(run_maintenance());
}

void Discovery::set_own_positions(std::span<const Position> positions) {
  std::map<Position, Progress> progress_by_position;
  for (const Position position : positions) {
    progress_by_position[position] = progress_by_position_[position];
  }
  progress_by_position_ = std::move(progress_by_position);
  view_.table.set_own_positions(positions);
  update_completeness();
}

bool Discovery::has_complete_view() const { return is_converged_ && !view_.health.is_cut_off(); }

void Discovery::invalidate_view() {
  for (auto& [position, progress] : progress_by_position_) progress.is_converged = false;
  update_completeness();
}

void Discovery::update_completeness() {
  const bool is_converged = !progress_by_position_.empty() &&
                            std::ranges::all_of(progress_by_position_, [](const auto& entry) {
                              return entry.second.is_converged;
                            });
  if (!is_converged) woken_.notify_all();

  if (std::exchange(is_converged_, is_converged) != is_converged) view_.changes.report_own_change();
}

void Discovery::handle_table_change() {
  if (view_.table.get_peer_count() == 0 && is_converged_) invalidate_view();
  for (const dht::Neighborhood& neighborhood : view_.table.get_neighborhoods()) {
    Progress& progress = progress_by_position_.at(neighborhood.position);
    const uint64_t radius = neighborhood.get_radius(PositionSet::kActive);
    if (std::exchange(progress.radius, radius) >= radius) continue;
    // The replacement for an evicted neighbor is at the edge, which a shorter interval includes.
    progress.refresh_interval = std::min(progress.refresh_interval, kMaxRefreshInterval / 2);
    schedule_refresh(progress, kRefillDelay);
  }
}

void Discovery::schedule_refresh(Progress& progress, Duration delay) {
  const TimePoint time =
      view_.get_time() + view_.context.random.add_jitter(view_.health.scale_interval(delay));
  if (time >= progress.refresh_time) return;
  progress.refresh_time = time;
  woken_.notify_all();
}

Task<Result<dht::LookupState>> Discovery::run_lookup(dht::Query query) {
  contacts_.stop_tracking_dials();
  dht::LookupStart start{.query = query, .own_record = view_.get_own_record()};
  start.seeds = view_.list_nearest_peers(query.target, query.count + kSeedSlack);
  if (!is_converged_) append_records(start.seeds, contacts_.list_usable_records());
  start.list_fallbacks = [this] {
    return view_.table.get_index().sample_records(view_.context.random, kSeedSlack);
  };
  return lookups_.run_lookup(std::move(start));
}

Task<> Discovery::merge_with(std::vector<RecordPtr> seeds) {
  const auto neighborhoods = view_.table.get_neighborhoods();
  if (neighborhoods.empty()) co_return;
  const Position position =
      neighborhoods[view_.context.random.generate_below(neighborhoods.size())].position;
  const auto state = co_await lookups_.run_lookup({.query = make_neighbor_query(position),
                                                   .seeds = std::move(seeds),
                                                   .own_record = view_.get_own_record()});
  if (!state || nominate_candidates(state->get_ranking()).empty()) co_return;
  for (auto& [own_position, progress] : progress_by_position_) {
    progress.refresh_interval = kMinRefreshInterval;
    schedule_refresh(progress, kMinRefreshInterval);
  }
}

Task<> Discovery::run_maintenance() {
  EventLoop& loop = view_.context.loop;
  for (Duration retry_delay = kMinRetryDelay;;) {
    std::vector<Task<bool>> tasks;
    TimePoint next_time = TimePoint::max();
    for (const auto& [position, progress] : progress_by_position_) {
      if (!progress.is_converged) {
        tasks.push_back(converge_position(position));
      } else if (progress.refresh_time <= view_.get_time()) {
        const bool asks_edge = progress.refresh_interval < kMaxRefreshInterval ||
                               view_.context.random.generate_fraction() < kStableEdgeFraction;
        tasks.push_back(refresh_and_reschedule(position, asks_edge));
      }
      next_time = std::min(next_time, progress.refresh_time);
    }
    if (progress_by_position_.empty()) {
      co_await woken_.wait();
    } else if (tasks.empty()) {
      co_await woken_.wait_for(next_time - view_.get_time());
    } else if (std::ranges::all_of(co_await gather(loop, std::move(tasks)), std::identity())) {
      retry_delay = kMinRetryDelay;
    } else {
      co_await sleep_for(loop, view_.context.random.add_jitter(retry_delay));
      retry_delay = std::min(retry_delay * 3 / 2, kMaxRetryDelay);
    }
  }
}

Task<bool> Discovery::converge_position(Position position) {
  const auto slot = co_await view_.dial_window.acquire_discovery_slot();
  if (!co_await look_up_neighbors(make_neighbor_query(position))) co_return false;
  const auto neighborhood = find_neighborhood(position);
  if (neighborhood && neighborhood->active_radius > neighborhood->radius) {
    co_await look_up_neighbors(make_active_query(position));
  }
  // Nodes that joined at the same time were missing from the lookup.
  for (int round = 0; round < kMaxJoinRefreshCount; ++round) {
    auto candidates = co_await refresh_neighborhood(position, true);
    const bool is_stable = candidates.size() < kUnstableCandidateCount;
    co_await admission_.wait_for_dials(std::move(candidates));
    if (is_stable) break;
  }
  if (view_.table.get_peer_count() == 0) co_return false;
  if (const auto entry = progress_by_position_.find(position);
      entry != progress_by_position_.end()) {
    Progress& progress = entry->second;
    progress.is_converged = true;
    // The initial nodes of a small network converge within a round trip of each other.
    const bool is_small = view_.table.get_peer_count() < dht::kNeighborCount;
    progress.refresh_interval = is_small ? kMinRefreshInterval / 9 : kMinRefreshInterval;
    progress.refresh_time =
        view_.get_time() + view_.context.random.add_jitter(progress.refresh_interval);
    update_completeness();
  }
  co_return true;
}

Task<bool> Discovery::look_up_neighbors(dht::Query query) {
  std::vector<RecordPtr> ranking;
  if (const auto state = co_await run_lookup(query)) ranking = state->get_ranking();
  std::erase_if(ranking,
                [&](const RecordPtr& record) { return record->id == view_.get_own_record()->id; });
  co_await admission_.wait_for_dials(nominate_candidates(ranking));
  const size_t missing_count = std::ranges::count_if(
      ranking, [&](const RecordPtr& record) { return admission_.is_needed(*record); });
  co_return 2 * missing_count < ranking.size();
}

Task<bool> Discovery::refresh_and_reschedule(Position position, bool asks_edge) {
  const auto slot = co_await view_.dial_window.acquire_discovery_slot();
  const size_t candidate_count = (co_await refresh_neighborhood(position, asks_edge)).size();
  const auto entry = progress_by_position_.find(position);
  if (entry == progress_by_position_.end()) co_return true;
  Duration& interval = entry->second.refresh_interval;
  if (candidate_count >= kUnstableCandidateCount) {
    interval = kMinRefreshInterval;
  } else if (candidate_count == 0) {
    interval = std::min(3 * interval, kMaxRefreshInterval);
  }
  // The jitter spans a whole interval, or nodes that start together would refresh in waves.
  const double factor = 0.5 + view_.context.random.generate_fraction();
  entry->second.refresh_time =
      view_.get_time() + from_seconds(factor * to_seconds(view_.health.scale_interval(interval)));
  if (interval >= kMinBucketFillInterval) co_await fill_buckets(position);
  co_return true;
}

// A near peer knows the core of the neighborhood. Its edge lies in another subtree, which the
// farthest neighbor knows better.
Task<std::vector<RecordPtr>> Discovery::refresh_neighborhood(Position position, bool asks_edge) {
  const auto peers = view_.list_nearest_peers(position, dht::kNeighborCount);
  const auto neighborhood = find_neighborhood(position);
  std::vector<RecordPtr> candidates;
  if (peers.empty() || !neighborhood) co_return candidates;
  const RecordPtr near_peer = select_near_peer(peers);
  candidates = co_await ask_peer(near_peer, make_neighbor_query(position));
  if (asks_edge && peers.back() != near_peer) {
    append_records(candidates, co_await ask_peer(peers.back(), make_neighbor_query(position)));
  }
  if (neighborhood->active_radius > neighborhood->radius) {
    append_records(candidates, co_await ask_peer(near_peer, make_active_query(position)));
  }
  std::ranges::sort(candidates, {}, &NodeRecord::id);
  const auto duplicates = std::ranges::unique(candidates, {}, &NodeRecord::id);
  candidates.erase(duplicates.begin(), duplicates.end());
  co_return candidates;
}

RecordPtr Discovery::select_near_peer(std::vector<RecordPtr> peers) {
  peers.resize(std::min(peers.size(), kNearPeerCount));
  std::ranges::shuffle(peers, view_.context.random);
  const auto connected = std::ranges::find_if(peers, [&](const RecordPtr& peer) {
    return view_.context.transport.is_connected(peer->key) &&
           !view_.table.find_status(peer->id)->is_overloaded;
  });
  return connected != peers.end() ? *connected : peers.front();
}

// A random target spreads the entries over the bucket's nodes.
Task<> Discovery::fill_buckets(Position position) {
  const auto neighborhood = find_neighborhood(position);
  if (!neighborhood) co_return;
  for (const AddressRange& bucket : view_.table.list_short_buckets(*neighborhood)) {
    const Position target =
        bucket.first | (view_.context.random() & (bucket.get_last() ^ bucket.first));
    const auto nearest = view_.list_nearest_peers(target, 1);
    if (nearest.empty()) co_return;
    co_await ask_peer(nearest.front(), {target, dht::kBucketSize, PositionSet::kActive});
  }
}

Task<std::vector<RecordPtr>> Discovery::ask_peer(RecordPtr peer, dht::Query query) {
  auto known_records = view_.table.get_index().list_nearest_records(query);
  known_records.push_back(view_.get_own_record());
  const auto listing =
      co_await dht::query_node(view_.context, get_destination(*peer), peer, query,
                               std::move(known_records), view_.health.scale_timeout(kQueryTimeout));
  if (!listing) {
    dht::PeerStatus* status = view_.table.find_status(peer->id);
    if (status != nullptr && !dht::is_busy(listing.error())) status->raise_suspicion();
    co_return std::vector<RecordPtr>();
  }
  admission_.nominate_candidate(listing->responder);
  co_return nominate_candidates(listing->records);
}

std::vector<RecordPtr> Discovery::nominate_candidates(std::vector<RecordPtr> records) {
  std::erase_if(records,
                [&](const RecordPtr& record) { return !admission_.nominate_candidate(record); });
  return records;
}

std::optional<dht::Neighborhood> Discovery::find_neighborhood(Position position) const {
  const auto neighborhoods = view_.table.get_neighborhoods();
  const auto match = std::ranges::find(neighborhoods, position, &dht::Neighborhood::position);
  return match == neighborhoods.end() ? std::nullopt : std::optional(*match);
}

dht::Query Discovery::make_active_query(Position position) const {
  return {position, dht::kActiveNeighborCount + 1, PositionSet::kActive,
          view_.context.get_parameters().failure_domain};
}

}  // namespace larkspur::membership
