#include "client/chunk_transfer/chunk_sender.hpp"

#include <algorithm>

namespace larkspur::chunk_transfer {
namespace {

constexpr Duration kPollTimeout = 2s;
constexpr int kPollRoundTripCount = 3;
// The chunks that start within this time of the end, plus that of some transfers, are urgent.
constexpr Duration kEndDuration = 4s;
constexpr double kEndTransferCount = 1.6;
// An urgent chunk holds memory on all its members for as long as the client sends it.
constexpr double kUrgentCountPerNode = 1.5;
constexpr size_t kMinUrgentCount = 100;
constexpr Duration kMaxCheapCopyDuration = 1s;
constexpr uint64_t kCheapCopyDivisor = 8;
// In a LAN, a late chunk waits for a disk or a CPU, and further routes would only add load.
constexpr Duration kMaxLanRtt = 10ms;
constexpr Duration kMinForwardTimeout = 6s;
constexpr Duration kOverloadForwardTimeout = 30s;
constexpr Duration kMaxForwardTimeout = 1min;
constexpr Duration kTrialInterval = 4s;
constexpr double kMaxBusyShare = 0.25;
constexpr Duration kKeptLeadLifetime = 5s;
constexpr Duration kPaymentDuration = 1s;

}  // namespace

ChunkSender::QueueEntry::QueueEntry(ChunkSender& sender, const ChunkAddress& base_address,
                                    size_t job_rank)
    : sender_(sender),
      count_(*sender.queued_chunks_.try_acquire()),
      base_address_(base_address),
      job_rank_(job_rank) {
  if (const auto kept = sender.kept_leads_.extract(base_address)) record_failed_delivery();
  ++sender.entry_count_;
  ++sender.entry_counts_[job_rank];
}

ChunkSender::QueueEntry::~QueueEntry() {
  sender_.failed_entries_.remove(this);
  --sender_.entry_count_;
  if (--sender_.entry_counts_[job_rank_] == 0) sender_.entry_counts_.erase(job_rank_);
}

bool ChunkSender::QueueEntry::is_last_of_oldest_job() const {
  const auto& [oldest_rank, entry_count] = *sender_.entry_counts_.begin();
  return sender_.entry_counts_.size() > 1 && oldest_rank == job_rank_ && entry_count == 1;
}

Task<> ChunkSender::QueueEntry::wait_for_quote_turn() {
  if (is_last_of_oldest_job()) co_return;
  quote_turn_ = co_await sender_.window_.acquire_quote_turn([this] { return job_rank_; });
}

Task<> ChunkSender::QueueEntry::wait_for_payment_turn() {
  if (!lead_ && is_last_of_oldest_job()) lead_ = sender_.window_.overcommit_lead();
  if (!lead_) lead_ = co_await sender_.window_.acquire_lead([this] { return job_rank_; });
  quote_turn_ = {};
}

void ChunkSender::QueueEntry::release_payment_turn() {
  quote_turn_ = {};
  lead_ = {};
}

void ChunkSender::QueueEntry::record_failed_delivery() {
  if (std::exchange(has_failed_, true)) return;
  failed_lead_ = sender_.window_.overcommit_lead();
  sender_.failed_entries_.push_back(this);
}

void ChunkSender::QueueEntry::record_saved_chunk() {
  if (failed_lead_ || sender_.failed_entries_.empty()) return;
  sender_.failed_entries_.front()->failed_lead_.reset();
  sender_.failed_entries_.pop_front();
}

void ChunkSender::QueueEntry::keep_lead_for_retry() {
  if (!failed_lead_) return;
  sender_.kept_leads_[base_address_] = *std::move(failed_lead_);
  sender_.kept_lead_timer_.schedule(kKeptLeadLifetime,
                                    [&leads = sender_.kept_leads_] { leads.clear(); });
}

void ChunkSender::QueueEntry::leave_queue() {
  count_ = {};
  release_payment_turn();
}

ChunkSender::ChunkSender(ClientContext context, GroupCaller& caller, UploadScheduler& scheduler,
                         TransferWindow& window)
    : context_(context), caller_(caller), scheduler_(scheduler), window_(window) {}

Task<Result<>> ChunkSender::refresh_view(const Job& job) {
  if (job.is_view_stale) {
    job.queue_entry.leave_queue();
    CO_RETURN_IF_ERROR(co_await caller_.look_up_group(job.view, job.retry));
    if (job.payload.get_size() > kMaxSmallChunkSize || job.retry.get_retry_count() > 0)
      co_await poll_members(job.view, job.retry);
  }
  co_return {};
}

Task<Result<>> ChunkSender::watch_group(const Job& job) {
  while (true) {
    const bool was_handed_over = job.queue_entry.was_handed_over();
    const Duration interval = kPollTimeout + kPollRoundTripCount * window_.estimate_path_rtt();
    co_await sleep_for(context_.loop, job.retry.get_retry_count() > 0 ? interval / 4 : interval);
    if (!was_handed_over || !has_urgent_tail() || !window_.has_spare_capacity()) continue;
    if (!co_await caller_.look_up_group(job.view, job.retry)) continue;
    std::vector<RecordPtr> members = job.view.list_ranked_nodes();
    std::erase_if(members,
                  [&](const RecordPtr& member) { return job.view.has_receipt(member->id); });
    co_await caller_.request_attestations(job.view, std::move(members), interval,
                                          [&] { return job.view.is_saved(); });
    if (job.view.is_saved()) co_return {};
  }
}

Duration ChunkSender::compute_payment_slack(size_t job_rank) const {
  // The rate of the first seconds is too low, and a delayed payment would then idle the link.
  if (!window_.has_steady_rate() || window_.get_transfer_count() < window_.get_limit()) return 0s;
  const Duration queue_delay =
      window_.estimate_link_duration() * static_cast<int64_t>(scheduler_.count_waiters(job_rank));
  return std::max(queue_delay / 3,
                  queue_delay * 3 / 4 - kPaymentDuration - 2 * window_.estimate_path_rtt());
}

bool ChunkSender::is_network_overloaded() const { return busy_share_ > kMaxBusyShare; }

Duration ChunkSender::compute_forward_timeout() const {
  return forward_durations_.get_timeout(0s, kMaxForwardTimeout) +
         (is_network_overloaded() ? kOverloadForwardTimeout : kMinForwardTimeout);
}

Duration ChunkSender::estimate_drain_duration() const {
  const auto chunk_count = static_cast<double>(count_unsent_chunks()) +
                           static_cast<double>(window_.get_transfer_count()) / 2;
  return from_seconds(
      std::min(chunk_count * to_seconds(window_.estimate_link_duration()), to_seconds(24h)));
}

bool ChunkSender::is_in_tail() const {
  const Duration rtt = window_.estimate_path_rtt();
  if (is_network_overloaded() || (rtt > 0s && rtt < kMaxLanRtt)) return false;
  const Duration tail_duration =
      kEndDuration +
      from_seconds(kEndTransferCount * to_seconds(transfer_durations_.get_smoothed_rtt()));
  return count_unsent_chunks() <=
         std::max<size_t>(window_.count_chunks(tail_duration), window_.has_steady_rate() ? 2 : 40);
}

bool ChunkSender::has_urgent_tail() const {
  const auto node_count = static_cast<double>(scheduler_.get_table().count_known_nodes());
  const size_t chunk_count =
      window_.get_transfer_count() + window_.get_stages().count_chunks(Stage::kForwarding);
  return is_in_tail() &&
         chunk_count <=
             std::max(kMinUrgentCount, static_cast<size_t>(kUrgentCountPerNode * node_count));
}

bool ChunkSender::are_copies_cheap() const {
  const size_t copy_count = entry_count_ * (context_.get_parameters().group_size - 1);
  return copy_count <= window_.count_chunks(kMaxCheapCopyDuration) &&
         copy_count * kMaxChunkSize <= compute_surplus_limit() / kCheapCopyDivisor;
}

uint64_t ChunkSender::compute_surplus_limit() const {
  return offered_bytes_ / 4 + 4 * kMaxChunkSize;
}

bool ChunkSender::has_copy_budget() const {
  return context_.transport.get_statistics().sent_payload_bytes <
         offered_bytes_ + compute_surplus_limit();
}

bool ChunkSender::has_hedge_budget() const { return hedged_bytes_ < compute_surplus_limit(); }

bool ChunkSender::try_admit_transfer(const Job& job) {
  const bool has_failed = job.is_view_stale && job.retry.get_retry_count() > 0;
  if ((!has_failed && has_copy_budget()) || context_.delays.has_recent_progress()) return true;
  if (context_.loop.get_time() < trial_time_) return false;
  trial_time_ = context_.loop.get_time() + kTrialInterval;
  return true;
}

Task<> ChunkSender::poll_members(GroupView& view, const RetryBudget& retry) {
  std::vector<RecordPtr> members = view.list_members();
  // A node that has just failed would only make this wait for another timeout.
  std::erase_if(members, [&](const RecordPtr& member) {
    return view.has_receipt(member->id) ||
           (view.has_failed(member->id) && retry.get_retry_count() <= 1);
  });
  std::ranges::copy(view.list_unconfirmed_nodes(), std::back_inserter(members));
  co_await caller_.request_attestations(view, std::move(members), retry.scale_timeout(kPollTimeout),
                                        [&] { return view.is_saved(); });
}

}  // namespace larkspur::chunk_transfer
