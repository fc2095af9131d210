#include "client/chunk_transfer/fetch_queue.hpp"

#include <algorithm>
#include <ranges>

#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::chunk_transfer {
namespace {

// Readers change their ranks without notice, and thousands of chunks may wait.
constexpr Duration kPriorityUpdateInterval = 100ms;
// While the nodes limit the rate, a reader is taken to need 20 Mbit/s, which lets a player of
// proxies build up its buffer.
constexpr Duration kMaxChunkInterval = 400ms;
// A link with a shorter queue has room.
constexpr Duration kMinQueueingDelay = 15ms;
constexpr size_t kMaxReserveFlowCount = 64;
constexpr size_t kMaxReserveRank = 24;
// In bytes per second. No reserve flow starts if the link has more than the first, or if its flows
// have less than the second each.
constexpr double kMaxReserveRate = 2e6;
constexpr double kMinFlowRate = 16e3;
// Reserve flows start this long after the last queue, and at this interval.
constexpr Duration kReserveDelay = 700ms;
constexpr Duration kReserveInterval = 30ms;
// A reader that has added no chunk for this long has reached its end.
constexpr Duration kMaxEntryInterval = 300ms;

}  // namespace

FetchQueue::Entry::Entry(FetchQueue& queue, const ChunkAddress& address)
    : queue_(queue), address_(address), sequence_(++queue.entry_count_) {
  ++queue.pending_count_;
  queue.entry_time_ = queue.loop_.get_time();
}

Duration FetchQueue::Entry::compute_slack() const {
  const TransferWindow& window = queue_.window_;
  const std::optional<size_t> rank = queue_.find_rank(address_);
  if (!rank && window.has_steady_rate() &&
      queue_.loop_.get_time() - queue_.entry_time_ < kMaxEntryInterval)
    return Duration::max();
  // The running transfers are half done on average.
  const size_t other_count = queue_.pending_count_ - 1;
  const size_t remaining_count =
      other_count - std::min(other_count, window.get_transfer_count()) / 2;
  // Without a queue, a rate that does not rise may be that of a player's slow nodes.
  const bool is_link_limiting =
      window.is_link_full() &&
      (!rank || queue_.probe_.estimate_queueing_delay() >= kMinQueueingDelay);
  Duration chunk_interval = window.estimate_link_duration();
  if (!is_link_limiting) chunk_interval = std::min(chunk_interval, kMaxChunkInterval);
  return chunk_interval * static_cast<int64_t>(std::min(rank.value_or(SIZE_MAX), remaining_count));
}

FetchQueue::Priority FetchQueue::Entry::get_priority() const {
  const std::optional<size_t> rank = queue_.find_rank(address_);
  return {rank.value_or(0), !rank, sequence_};
}

FetchQueue::FetchQueue(EventLoop& loop, TransferWindow& window, const QueueProbe& probe)
    : loop_(loop),
      window_(window),
      probe_(probe),
      reserve_flows_(loop, kMaxReserveFlowCount),
      leads_(
          loop, [&window] { return window.acquire_lead(); },
          [](const Priority& /*priority*/) { return std::nullopt; }),
      slots_(
          loop, [&window] { return window.acquire_slot(); },
          std::bind_front(&FetchQueue::try_acquire_reserve_flow, this)) {}

std::optional<Semaphore::Permit> FetchQueue::try_acquire_reserve_flow(const Priority& priority) {
  const auto& [rank, is_unranked, sequence] = priority;
  const size_t flow_count = window_.get_transfer_count() + reserve_flows_.get_used_count();
  const TimePoint now = loop_.get_time();
  if (probe_.estimate_queueing_delay().value_or(kMinQueueingDelay) >= kMinQueueingDelay)
    reserve_time_ = now + kReserveDelay;
  if (now < reserve_time_ || is_unranked || rank > kMaxReserveRank ||
      window_.get_rate() > kMaxReserveRate ||
      window_.get_rate() < kMinFlowRate * static_cast<double>(flow_count))
    return std::nullopt;
  reserve_time_ = std::max(reserve_time_, now - kPriorityUpdateInterval) + kReserveInterval;
  return reserve_flows_.try_acquire();
}

std::shared_ptr<size_t> FetchQueue::add_rank(const ChunkAddress& address, size_t rank) {
  const auto entry = ranks_.emplace(address, rank);
  return {&entry->second, [this, entry](const size_t* /*rank*/) { ranks_.erase(entry); }};
}

std::optional<size_t> FetchQueue::find_rank(const ChunkAddress& address) const {
  const auto [first, last] = ranks_.equal_range(address);
  if (first == last) return std::nullopt;
  return std::ranges::min(std::ranges::subrange(first, last) | std::views::values);
}

Task<Semaphore::Permit> FetchQueue::Gate::acquire_permit(const Entry& entry) {
  Waiter waiter{entry, entry.get_priority(), Condition(loop_)};
  waiters_.emplace(waiter.priority, &waiter);
  const ScopeExit dequeue([&] {
    if (!waiter.permit) waiters_.erase(waiter.priority);
    // Its wait would count as a demand for the link.
    if (waiters_.empty()) granter_.reset();
  });
  if (!granter_ || granter_->is_done()) granter_.emplace(grant_permits()).start();
  while (!waiter.permit) co_await waiter.granted.wait();
  co_return *std::move(waiter.permit);
}

Task<> FetchQueue::Gate::grant_permits() {
  Condition acquired(loop_);
  std::optional<Semaphore::Permit> acquired_permit;
  std::optional<Task<>> acquisition;
  while (!waiters_.empty()) {
    if (!acquisition)
      acquisition.emplace(store_result(source_(), acquired_permit, acquired)).start();
    if (loop_.get_time() - update_time_ >= kPriorityUpdateInterval) update_priorities();
    if (acquired_permit) acquisition.reset();
    auto permit = acquired_permit ? std::exchange(acquired_permit, std::nullopt)
                                  : reserve_(waiters_.begin()->first);
    if (!permit) {
      co_await acquired.wait_for(kPriorityUpdateInterval);
      continue;
    }
    Waiter& waiter = *waiters_.extract(waiters_.begin()).mapped();
    waiter.permit = std::move(permit);
    waiter.granted.notify_all();
  }
}

void FetchQueue::Gate::update_priorities() {
  update_time_ = loop_.get_time();
  const auto is_current = [](const auto& item) {
    return item.first == item.second->entry.get_priority();
  };
  if (std::ranges::all_of(waiters_, is_current)) return;
  for (auto outdated = std::exchange(waiters_, {}); !outdated.empty();) {
    auto node = outdated.extract(outdated.begin());
    node.key() = node.mapped()->priority = node.mapped()->entry.get_priority();
    waiters_.insert(waiters_.end(), std::move(node));
  }
}

}  // namespace larkspur::chunk_transfer
