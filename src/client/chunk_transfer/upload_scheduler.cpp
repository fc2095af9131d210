#include "client/chunk_transfer/upload_scheduler.hpp"

#include <algorithm>
#include <ranges>

#include "common/core/scope_exit.hpp"

namespace larkspur::chunk_transfer {
namespace {

using Admission = CoordinatorTable::Admission;

// The end of a node's backoff is not an event of its own.
constexpr Duration kRetryInterval = 100ms;
// Bounds the work of one decision in a section without credit.
constexpr size_t kMaxExaminedWaiterCount = 64;
// An outsider costs the network one more copy, so it must be clearly faster than the holders.
constexpr double kOutsiderCostFactor = 1.3;
constexpr Duration kOutsiderPenalty = 1s;
// A chunk rather waits for a node's credit than uses a node that is this much slower.
constexpr double kMaxCostRatio = 2;

}  // namespace

UploadScheduler::Lease::Lease(UploadScheduler& scheduler, RecordPtr record, uint64_t byte_count,
                              Semaphore::Permit slot)
    : scheduler_(scheduler),
      record_(std::move(record)),
      has_credit_(scheduler.table_.estimate_transfer(*record_, byte_count).admission ==
                  Admission::kCredit),
      transfer_(scheduler.table_.add_transfer(*record_, byte_count)),
      slot_(std::move(slot)),
      offer_index_(scheduler.fair_share_ranks_.acquire_index()) {}

UploadScheduler::Lease::~Lease() {
  finish_offer();
  if (!has_outcome_) scheduler_.table_.record_cancellation(record_->id, *transfer_);
  scheduler_.table_.remove_transfer(record_->id, transfer_);
  scheduler_.notify_change(record_->id);
}

uint32_t UploadScheduler::Lease::get_fair_share_rank() const {
  return scheduler_.fair_share_ranks_.compute_rank(offer_index_.value_or(0),
                                                   scheduler_.context_.loop.get_time());
}

void UploadScheduler::Lease::finish_offer() {
  slot_ = {};
  if (const auto index = std::exchange(offer_index_, std::nullopt))
    scheduler_.fair_share_ranks_.release_index(*index);
}

void UploadScheduler::Lease::record_handover() {
  finish_offer();
  const TimePoint now = scheduler_.context_.loop.get_time();
  transfer_->handover_time = now;
  scheduler_.fair_share_ranks_.record_handover(transfer_->byte_count, now);
  scheduler_.notify_change(record_->id);
}

void UploadScheduler::Lease::record_success() {
  finish_offer();
  has_outcome_ = true;
  scheduler_.table_.record_success(record_->id, *transfer_);
  scheduler_.table_.add_coordinator(record_);
}

void UploadScheduler::Lease::record_error(const Error& error) {
  finish_offer();
  has_outcome_ = true;
  scheduler_.table_.record_error(record_->id, *transfer_, error);
}

UploadScheduler::UploadScheduler(const NetworkContext& context, TransferWindow& window)
    : context_(context),
      window_(window),
      table_(context),
      changed_(context.loop),
      dispatcher_(context.loop) {
  dispatcher_.spawn(dispatch_chunks());
}

void UploadScheduler::add_report(const RecordPtr& record, const CoordinatorTable::Report& report) {
  table_.add_report(record, report);
  notify_change(record->id);
}

Task<UploadScheduler::LeasePtr> UploadScheduler::acquire_lease(Request request) {
  Section& section = get_section(request.address.get_prefix());
  const size_t job_rank = request.job_rank;
  const Rank rank(!request.is_retry, job_rank, !request.needs_relayed_member, ++arrival_count_);
  Waiter waiter{std::move(request), Condition(context_.loop)};
  section.waiters.emplace(rank, &waiter);
  ++waiter_counts_[job_rank];
  const ScopeExit dequeue([&] {
    section.waiters.erase(rank);
    if (--waiter_counts_[job_rank] == 0) waiter_counts_.erase(job_rank);
  });
  section.retry_time = {};
  changed_.notify_all();
  while (!waiter.lease) co_await waiter.assigned.wait();
  co_return std::move(waiter.lease);
}

UploadScheduler::LeasePtr UploadScheduler::overcommit_lease(const Request& request) {
  return std::make_shared<Lease>(*this, select_fastest_holder(request.holders), request.byte_count,
                                 Semaphore::Permit());
}

RecordPtr UploadScheduler::select_fastest_holder(const std::vector<Candidate>& holders) const {
  const auto estimate_cost = [&](const Candidate& holder) {
    return holder.cost_factor * table_.estimate_transfer(*holder.record, kMaxChunkSize).cost_s;
  };
  return std::ranges::min(holders, {}, estimate_cost).record;
}

size_t UploadScheduler::count_waiters(size_t job_rank) const {
  size_t waiter_count = 0;
  for (const auto& [rank, count] : waiter_counts_) waiter_count += rank <= job_rank ? count : 0;
  return waiter_count;
}

UploadScheduler::Section& UploadScheduler::get_section(Position position) {
  return sections_[AddressRange::from_prefix(position, context_.get_parameters().section_depth)];
}

void UploadScheduler::notify_change(const NodeId& id) {
  Section& section = get_section(id.get_prefix());
  section.retry_time = {};
  if (!section.waiters.empty()) changed_.notify_all();
}

Task<> UploadScheduler::dispatch_chunks() {
  while (true) {
    while (waiter_counts_.empty()) co_await changed_.wait();
    // The window raises its limit while this waits for a slot, so it waits only with a use for one.
    if (!find_assignment()) {
      co_await changed_.wait_for(kRetryInterval);
      continue;
    }
    Semaphore::Permit slot = co_await window_.acquire_slot();
    const std::optional<Assignment> assignment = find_assignment();
    if (!assignment) continue;
    Waiter& waiter = *assignment->section->waiters.extract(assignment->rank).mapped();
    waiter.lease = std::make_shared<Lease>(*this, assignment->coordinator,
                                           waiter.request.byte_count, std::move(slot));
    waiter.assigned.notify_all();
  }
}

std::optional<UploadScheduler::Assignment> UploadScheduler::find_assignment() {
  const TimePoint now = context_.loop.get_time();
  std::map<Rank, Section*> sections;  // By their first waiter.
  for (auto& [range, section] : sections_) {
    if (!section.waiters.empty() && now >= section.retry_time)
      sections.emplace(section.waiters.begin()->first, &section);
  }
  for (Section* section : sections | std::views::values) {
    if (auto assignment = find_assignment(*section)) return assignment;
    section->retry_time = now + kRetryInterval;
  }
  return std::nullopt;
}

std::optional<UploadScheduler::Assignment> UploadScheduler::find_assignment(Section& section) {
  const std::vector<Outsider> outsiders =
      list_outsiders(section.waiters.begin()->second->request.address);
  for (const auto& [rank, waiter] : section.waiters | std::views::take(kMaxExaminedWaiterCount)) {
    if (RecordPtr coordinator = select_coordinator(waiter->request, outsiders))
      return Assignment{&section, rank, std::move(coordinator)};
  }
  return std::nullopt;
}

std::vector<UploadScheduler::Outsider> UploadScheduler::list_outsiders(
    const ChunkAddress& address) {
  std::vector<Outsider> outsiders;
  for (RecordPtr& record : table_.sample_outsiders(address.get_prefix())) {
    const auto [cost_s, admission] = table_.estimate_transfer(*record, kMaxChunkSize);
    outsiders.emplace_back(std::move(record),
                           kOutsiderCostFactor * cost_s + to_seconds(kOutsiderPenalty),
                           admission == Admission::kCredit);
  }
  std::ranges::sort(outsiders, {}, &Outsider::cost_s);
  return outsiders;
}

RecordPtr UploadScheduler::select_coordinator(const Request& request,
                                              const std::vector<Outsider>& outsiders) const {
  RecordPtr best;
  double best_cost_s = std::numeric_limits<double>::infinity();
  double lowest_cost_s = best_cost_s;
  const auto compare_node = [&](const RecordPtr& record, double cost_s, bool is_available) {
    lowest_cost_s = std::min(lowest_cost_s, cost_s);
    if (!is_available || cost_s >= best_cost_s) return;
    best = record;
    best_cost_s = cost_s;
  };
  for (const auto& [record, cost_factor] : request.holders) {
    const auto [cost_s, admission] = table_.estimate_transfer(*record, request.byte_count);
    compare_node(record, cost_factor * cost_s, admission != Admission::kBlocked);
  }
  for (const auto& [record, cost_s, is_available] : outsiders) {
    if (!request.may_use_outsider || cost_s >= best_cost_s) break;
    if (request.may_use_outsider(*record)) compare_node(record, cost_s, is_available);
  }
  return best_cost_s <= kMaxCostRatio * lowest_cost_s ? best : nullptr;
}

}  // namespace larkspur::chunk_transfer
