#include "node/membership/local_view.hpp"

#include <spdlog/spdlog.h>

#include <cmath>

#include "common/rpc/error_class.hpp"

namespace larkspur::membership {

LocalView::LocalView(NetworkContext network_context, NodeIdentity identity, Endpoint endpoint)
    : context(network_context),
      changes(context.loop),
      own(context, std::move(identity), endpoint),
      health(context.loop),
      overloaded_peers(context.loop, kMaxGracePeriod, dht::kMaxPeerCount),
      unproven_peers(context.loop, 2 * kMaxNatTimeout, dht::kMaxPeerCount),
      new_positions(context.loop, kMaxFailureDetectionTime, dht::kMaxPeerCount),
      revocations(context.get_codec()),
      evicted_keys(context.loop, kMaxGracePeriod, dht::kMaxPeerCount),
      table_(own.get_record()->id.get_prefix()),
      admissions_(context.loop, kMaxFailureDetectionTime, dht::kMaxPeerCount) {
  context.transport.set_keep_policy(std::bind_front(&LocalView::should_keep_connection, this));
}

AddressRange LocalView::get_known_range() const {
  return table.get_own_subtree(std::max(known_depth.value_or(0), table.get_depth()));
}

bool LocalView::is_member_of(AddressRange range) const {
  return get_own_record()->has_positions() && range.contains(get_own_record()->id.get_prefix());
}

std::vector<RecordPtr> LocalView::list_members(AddressRange range) const {
  auto members = dht::copy_records(table.get_index().get_records(range));
  if (is_member_of(range)) members.push_back(get_own_record());
  return members;
}

// Outside its known range the table lacks nearer nodes, so this node must not rank there.
std::vector<RecordPtr> LocalView::rank_members(const dht::Query& request) const {
  const dht::Query query =
      request.with_sanctions(revocations.get_sanctions(), context.get_parameters());
  const AddressRange range = get_known_range();
  if (!range.contains(query.target)) {
    return table.get_index().rank_records(query, context.get_parameters().section_depth);
  }
  const std::span<const RecordPtr> peers = table.get_index().get_records(range);
  std::vector<RecordPtr> nearest = query.rank_candidates(peers);
  // If a node added below displaces an address pool, the pool's other subnets rank again.
  const auto has_address_pool = [](const RecordPtr& peer) { return peer->route.has_address_pool; };
  if (std::ranges::any_of(nearest, has_address_pool)) nearest = dht::copy_records(peers);
  nearest.push_back(get_own_record());
  for (RecordPtr& peer : evicted_peers.list_returning_peers(get_time())) {
    if (range.contains(peer->id.get_prefix()) && needs_dial(*peer))
      nearest.push_back(std::move(peer));
  }
  return query.rank_candidates(nearest);
}

std::vector<RecordPtr> LocalView::list_pending_siblings() const {
  std::vector<RecordPtr> nodes = pending_siblings_.list_siblings(get_time());
  std::erase_if(nodes, [&](const RecordPtr& node) {
    return find_peer(node->id) || !needs_dial(*node) ||
           evicted_peers.is_returning(node->id, get_time());
  });
  return nodes;
}

std::vector<RecordPtr> LocalView::list_activating_siblings() const {
  std::vector<RecordPtr> nodes = activations_.list_siblings(get_time());
  std::erase_if(nodes, [&](const RecordPtr& node) { return revocations.is_revoked(node->id); });
  return nodes;
}

bool LocalView::may_be_outranked(Position target) const {
  dht::RecordIndex nodes;
  for (RecordPtr& node : list_activating_siblings()) nodes.insert_record(std::move(node));
  for (RecordPtr& node : list_pending_siblings()) nodes.insert_if_newer(std::move(node));
  // Release 0.4.0 announces no activation, and under overload the gossip of one is late.
  const bool may_lack_news = health.is_overloaded() || health.is_overload_shared();
  if (nodes.get_records().empty() && !may_lack_news) return false;
  const NetworkParameters& parameters = context.get_parameters();
  const auto ranks_within = [&](size_t count, PositionSet set) {
    const dht::Query query =
        dht::Query{target, count, set, parameters.failure_domain}.with_sanctions(
            revocations.get_sanctions(), parameters);
    std::vector<RecordPtr> candidates = rank_members(query);
    std::erase_if(candidates, [&](const RecordPtr& peer) { return nodes.find_record(peer->id); });
    std::ranges::copy(nodes.get_records(), std::back_inserter(candidates));
    return std::ranges::count(query.rank_candidates(candidates), get_own_record()) > 0;
  };
  if (!ranks_within(parameters.group_size, PositionSet::kActive)) return true;
  // A majority of each group keeps signing, or a mass join would stall uploads for hours.
  return may_lack_news && !ranks_within(parameters.get_majority(), PositionSet::kActive) &&
         !ranks_within(parameters.group_size, PositionSet::kActiveAndSyncing);
}

std::vector<NodeId> LocalView::list_withdrawn() const {
  std::vector<NodeId> ids;
  std::ranges::transform(evicted_peers.list_withdrawals_since(get_time() - kMaxGracePeriod),
                         std::back_inserter(ids), &NodeRecord::id);
  return ids;
}

wire::SectionDigest LocalView::compute_digest(AddressRange range) const {
  const auto key =
      std::tuple(table_version_, get_own_record()->sequence, range.first, range.prefix_length);
  if (std::exchange(digest_key_, key) == key) return digest_;
  uint64_t sum = 0;
  uint64_t active_sum = 0;
  const auto add_member = [&](const RecordPtr& member) {
    sum += dht::compute_fingerprint(*member);
    if (member->has_active_positions()) active_sum += dht::compute_fingerprint(*member);
  };
  if (is_member_of(range)) add_member(get_own_record());
  std::ranges::for_each(table.get_index().get_records(range), add_member);
  digest_.set_depth(range.prefix_length);
  digest_.set_fingerprint_sum(sum);
  digest_.set_active_fingerprint_sum(active_sum);
  return digest_;
}

double LocalView::estimate_node_count() const {
  return std::ldexp(static_cast<double>(table.get_siblings().size() + 1), table.get_depth());
}

Result<RecordPtr> LocalView::identify_node(std::string_view encoded, const PublicKey& key) const {
  return reject_if_revoked(dht::verify_record_of(context, encoded, key));
}

Result<RecordPtr> LocalView::verify_unrevoked_record(std::string_view encoded) const {
  return reject_if_revoked(context.records.verify_record(encoded));
}

Result<RecordPtr> LocalView::reject_if_revoked(Result<RecordPtr> record) const {
  if (!record || !revocations.is_revoked((*record)->id)) return record;
  return make_error(ErrorCode::kPermissionDenied, "node {} is revoked", (*record)->id.to_hex());
}

bool LocalView::is_reserved_witness(uint64_t id_prefix) const {
  // A node contacts about 5 witnesses a minute, and a third of these cannot be dialled.
  constexpr double kReservedCount = 48;
  SeededRandom pair_random(id_prefix ^ get_own_record()->id.get_prefix());
  return table.get_depth() == 0 &&
         pair_random.generate_fraction() * estimate_node_count() < kReservedCount;
}

bool LocalView::should_keep_connection(uint64_t key_prefix) const {
  const auto entry = id_prefixes_by_key_prefix_.find(key_prefix);
  return entry != id_prefixes_by_key_prefix_.end() && !is_reserved_witness(entry->second) &&
         std::ranges::binary_search(table.get_index().get_id_prefixes(table.get_sibling_range()),
                                    entry->second);
}

RecordPtr LocalView::find_sibling(const PublicKey& key) const {
  const auto entry = id_prefixes_by_key_prefix_.find(key.get_prefix());
  RecordPtr peer = entry == id_prefixes_by_key_prefix_.end() ? nullptr : find_peer(entry->second);
  return peer && peer->key == key && table.is_sibling(*peer) ? peer : nullptr;
}

void LocalView::reset_table(int depth) {
  table_.clear_peers();
  set_table_depth(depth);
}

void LocalView::set_table_depth(int depth) {
  table_.set_depth(depth);
  if (known_depth) known_depth = std::max(*known_depth, depth);
  report_table_change();
}

bool LocalView::needs_dial(const NodeRecord& record) const {
  const RecordPtr known = find_peer(record.id);
  return table_version_ > 0 && (!known || known->sequence < record.sequence) &&
         table.has_room_for(record) && !revocations.is_revoked(record.id);
}

void LocalView::report_sibling(const RecordPtr& record, std::optional<uint64_t> reporter) {
  if (find_peer(record->id) || !table.is_sibling(*record) || !needs_dial(*record) ||
      evicted_peers.is_withdrawn(*record))
    return;
  const Duration lifetime = health.is_near_overload() ? kMaxGracePeriod : kMaxFailureDetectionTime;
  // Otherwise the news of an activation would end at each node that has yet to admit the sibling.
  if (pending_siblings_.add_report(record, reporter, get_time(), lifetime))
    new_positions.insert_key(dht::compute_fingerprint(*record));
}

void LocalView::record_activation(const RecordPtr& sender, BandMask mask) {
  if (!table.is_sibling(*sender) || evicted_peers.is_withdrawn(*sender)) return;
  activations_.record_message(sender, mask, get_time());
  if (const RecordPtr known = find_peer(sender->id)) {
    activations_.apply_record(known);
    activations_.confirm_record(*known);
  }
}

// A full accept queue drops a dial, as a firewall does.
bool LocalView::may_be_late(const Error& error) const {
  return is_caused_by_load(error) || classify_error(error) == ErrorClass::kLocal ||
         (error.code == ErrorCode::kTimeout && health.is_overload_shared());
}

// Each sibling lists a dead node until its own eviction, so those lists do not count afterwards.
bool LocalView::has_sign_of_life(const NodeRecord& record) const {
  return context.transport.is_connected(record.key) ||
         (pending_siblings_.is_pending(record.id, get_time()) &&
          !evicted_peers.contains(record.id));
}

void LocalView::record_failed_dial(const NodeRecord& record, const Error& error) {
  // A failed dial-back and unreachable relays both end as a timeout, and refute no report.
  if (may_be_late(error) || (record.is_relayed() && error.code == ErrorCode::kTimeout)) return;
  pending_siblings_.remove_sibling(record);
  activations_.remove_sibling(record);
}

void LocalView::admit_peer(const dht::VerifiedPeer& peer) {
  const RecordPtr& record = peer.get_record();
  if (!needs_dial(*record)) return;
  const bool is_new = !find_peer(record->id);
  table_.insert_peer(peer);
  id_prefixes_by_key_prefix_[record->key.get_prefix()] = record->id.get_prefix();
  if (id_prefixes_by_key_prefix_.size() > 2 * table.get_peer_count())
    erase_if(id_prefixes_by_key_prefix_,
             [&](const auto& entry) { return !find_peer(entry.second); });
  pending_siblings_.remove_sibling(*record);
  activations_.confirm_record(*record);
  admissions_.insert_key(record->id.get_prefix());
  evicted_keys.erase_key(record->key.get_prefix());
  const bool was_evicted = evicted_peers.record_admission(record->id);
  if (was_evicted) on_readmission(record);
  if (is_new) ++admission_count;
  on_admission(record);
  report_table_change();
  // A joining node announces itself to every sibling. An active one has moved, or was evicted,
  // unless overload has delayed its admission.
  if (known_depth == table.get_depth() && table.is_sibling(*record) &&
      (!is_new ||
       (record->has_active_positions() && (was_evicted || !health.is_near_overload())))) {
    on_news(record);
  }
}

void LocalView::apply_record(const RecordPtr& record) {
  undialable_peers.apply_record(record);
  activations_.apply_record(record);
  if (!record->has_positions() && table.is_sibling(*record)) apply_withdrawal(record);
  const RecordPtr known = find_peer(record->id);
  if (!known || known->sequence >= record->sequence) return;
  if (!table.has_room_for(*record)) {
    table_.erase_peer(record->id);
    on_withdrawal(known);
  } else if (dht::has_same_route(*known, *record)) {
    table_.update_record(record);
    activations_.confirm_record(*record);
  } else {
    return;
  }
  report_table_change();
  if (!table.is_sibling(*record)) return;
  if (!changes_only_positions(*known, *record)) return on_news(record);
  new_positions.insert_key(dht::compute_fingerprint(*record));
}

// A withdrawal can arrive after the probe that has found the node stopped.
void LocalView::apply_withdrawal(const RecordPtr& record) {
  pending_siblings_.remove_sibling(*record);
  const RecordPtr known = find_peer(record->id);
  if (known ? known->sequence >= record->sequence : !evicted_peers.is_superseded_by(*record))
    return;
  evicted_peers.record_withdrawal(record, get_time());
  if (known) return;
  changes.report_table_change();
  on_news(record);
}

void LocalView::evict_peer(RecordPtr record, EvictionReason reason, std::string_view detail) {
  spdlog::info("evicting peer {} at {} reason={}: {}", record->id.to_hex(),
               record->endpoint.to_text(), get_reason_name(reason), detail);
  ++eviction_count;
  if (table.is_sibling(*record)) evicted_peers.record_eviction(*record, get_time());
  evicted_keys.insert_key(record->key.get_prefix());
  activations_.remove_sibling(*record);
  if (!revocations.is_revoked(record->id)) undialable_peers.record_failure(record);
  table_.erase_peer(record->id);
  report_table_change();
  context.transport.disconnect(record->key);
  on_eviction(std::move(record));
}

void LocalView::report_table_change() {
  ++table_version_;
  changes.report_table_change();
}

}  // namespace larkspur::membership
