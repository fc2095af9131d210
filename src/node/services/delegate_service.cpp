#include "node/services/delegate_service.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxWaiterCount = 256;
// Each holds a chunk in the common part of the payload pool, at the pace of its receiver.
constexpr size_t kMaxOverdueCount = 4;
// A round trip, also through a relay.
constexpr Duration kReservationLifetime = 1500ms;
// Bounds the priority that a coordinator can claim.
constexpr Duration kMaxDueDelay = 30s;

}  // namespace

DelegateService::DelegateService(ServiceContext context, Forwarder& forwarder, RpcServer& server)
    : context_(context),
      forwarder_(forwarder),
      waiter_slots_(context.loop, kMaxWaiterCount),
      overdue_slots_(context.loop, kMaxOverdueCount) {
  server.add_method(this, &DelegateService::reserve_uplink);
  server.add_method(this, &DelegateService::forward_chunk);
}

Task<Result<wire::ReserveUplinkResponse>> DelegateService::reserve_uplink(
    const wire::ReserveUplinkRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(parse_id<ChunkAddress>(request.address(), "address"));
  if (context_.is_metered)
    co_return make_error(ErrorCode::kUnavailable, "the node has a monthly_traffic_limit");
  CO_ASSIGN_OR_RETURN(ForwardWindow::Permit share,
                      co_await acquire_share(incoming.peer_key, request.due_in_ms() * 1ms));
  const ReservationKey key(incoming.peer_key, request.address());
  Reservation& reservation = reservations_.try_emplace(key, context_.loop).first->second;
  reservation.share = std::move(share);
  reservation.expiry_timer.schedule(kReservationLifetime,
                                    [this, key] { reservations_.erase(key); });
  co_return wire::ReserveUplinkResponse();
}

Task<Result<wire::ForwardChunkResponse>> DelegateService::forward_chunk(
    const wire::ForwardChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  CO_ASSIGN_OR_RETURN(const auto receiver_id,
                      parse_id<NodeId>(request.receiver_id(), "receiver_id"));
  ForwardWindow::Permit share;
  if (const auto reservation = reservations_.extract({incoming.peer_key, request.address()}))
    share = std::move(reservation.mapped().share);
  if (!share) {
    CO_ASSIGN_OR_RETURN(share, co_await acquire_share(incoming.peer_key, -kMaxDueDelay));
  }
  CO_ASSIGN_OR_RETURN(RecordPtr receiver,
                      forwarder_.find_other_holder(request.address(), receiver_id));
  CO_ASSIGN_OR_RETURN(const std::string proof,
                      co_await context_.replicator.get_store().get_proof(address));
  wire::StoreChunkRequest store;
  store.set_address(request.address());
  *store.mutable_beacon() = request.beacon();
  CO_ASSIGN_OR_RETURN(*store.mutable_proof(), parse_message<wire::Signed>(proof));
  CO_ASSIGN_OR_RETURN(Forwarder::ChunkPtr chunk, co_await forwarder_.load_chunk(address));
  std::optional<Semaphore::Permit> overdue_slot;
  Forwarder::Copy copy{.receiver = std::move(receiver),
                       .request = store,
                       .chunk = std::move(chunk),
                       .is_awaited = [] { return false; },
                       .on_overdue =
                           [&] {
                             if (!overdue_slot) overdue_slot = overdue_slots_.try_acquire();
                             return !overdue_slot;
                           }};
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await forwarder_.send_copy(std::move(copy), std::move(share)));
  forwarder_.get_receivers().record_success(receiver_id, response.send_rate_kib_per_s() * kKiB);
  co_return wire::ForwardChunkResponse();
}

Task<Result<ForwardWindow::Permit>> DelegateService::acquire_share(PublicKey caller_key,
                                                                   Duration due_delay) {
  if (!context_.replicator.is_section_peer(caller_key))
    co_return make_error(ErrorCode::kPermissionDenied, "the caller is no peer of this section");
  const auto slot = waiter_slots_.try_acquire();
  if (!slot) co_return make_busy_error("too many copies wait for the uplink");
  const CopyPriority priority{
      CopyClass::kRegular,
      context_.loop.get_time() + std::clamp(due_delay, -kMaxDueDelay, kMaxDueDelay)};
  co_return co_await context_.uplink.get_window().acquire_bytes(kMaxChunkSize,
                                                                [priority] { return priority; });
}

}  // namespace larkspur::node
