#pragma once

#include <map>

#include "client/chunk_transfer/relay_set.hpp"
#include "common/core/semaphore.hpp"
#include "common/core/shared_result.hpp"
#include "common/core/task_scope.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relayed_call.hpp"

namespace larkspur::chunk_transfer {

// A client can lack a path to a node that all others reach, as behind the same router without
// hairpin NAT. If the dial of a Destination with a record fails or stalls, this transport tests
// whether a connected node reaches it, and if so sends the calls through that node. Otherwise the
// caller gets the error of the dial.
class FallbackTransport final : public ForwardingTransport {
 public:
  // `context.transport` is the transport that dials.
  explicit FallbackTransport(const NetworkContext& context);

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override;

 private:
  struct Search {
    SharedResult<void> result;
    RecordPtr relay;  // Null until it has succeeded.
    TimePoint expiry_time;
  };

  Task<Result<CallResult>> call_unconnected(RelayedCall call);
  // Both return nothing once a relay is known to reach the target.
  Task<std::optional<Result<CallResult>>> call_directly(const RelayedCall& call);
  Task<std::optional<Result<CallResult>>> wait_for_stalled_dial(RecordPtr target);
  RecordPtr find_known_relay(const PublicKey& target_key) const;
  // Returns a recent search for a relay if there is one.
  SharedResult<void> start_search(const RecordPtr& target);
  Task<Result<>> search_relays(RecordPtr target);

  NetworkContext context_;
  RelaySet relays_;
  std::map<PublicKey, Search> searches_;
  Semaphore transfer_slots_;
  TaskScope tasks_;
};

}  // namespace larkspur::chunk_transfer
