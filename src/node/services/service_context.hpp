#pragma once

#include "common/rpc/error_class.hpp"
#include "common/rpc/network_context.hpp"
#include "node/membership/membership.hpp"
#include "node/services/node_status.hpp"
#include "node/services/replicator.hpp"
#include "node/services/uplink.hpp"

namespace larkspur::node {

// What the chunk services of one node share. Cheap to copy.
struct ServiceContext : NetworkContext {
  const NodeIdentity& identity;
  Membership& membership;
  Replicator& replicator;
  const ChunkStore& store;
  ChunkServiceStatistics& statistics;
  Uplink& uplink;
  bool is_metered = false;  // See NodeOptions.

  // Succeeds if this node may coordinate a chunk of whose group it is no member.
  Result<> check_section_coordination(const ChunkAddress& address) const {
    if (!membership.has_complete_view() ||
        !get_section(*membership.get_own_record()).contains(address.get_prefix())) {
      return make_error(ErrorCode::kWrongGroup, "the node does not know the group of address {}",
                        address.to_hex());
    }
    // Half of the dials that the volunteer's router allows are kept for the node's own chunks.
    if (transport.get_dial_budget() < 0.5)
      return make_busy_error("the node has no dials to spare", 2s);
    return {};
  }

  // Two nodes behind NAT share one connection to a relay, which also hides a transfer's progress.
  bool needs_relay(const NodeRecord& receiver) const {
    return receiver.is_relayed() && membership.get_own_record()->is_relayed();
  }

  // An urgent chunk occupies the pools of all members at once, at its client's pace. Every client
  // calls its last chunks urgent, so on a loaded node they queue like the others.
  bool has_room_for_urgent_chunk() const {
    return !uplink.get_window().is_full() && !replicator.is_pool_loaded();
  }

  // Sets the fields by which a client chooses its coordinators.
  void advertise_credit(auto& message) const {
    message.set_credit_kib(static_cast<uint32_t>(replicator.get_upload_credit() / kKiB));
    if (is_metered) return;
    message.set_send_rate_kib_per_s(static_cast<uint32_t>(uplink.get_send_rate() / kKiB));
  }

  // A slow answer is not reported, because this node's own uplink may have caused it.
  void report_call_error(const NodeId& peer_id, const Error& error) const {
    if (classify_error(error) == ErrorClass::kUnreachable) {
      membership.report_failure(peer_id);
    }
  }
};

}  // namespace larkspur::node
