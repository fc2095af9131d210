#pragma once

#include <map>

#include "common/core/token_bucket.hpp"
#include "common/rpc/punch_rpc.hpp"
#include "node/membership/self_check.hpp"

namespace larkspur::membership {

// The relay's side of relaying. It passes requests, and those for a dial-back or a hole punch, to
// the nodes behind NAT that have a reservation here. It also dials nodes for a client whose router
// has no room for more connections.
class RelayService {
 public:
  RelayService(LocalView& view, const SelfCheck& self_check, RpcServer& server);

  // Without it, no payload is relayed.
  TransitReserver reserve_transit;
  // Is called with the record of each node that makes or renews a reservation.
  std::function<void(RecordPtr)> on_reservation = [](const RecordPtr&) {};

  size_t count_reservations() const;
  uint64_t get_relayed_payload_bytes() const { return relayed_payload_bytes_; }

 private:
  struct Reservation {
    explicit Reservation(EventLoop& loop);
    TimePoint expiry_time;
    NodeId node_id;
    Endpoint endpoint;
    Semaphore call_slots;
  };
  // One admitted call.
  struct Forwarding {
    Destination target;
    Semaphore::Permit slot;
  };

  Task<Result<wire::ReserveRelayResponse>> reserve_relay(const wire::ReserveRelayRequest& request,
                                                         IncomingRequest& incoming);
  Task<Result<wire::RequestDialBackResponse>> request_dial_back(
      const wire::RequestDialBackRequest& request, IncomingRequest& incoming);
  Task<Result<wire::RequestPunchResponse>> request_punch(const wire::RequestPunchRequest& request,
                                                         IncomingRequest& incoming);
  Task<Result<Reply<wire::RelayResponse>>> relay_request(const wire::RelayRequest& request,
                                                         IncomingRequest& incoming);
  Result<Forwarding> admit_reserved_call(std::string_view target_key);
  Result<Forwarding> admit_dialled_call(std::string_view target_record, bool is_probe);

  LocalView& view_;
  const SelfCheck& self_check_;
  std::map<PublicKey, Reservation> reservations_;
  Semaphore dialled_call_slots_;
  TokenBucket dial_bucket_;
  TimePoint start_time_ = view_.get_time();
  uint64_t relayed_payload_bytes_ = 0;
};

}  // namespace larkspur::membership
