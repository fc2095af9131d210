#include "node/services/distribution.hpp"

#include <algorithm>
#include <ranges>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"

namespace larkspur::node {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kReservationTimeout = 30s;
// Covers a transfer on a full uplink of 3 Mbit/s.
constexpr Duration kDelegationTimeout = 25s;
// How long a relayed coordinator waits for a dialable holder, before it uses a receiver's relay.
constexpr Duration kDialableHolderTimeout = 8s;
// After this, a copy whose receiver is busy is left to repair.
constexpr Duration kBusyTimeout = 30s;
// A preferred sender that has room reserves it within this time after it has got the chunk.
constexpr Duration kPreferenceDuration = 1s;
constexpr double kMinPreferenceRatio = 1.5;
constexpr double kRelayedWeightFactor = 4;
// A copy that a relayed holder could send is due this much later at dialable senders.
constexpr Duration kRelayedSenderDelay = 30s;

// Returns how much `node` is preferred as a sender. A relayed one coordinates nothing, so its
// uplink is idle unless it gets copies. `send_rate` is 0 if it is unknown.
double compute_sender_weight(const NodeRecord& node, uint64_t send_rate) {
  constexpr uint64_t kTypicalSendRate = 3 * kMiB;
  // A faster sender is limited by its paths and its pool.
  constexpr uint64_t kMaxUsefulSendRate = 12 * kMiB;
  return static_cast<double>(send_rate > 0 ? std::min(send_rate, kMaxUsefulSendRate)
                                           : kTypicalSendRate) *
         (node.is_relayed() ? kRelayedWeightFactor : 1);
}

bool may_connect(const NodeRecord& sender, const NodeRecord& receiver) {
  return !sender.is_relayed() || !receiver.is_relayed();
}

}  // namespace

Distribution::Distribution(ServiceContext context, Forwarder& forwarder,
                           const ChunkAddress& address, wire::StoreChunkRequest request,
                           Forwarder::ChunkPtr chunk)
    : context_(context),
      forwarder_(forwarder),
      address_(address),
      request_(std::move(request)),
      chunk_size_(chunk->get_size()),
      chunk_(std::move(chunk)),
      running_chunk_(chunk_),
      start_time_(context.loop.get_time()),
      changed_(context.loop),
      tasks_(context.loop) {
  update_group();
}

Distribution::~Distribution() { context_.uplink.add_queued_bytes(-queued_bytes_); }

Task<bool> Distribution::forward_chunk() {
  tasks_.spawn(run_own_sender());
  while (has_open_copy() && !(chunk_ && chunk_->is_aborted())) {
    check_queued_copies();
    co_await changed_.wait_for(kCheckInterval);
    // The group can change until a majority has the chunk.
    if (!has_majority()) update_group();
    update_backlog();
  }
  tasks_.cancel_all();
  const bool has_arrived = is_verified();
  chunk_ = nullptr;
  has_ended_ = true;
  update_backlog();
  changed_.notify_all();
  if (!has_arrived) co_return false;
  if (context_.replicator.should_hold(address_)) {
    std::vector<NodeId> receiver_ids;
    for (const Copy& copy : copies_) {
      if (copy.state == State::kStored) receiver_ids.push_back(copy.receiver->id);
    }
    co_await context_.replicator.complete_forwarding(address_, std::move(receiver_ids));
  }
  if (!has_copy(State::kFailed)) co_await confirm_chunk();
  co_return true;
}

void Distribution::mark_as_stored() {
  is_stored_ = true;
  changed_.notify_all();
}

Task<wire::CollectReceiptsResponse> Distribution::collect_receipts(Duration timeout) {
  is_collected_ = co_await wait_until(context_.loop, changed_, timeout,
                                      [&] { return has_majority() || has_ended_; });
  changed_.notify_all();
  wire::CollectReceiptsResponse response;
  response.mutable_attestations()->Add(attestations_.begin(), attestations_.end());
  response.set_is_pending(!is_collected_);
  context_.advertise_credit(response);
  co_return response;
}

Task<> Distribution::wait_until_collected(Duration timeout) {
  co_await wait_until(context_.loop, changed_, timeout, [&] { return is_collected_; });
}

bool Distribution::has_open_copy() const {
  return std::ranges::any_of(copies_, [](const Copy& copy) { return copy.state < State::kStored; });
}

bool Distribution::is_verified() const { return !chunk_ || chunk_->get_verified_payload(); }

void Distribution::update_group() {
  const Placement placement = context_.replicator.get_placement(address_);
  required_attestation_count_ =
      context_.get_parameters().get_majority() -
      std::ranges::count(placement.members, context_.identity.id, &NodeRecord::id);
  for (RecordPtr& holder : placement.list_holders()) {
    if (holder->id == context_.identity.id) continue;
    const bool is_member = std::ranges::count(placement.members, holder) > 0;
    const auto copy = std::ranges::find(copies_, holder->id,
                                        [](const Copy& other) { return other.receiver->id; });
    if (copy == copies_.end()) {
      copies_.emplace_back(std::move(holder), is_member);
    } else {
      copy->is_member = is_member;
    }
  }
  update_backlog();
}

void Distribution::check_queued_copies() {
  for (Copy& copy : copies_) {
    if (copy.state != State::kQueued) continue;
    if (request_.is_urgent() && copy.is_member && !has_majority() && may_send(nullptr, copy)) {
      start_copy(copy, nullptr);  // Outside the window, because its client may set its pace.
    } else if (context_.loop.get_time() - start_time_ >= kBusyTimeout &&
               !forwarder_.get_receivers().is_ready(copy.receiver->id)) {
      set_state(copy, State::kFailed);
    }
  }
  if (is_stored_ && is_verified() && (queued_bytes_ == 0 || context_.replicator.is_pool_full()))
    chunk_ = nullptr;
}

// The copies of an arriving chunk are counted by its admission.
void Distribution::update_backlog() {
  const int64_t queued_count = std::ranges::count_if(copies_, [&](const Copy& copy) {
    return copy.state == State::kQueued && forwarder_.get_receivers().is_ready(copy.receiver->id);
  });
  const int64_t byte_count =
      has_ended_ || !is_verified() ? 0 : queued_count * static_cast<int64_t>(chunk_size_);
  if (byte_count != queued_bytes_)
    context_.uplink.add_queued_bytes(byte_count - std::exchange(queued_bytes_, byte_count));
}

void Distribution::set_state(Copy& copy, State state) {
  copy.state = state;
  copy.state_time = context_.loop.get_time();
  if (state == State::kFailed) ++context_.statistics.failed_forward_count;
  update_backlog();
  changed_.notify_all();
}

Distribution::Choice Distribution::choose_copy(const RecordPtr& delegate) {
  const ReceiverTable& receivers = forwarder_.get_receivers();
  // A receiver with a fast uplink becomes a fast sender.
  const auto get_rank = [&](const Choice& choice) {
    const NodeRecord& receiver = *choice.copy->receiver;
    return std::tuple(choice.priority.copy_class,
                      !receivers.is_ready(receiver.id) || receivers.is_failing(receiver.id),
                      choice.priority.due_time, -get_sender_weight(receiver));
  };
  Choice best;
  for (Copy& copy : copies_) {
    if (!may_send(delegate, copy)) continue;
    const Choice choice{&copy, get_priority(delegate, copy)};
    if (best.copy == nullptr || get_rank(choice) < get_rank(best)) best = choice;
  }
  return best;
}

bool Distribution::may_send(const RecordPtr& delegate, const Copy& copy) const {
  const TimePoint now = context_.loop.get_time();
  if (copy.state != State::kQueued || now < copy.retry_time) return false;
  const bool is_awaited = copy.is_member && !has_majority();
  if (!is_awaited && !forwarder_.get_receivers().is_ready(copy.receiver->id)) return false;
  // The members of an urgent chunk get the whole uplink.
  if (request_.is_urgent() && !copy.is_member && !has_majority() &&
      std::ranges::any_of(copies_, [](const Copy& other) {
        return other.is_member && other.state < State::kStored;
      })) {
    return false;
  }
  if (has_majority() && has_preferred_sender(delegate, copy)) return false;
  if (delegate) return copy.may_delegate && may_connect(*delegate, *copy.receiver);
  if (!context_.needs_relay(*copy.receiver) || !copy.may_delegate ||
      now - start_time_ >= (is_awaited ? kDialableHolderTimeout : kBusyTimeout)) {
    return true;
  }
  // Through a relay, the copy would take a dialable node's uplink too.
  return std::ranges::none_of(copies_, [&](const Copy& other) {
    return !other.receiver->is_relayed() && (other.state < State::kStored || delegate_count_ > 0);
  });
}

double Distribution::get_sender_weight(const NodeRecord& node) const {
  return compute_sender_weight(node, node.id == context_.identity.id
                                         ? context_.uplink.get_send_rate()
                                         : forwarder_.get_receivers().get_send_rate(node.id));
}

// A regular copy on a slow uplink delays the critical ones, and holds its receiver's memory.
bool Distribution::has_preferred_sender(const RecordPtr& delegate, const Copy& copy) const {
  const double min_weight =
      kMinPreferenceRatio *
      get_sender_weight(delegate ? *delegate : *context_.membership.get_own_record());
  return copy.may_delegate && std::ranges::any_of(copies_, [&](const Copy& other) {
           const bool is_about_to_send =
               other.state == State::kRunning || other.state == State::kDelegated ||
               (other.state == State::kStored &&
                context_.loop.get_time() - other.state_time < kPreferenceDuration);
           return is_about_to_send && may_connect(*other.receiver, *copy.receiver) &&
                  get_sender_weight(*other.receiver) > min_weight;
         });
}

CopyPriority Distribution::get_priority(const RecordPtr& delegate, const Copy& copy) const {
  if (!has_majority() && !delegate) {
    const auto running_count =
        static_cast<size_t>(std::ranges::count_if(copies_, [](const Copy& other) {
          return other.is_member && other.state == State::kRunning;
        }));
    if (copy.is_member && attestations_.size() + running_count < required_attestation_count_)
      return {CopyClass::kCritical, start_time_};
    if (running_count > 0) return {CopyClass::kEarly, start_time_ + (copy.is_member ? 0s : 1ms)};
  }
  // Only dialable senders reach relayed receivers, so they leave the others to relayed senders.
  const RecordPtr sender = delegate ? delegate : context_.membership.get_own_record();
  const bool has_relayed_sender =
      !sender->is_relayed() && !copy.receiver->is_relayed() && copy.may_delegate &&
      std::ranges::any_of(copies_, [](const Copy& other) {
        return other.receiver->is_relayed() && other.state != State::kFailed;
      });
  return {CopyClass::kRegular, start_time_ + (has_relayed_sender ? kRelayedSenderDelay : 0s)};
}

Task<> Distribution::run_own_sender() {
  while (true) {
    while (choose_copy(nullptr).copy == nullptr) co_await changed_.wait_for(kCheckInterval);
    ForwardWindow::Permit share = co_await context_.uplink.get_window().acquire_bytes(
        chunk_size_, [this] { return choose_copy(nullptr).priority; });
    if (Copy* copy = choose_copy(nullptr).copy) start_copy(*copy, std::move(share));
  }
}

Task<> Distribution::run_delegate(RecordPtr delegate) {
  while (!forwarder_.get_receivers().is_failing(delegate->id)) {
    // The coordinator's own sender chooses first.
    co_await sleep_for(context_.loop, 1ms);
    const Choice choice = choose_copy(delegate);
    if (choice.copy == nullptr) {
      co_await changed_.wait_for(kCheckInterval);
      continue;
    }
    wire::ReserveUplinkRequest request;
    request.set_address(request_.address());
    request.set_due_in_ms(
        static_cast<int32_t>((choice.priority.due_time - context_.loop.get_time()) / 1ms));
    const auto reply = co_await race(context_.loop,
                                     call_rpc(context_.transport, get_destination(*delegate),
                                              request, {.timeout = kReservationTimeout}),
                                     fail_without_copy(delegate));
    if (!reply && reply.error().code != ErrorCode::kInterrupted) break;
    if (Copy* copy = reply ? choose_copy(delegate).copy : nullptr) {
      forwarder_.get_receivers().record_start(copy->receiver->id);
      set_state(*copy, State::kDelegated);
      tasks_.spawn(run_delegated_copy(*copy, delegate));
    } else if (reply.has_value() || reply.error().is_answer) {
      co_await sleep_for(context_.loop, kCheckInterval);
    }
  }
  if (!delegate->is_relayed()) --delegate_count_;
}

Task<Result<Reply<wire::ReserveUplinkResponse>>> Distribution::fail_without_copy(
    RecordPtr delegate) {
  while (choose_copy(delegate).copy != nullptr) co_await changed_.wait();
  co_return make_error(ErrorCode::kInterrupted, "other senders have taken the queued copies");
}

void Distribution::start_copy(Copy& copy, ForwardWindow::Permit share) {
  forwarder_.get_receivers().record_start(copy.receiver->id);
  set_state(copy, State::kRunning);
  tasks_.spawn(run_own_copy(copy, std::move(share)));
}

Task<> Distribution::run_own_copy(Copy& copy, ForwardWindow::Permit share) {
  const auto response = co_await send_copy(copy, std::move(share));
  if (response) co_return record_response(copy, *response);
  const TimePoint now = context_.loop.get_time();
  const bool may_retry =
      response.error().code == ErrorCode::kBusy && now - start_time_ < kBusyTimeout;
  copy.retry_time = now + kCheckInterval;
  set_state(copy, may_retry ? State::kQueued : State::kFailed);
}

Task<Result<wire::StoreChunkResponse>> Distribution::send_copy(Copy& copy,
                                                               ForwardWindow::Permit share) {
  Forwarder::ChunkPtr chunk = running_chunk_.lock();
  if (!chunk) {
    record_coverage<"forward.reloaded">();
    CO_ASSIGN_OR_RETURN(chunk, co_await forwarder_.load_chunk(address_));
  }
  const auto on_overdue = [&] {
    if (copy.state == State::kRunning) set_state(copy, State::kOverdue);
    // Repair costs a slow receiver more than the rest of its transfer does.
    return has_majority() && context_.replicator.is_pool_full();
  };
  Forwarder::Copy transfer{copy.receiver, request_, std::move(chunk),
                           [this] { return !has_majority(); }, on_overdue};
  co_return co_await forwarder_.send_copy(std::move(transfer), std::move(share));
}

Task<> Distribution::run_delegated_copy(Copy& copy, RecordPtr delegate) {
  record_coverage<"forward.delegated">();
  wire::ForwardChunkRequest request;
  request.set_address(request_.address());
  *request.mutable_beacon() = request_.beacon();
  request.set_receiver_id(copy.receiver->id.to_bytes());
  const auto reply = co_await call_rpc(context_.transport, get_destination(*delegate), request,
                                       {.timeout = kDelegationTimeout});
  if (reply) {
    // A receiver that has the chunk reads no payload, so this call checks the delegate's work.
    const auto check =
        co_await call_rpc(context_.transport, get_destination(*copy.receiver), request_);
    if (check && check->body.is_complete()) co_return record_response(copy, check->body);
  }
  if (reply || !reply.error().is_answer)
    forwarder_.get_receivers().record_abandonment(delegate->id);
  copy.may_delegate = false;
  set_state(copy, State::kQueued);
}

void Distribution::record_response(Copy& copy, const wire::StoreChunkResponse& response) {
  ++context_.statistics.forwarded_chunk_count;
  forwarder_.get_receivers().record_success(copy.receiver->id,
                                            response.send_rate_kib_per_s() * kKiB);
  copy.needs_confirmation = response.needs_confirmation();
  const wire::Attestation& attestation = response.attestation();
  if (attestation.has_receipt() && attestation.ByteSizeLong() <= kMaxAttestationSize)
    attestations_.push_back(attestation);
  set_state(copy, State::kStored);
  if (!copy.receiver->is_relayed()) ++delegate_count_;
  tasks_.spawn(run_delegate(copy.receiver));
}

Task<> Distribution::confirm_chunk() {
  wire::ConfirmChunkRequest request;
  request.set_address(request_.address());
  for (const wire::Attestation& attestation : attestations_)
    *request.add_receipts() = attestation.receipt();
  std::vector<Task<Result<Reply<wire::ConfirmChunkResponse>>>> calls;
  for (const Copy& copy : copies_) {
    if (copy.needs_confirmation)
      calls.push_back(call_rpc(context_.transport, get_destination(*copy.receiver), request));
  }
  co_await gather(context_.loop, std::move(calls));
}

}  // namespace larkspur::node
