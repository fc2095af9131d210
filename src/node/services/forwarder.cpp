#include "node/services/forwarder.hpp"

#include "common/core/async.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kMaxExtraFlowCount = 48;
// Several coordinators can act on the same spare_forward_count.
constexpr size_t kMaxDelegatedQueueSize = 8;
// Each holds a chunk in the common part of the payload pool, at the pace of its receiver.
constexpr size_t kMaxOverdueDelegationCount = 4;
constexpr Duration kCheckInterval = 500ms;
// A dial, and the longest wait for the receiver's pool.
constexpr Duration kSilenceTimeout = 4s;
// For a receiver that stays busy or silent.
constexpr Duration kReceiverTimeout = 30s;

}  // namespace

Forwarder::Forwarder(ServiceContext context, RpcServer& server)
    : context_(context),
      transport_(context, server),
      extra_flow_slots_(context.loop, kMaxExtraFlowCount),
      overdue_delegation_slots_(context.loop, kMaxOverdueDelegationCount) {
  server.add_method(this, &Forwarder::forward_chunk);
}

Task<Result<wire::StoreChunkResponse>> Forwarder::send_copy(Copy copy,
                                                            ForwardWindow::Permit& share) {
  ForwardLinks& links = context_.forward_links;
  const NodeId& receiver_id = copy.receiver->id;
  const TimePoint start_time = context_.loop.get_time();
  // A forward of an arriving chunk would measure the client's link.
  const bool is_sample = !copy.is_delivered && copy.chunk.get_size() == kMaxChunkSize &&
                         copy.chunk.get_verified_payload();
  links.record_sent_bytes(context_.transport.get_statistics().sent_payload_bytes);
  Condition finished(context_.loop);
  std::optional<Result<wire::StoreChunkResponse>> response;
  const auto progress_count = std::make_shared<std::atomic<uint64_t>>();
  Task<> transfer = store_result(push_with_retries(copy, progress_count), response, finished);
  transfer.start();
  std::optional<Semaphore::Permit> overdue_slot;
  while (!response) {
    const bool is_silent = *progress_count == 0 && !context_.needs_relay(*copy.receiver) &&
                           copy.chunk.get_verified_payload() &&
                           context_.loop.get_time() - start_time >= kSilenceTimeout;
    if (is_silent || links.is_overdue(receiver_id, start_time)) {
      share = {};
      if (const auto holder = find_other_holder(copy.request.address(), receiver_id); !holder)
        co_return std::unexpected(holder.error());
      if (copy.is_delegated && !overdue_slot)
        overdue_slot = overdue_delegation_slots_.try_acquire();
      // Repair costs a slow receiver more than the rest of its transfer does, so a forward is
      // abandoned only to free the pool for another upload, and only if it has not begun or the
      // uplink could carry that upload.
      const bool delays_upload =
          copy.has_majority() &&
          (is_silent ? context_.replicator.get_upload_credit() < kMaxChunkSize
                     : context_.replicator.has_waiting_upload() && !links.is_uplink_busy());
      if (delays_upload || (copy.is_delegated && !overdue_slot)) {
        links.record_abandonment(receiver_id);
        response = make_error(ErrorCode::kTimeout, "the forward was overdue");
        break;
      }
    }
    co_await finished.wait_for(kCheckInterval);
    links.record_sent_bytes(context_.transport.get_statistics().sent_payload_bytes);
    context_.replicator.set_send_rate(links.get_send_rate());
  }
  if (*response) {
    links.record_success(receiver_id);
    if (is_sample) links.record_duration(context_.loop.get_time() - start_time);
  }
  co_return *std::move(response);
}

Task<Result<wire::StoreChunkResponse>> Forwarder::push_with_retries(
    const Copy& copy, std::shared_ptr<std::atomic<uint64_t>> progress_count) {
  block_transfer::PushOptions options{
      .receiver = copy.receiver,
      .request = copy.request,
      .idle_timeout = kReceiverTimeout,
      .uses_ranges = copy.request.is_urgent() && !copy.has_majority(),
      .progress_count = progress_count};
  options.may_use_new_connection =
      !context_.forward_links.is_uplink_busy() && !context_.needs_relay(*copy.receiver);
  if (options.uses_ranges && !context_.needs_relay(*copy.receiver)) {
    options.try_acquire_flow = [&](Duration /*remaining_duration*/) {
      auto permit = copy.has_majority() ? std::nullopt : extra_flow_slots_.try_acquire();
      return permit ? std::make_shared<Semaphore::Permit>(*std::move(permit)) : nullptr;
    };
  }
  const TimePoint busy_deadline = context_.loop.get_time() + kReceiverTimeout;
  Backoff backoff(20ms, 1s);
  while (true) {
    auto response = co_await block_transfer::push_chunk(
        {context_, context_.network, transport_, context_.records}, flows_, copy.chunk, options);
    if (response) co_return response;
    const Error& error = response.error();
    context_.report_call_error(copy.receiver->id, error);
    if (error.code != ErrorCode::kBusy || context_.loop.get_time() >= busy_deadline)
      co_return response;
    ++*progress_count;
    co_await sleep_for(context_.loop, backoff.take_delay(context_.random, error.retry_delay));
  }
}

Result<RecordPtr> Forwarder::find_other_holder(std::string_view encoded_address,
                                               const NodeId& id) const {
  ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(encoded_address, "address"));
  const std::vector<RecordPtr> holders = context_.replicator.get_placement(address).list_holders();
  const auto holder = std::ranges::find(holders, id, &NodeRecord::id);
  if (holder != holders.end() && id != context_.identity.id) return *holder;
  return make_error(ErrorCode::kWrongGroup, "node {} is no other holder of address {}", id.to_hex(),
                    address.to_hex());
}

Task<Result<wire::ForwardChunkResponse>> Forwarder::forward_chunk(
    const wire::ForwardChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  CO_ASSIGN_OR_RETURN(const auto receiver_id,
                      parse_id<NodeId>(request.receiver_id(), "receiver_id"));
  if (!context_.replicator.is_section_peer(incoming.peer_key))
    co_return make_error(ErrorCode::kPermissionDenied, "the caller is no peer of this section");
  CO_ASSIGN_OR_RETURN(const RecordPtr receiver, find_other_holder(request.address(), receiver_id));
  ForwardWindow& window = context_.forward_links.get_window();
  if (window.get_waiter_count() >= kMaxDelegatedQueueSize)
    co_return make_busy_error("too many copies wait for the uplink");
  ForwardWindow::Permit share = co_await window.acquire_bytes(kMaxChunkSize, [] { return false; });
  CO_ASSIGN_OR_RETURN(const StoredChunk stored,
                      co_await context_.replicator.read_for_forward(address, incoming.peer_key));
  wire::StoreChunkRequest store;
  store.set_address(request.address());
  *store.mutable_beacon() = request.beacon();
  CO_ASSIGN_OR_RETURN(*store.mutable_proof(), parse_message<wire::Signed>(stored.proof));
  block_transfer::PartialChunk chunk(context_.loop, stored.payload);
  const Copy copy{.receiver = receiver,
                  .request = store,
                  .chunk = chunk,
                  .has_majority = [] { return false; },
                  .is_delegated = true};
  CO_RETURN_IF_ERROR(co_await send_copy(copy, share));
  co_return wire::ForwardChunkResponse();
}

}  // namespace larkspur::node
