#pragma once

#include <map>

#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relayed_call.hpp"
#include "node/membership/local_view.hpp"

namespace larkspur::membership {

// Reaches a dialable sibling that this node alone cannot dial, as behind the same router without
// hairpin NAT. Two other siblings dial it for each probe, like SWIM's indirect probe (DSN 2002),
// and then carry the calls for which no connection is open.
class DetourTransport final : public ForwardingTransport {
 public:
  // `view` is first used by a call.
  DetourTransport(Transport& inner, const LocalView& view)
      : ForwardingTransport(inner), view_(view) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;

  // Lets the probes of a node take a detour, unless this one has found that it cannot dial most. If
  // it is no peer, it must have a sign of life, or its dials must have failed for longer than a
  // dead node is listed. Returns whether the permission is new.
  bool permit_detour(const RecordPtr& candidate);
  bool has_detour(const PublicKey& key) const {
    const auto entry = detours_.find(key);
    return entry != detours_.end() && !entry->second.relays.empty();
  }

 private:
  struct Detour {
    RecordPtr target;
    std::vector<RecordPtr> relays{};
  };

  bool may_be_running(const NodeRecord& target) const;
  Task<Result<CallResult>> probe_target(RelayedCall call);
  // Succeeds once `relay` completes `confirmers`.
  Task<Result<CallResult>> probe_through_relay(RecordPtr relay, RelayedCall call,
                                               std::vector<RecordPtr>& confirmers);
  Task<Result<CallResult>> call_through_relays(std::vector<RecordPtr> relays, RelayedCall call);

  const LocalView& view_;
  std::map<PublicKey, Detour> detours_;
};

}  // namespace larkspur::membership
