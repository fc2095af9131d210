#include "membership/local_view.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::membership {
namespace {

// The side that sent the last heartbeat sends the next one; see kPassiveHeartbeatDelay.
// Heartbeats are most of an idle node's packets, so they are as rare as that delay allows.
constexpr Duration kMinHeartbeatInterval = 24s;
constexpr Duration kHeartbeatJitter = 3s;
// Heartbeats are also the largest load that an overloaded node can shed. With this delay, they
// still keep their connection from its idle timeout.
constexpr Duration kOverloadHeartbeatDelay = 20s;
// With fewer peers they cost little, and longer gaps would make the node seem cut off.
constexpr size_t kMinSheddingPeerCount = 64;
// Pruning scans the table, so it is amortized over this many changes.
constexpr size_t kPruneInterval = 48;

// Admissions and pushes come in bursts, so the first heartbeat after one draws a new phase.
Duration draw_heartbeat_delay(Random& random, bool follows_heartbeat) {
  const Duration interval = kMinHeartbeatInterval + random.add_jitter(kHeartbeatJitter);
  if (follows_heartbeat) return interval;
  return from_seconds(to_seconds(interval) * (1 + 2 * random.generate_fraction()) / 3);
}

}  // namespace

LocalView::LocalView(NetworkContext network_context, NodeIdentity identity, Endpoint endpoint)
    : context(network_context),
      changes(context.loop),
      own(context, std::move(identity), endpoint),
      table(context.get_parameters().failure_domain),
      health(context.loop),
      dial_window(context.loop) {}

std::vector<RecordPtr> LocalView::list_nearest_peers(Position target, size_t count) const {
  return table.get_index().list_nearest_records({target, count, PositionSet::kActiveAndSyncing});
}

double LocalView::estimate_node_count() const {
  return table.estimate_node_count(context.get_parameters().position_count);
}

Duration LocalView::get_extra_heartbeat_delay(bool has_overloaded_side) const {
  const bool sheds_load = has_overloaded_side && table.get_peer_count() >= kMinSheddingPeerCount;
  return sheds_load ? kOverloadHeartbeatDelay : 0s;
}

void LocalView::apply_answer(const dht::VerifiedPeer& peer, bool is_new_connection,
                             bool has_announced_overload) {
  const RecordPtr& record = peer.get_record();
  const RecordPtr known = find_peer(record->id);
  // A push can overtake the answer to a ping.
  if (known && known->sequence > record->sequence) return;
  if (!dht::has_positions(*record)) {
    if (known) remove_peer(record);
    return;
  }
  if (!known && table.is_full()) return;
  const bool is_changed = !known || known->sequence != record->sequence;
  dht::PeerStatus& status = is_changed ? table.insert_peer(peer) : *table.find_status(record->id);
  const bool was_due = known && status.heartbeat_time <= get_time();
  status.heartbeat_time = get_time() + draw_heartbeat_delay(context.random, was_due) +
                          get_extra_heartbeat_delay(peer.is_overloaded() || has_announced_overload);
  status.acknowledged_sequence = peer.get_acknowledged_sequence();
  status.contact_time = get_time();
  status.is_overloaded = peer.is_overloaded();
  if (is_new_connection || !known) status.record_successful_dial(get_time());
  if (is_changed) changes.report_table_change();
  if (known) return;
  ++admission_count;
  evictions.erase_node(record->id);
  if (++unpruned_change_count_ >= kPruneInterval) prune_peers_if_changed();
}

bool LocalView::apply_record(RecordPtr record) {
  if (!dht::has_positions(*record)) {
    remove_peer(record);
    return true;
  }
  if (record->endpoint != find_peer(record->id)->endpoint) return false;
  table.update_record(std::move(record));
  changes.report_table_change();
  return true;
}

void LocalView::evict_peer(const RecordPtr& record, std::string_view reason,
                           std::optional<Duration> gossip_delay) {
  spdlog::info("evicting peer {} at {}: {}", record->id.to_hex(), record->endpoint.to_text(),
               reason);
  ++eviction_count;
  remove_peer(record, gossip_delay);
  // An answer on a connection that stayed open must not admit the peer again.
  context.transport.disconnect(record->key);
}

void LocalView::prune_peers_if_changed() {
  if (std::exchange(unpruned_change_count_, 0) > 0 && table.prune_peers() > 0) {
    changes.report_table_change();
  }
}

void LocalView::remove_peer(const RecordPtr& record, std::optional<Duration> gossip_delay) {
  evictions.add_record(record,
                       gossip_delay.transform([&](Duration delay) { return get_time() + delay; }));
  table.erase_peer(record->id);
  changes.report_table_change();
}

}  // namespace larkspur::membership
