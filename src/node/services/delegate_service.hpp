#pragma once

#include "node/services/forwarder.hpp"

namespace larkspur::node {

// Sends copies of this node's new chunks in place of their coordinators.
class DelegateService {
 public:
  DelegateService(ServiceContext context, Forwarder& forwarder, RpcServer& server);

 private:
  // The coordinator, and the encoded address.
  using ReservationKey = std::pair<PublicKey, std::string>;
  struct Reservation {
    explicit Reservation(EventLoop& loop) : expiry_timer(loop) {}

    ForwardWindow::Permit share;
    Timer expiry_timer;
  };

  Task<Result<wire::ReserveUplinkResponse>> reserve_uplink(
      const wire::ReserveUplinkRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ForwardChunkResponse>> forward_chunk(const wire::ForwardChunkRequest& request,
                                                         IncomingRequest& incoming);
  Task<Result<ForwardWindow::Permit>> acquire_share(PublicKey caller_key, Duration due_delay);

  ServiceContext context_;
  Forwarder& forwarder_;
  Semaphore waiter_slots_;
  Semaphore overdue_slots_;
  std::map<ReservationKey, Reservation> reservations_;
};

}  // namespace larkspur::node
