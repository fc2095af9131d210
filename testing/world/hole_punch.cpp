// The hole punches of SimulatedTransport. A punch succeeds if one end's SYN arrives while the other
// is dialling. The real transport dials again after a reset, so the kind of firewall is irrelevant.
#include "common/core/scope_exit.hpp"
#include "common/rpc/punch_rpc.hpp"
#include "testing/world/transport.hpp"

namespace larkspur::sim {

struct SimulatedTransport::PendingPunch {
  HolePunch punch;
  Condition established;
};

Task<Result<>> SimulatedTransport::punch_hole(HolePunch punch) {
  if (!is_connected(punch.relay_key))
    co_return make_error(ErrorCode::kUnavailable, "there is no direct connection to the relay");
  PendingPunch pending{punch, Condition(host_.loop)};
  const auto entry = pending_punches_.emplace(punch.key, &pending);
  const ScopeExit remove_entry([&] { pending_punches_.erase(entry); });
  ++statistics_.dial_count;
  connections_.record_contact(punch.endpoint.address);
  send_punch_packet(punch, false);
  if (!co_await pending.established.wait_for(kPunchTimeout))
    co_return make_error(ErrorCode::kTimeout, "the hole punch timed out");
  host_.loop.charge_cpu(&CpuCosts::handshake);
  ++statistics_.punched_connection_count;
  co_return {};
}

bool SimulatedTransport::is_punched(const PublicKey& key) const {
  return connections_.find_connection(key, kPunchedFlowIndex) != nullptr;
}

void SimulatedTransport::send_punch_packet(const HolePunch& punch, bool is_handshake) {
  if (host_.has_symmetric_nat || network_.drops_dial(host_, punch.endpoint.address)) return;
  const auto deliver = [punch, is_handshake, source = Endpoint{host_.address, port_}, key = key_,
                        instance = instance_](Host& host, Duration) {
    const auto process = host.transports_by_port.find(punch.endpoint.port);
    if (host.has_symmetric_nat || process == host.transports_by_port.end()) return;
    SimulatedTransport& receiver = *process->second;
    const auto entry = receiver.pending_punches_.find(key);
    if (entry == receiver.pending_punches_.end() || entry->second->punch.endpoint != source) return;
    receiver.send_punch_packet(entry->second->punch, true);
    if (!is_handshake) return;
    receiver.connections_.record_use(key, source, instance, false, kPunchedFlowIndex);
    entry->second->established.notify_all();
  };
  network_.send_packet(host_, punch.endpoint.address, kHeaderSize, false, 0, deliver);
}

}  // namespace larkspur::sim
