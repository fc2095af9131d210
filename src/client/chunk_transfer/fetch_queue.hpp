#pragma once

#include <map>
#include <tuple>

#include "client/chunk_transfer/transfer_window.hpp"

namespace larkspur::chunk_transfer {

// The pending chunks of all readers. It gives each a deadline, and the link's permits to the chunks
// that their readers need first.
class FetchQueue {
  // The rank, whether the chunk has none, and the sequence number of its Entry.
  using Priority = std::tuple<size_t, bool, uint64_t>;

 public:
  // Makes one chunk pending for its lifetime.
  class Entry {
   public:
    Entry(FetchQueue& queue, const ChunkAddress& address);
    Entry(const Entry&) = delete;
    ~Entry() { --queue_.pending_count_; }

    const ChunkAddress& get_address() const { return address_; }
    bool has_rank() const { return queue_.find_rank(address_).has_value(); }
    // Returns the time until the chunk would delay its reader: that in which the link delivers the
    // chunks of a lower rank, or else all other pending chunks.
    Duration compute_slack() const;
    // Each returns the permit of TransferWindow. Only one call of each may wait at a time.
    Task<Semaphore::Permit> acquire_lead() const { return queue_.leads_.acquire_permit(*this); }
    Task<Semaphore::Permit> acquire_slot() const { return queue_.slots_.acquire_permit(*this); }

   private:
    friend FetchQueue;
    Priority get_priority() const;

    FetchQueue& queue_;
    ChunkAddress address_;
    uint64_t sequence_;
  };

  FetchQueue(EventLoop& loop, TransferWindow& window, const QueueProbe& probe);

  // See Client::add_fetch_rank.
  std::shared_ptr<size_t> add_rank(const ChunkAddress& address, size_t rank);
  size_t get_pending_count() const { return pending_count_; }

 private:
  // Takes permits from a first-in first-out source, and gives each to the first waiter by Priority.
  class Gate {
   public:
    using PermitSource = std::function<Task<Semaphore::Permit>()>;
    // Returns a permit beside those of the source, if the first waiter may have one now.
    using Reserve = std::function<std::optional<Semaphore::Permit>(const Priority&)>;

    Gate(EventLoop& loop, PermitSource source, Reserve reserve)
        : loop_(loop), source_(std::move(source)), reserve_(std::move(reserve)) {}

    Task<Semaphore::Permit> acquire_permit(const Entry& entry);

   private:
    struct Waiter {
      const Entry& entry;
      Priority priority;
      Condition granted;
      std::optional<Semaphore::Permit> permit{};
    };

    Task<> grant_permits();
    void update_priorities();

    EventLoop& loop_;
    PermitSource source_;
    Reserve reserve_;
    std::map<Priority, Waiter*> waiters_;
    TimePoint update_time_;
    std::optional<Task<>> granter_;
  };

  std::optional<size_t> find_rank(const ChunkAddress& address) const;
  // The controller takes many seconds to find that the nodes, and not the link, make each flow
  // slow. A player cannot wait for that, so its next chunks get further flows while the link shows
  // no queue.
  std::optional<Semaphore::Permit> try_acquire_reserve_flow(const Priority& priority);

  EventLoop& loop_;
  TransferWindow& window_;
  const QueueProbe& probe_;
  Semaphore reserve_flows_;
  TimePoint reserve_time_;  // The earliest for the next reserve flow.
  std::multimap<ChunkAddress, size_t> ranks_;
  size_t pending_count_ = 0;
  uint64_t entry_count_ = 0;
  TimePoint entry_time_;  // Of the latest Entry.
  Gate leads_;
  Gate slots_;
};

}  // namespace larkspur::chunk_transfer
