#pragma once

#include <functional>
#include <memory>

#include "common/core/endpoint.hpp"
#include "common/core/event_loop.hpp"
#include "common/core/result.hpp"
#include "common/core/signature.hpp"
#include "common/core/task.hpp"

namespace larkspur::replication {

enum class PayloadClass : uint8_t {
  kCoordinatorWrite,  // Arriving from a client at its coordinator.
  kReplicaWrite,      // Forwarded by a coordinator.
  kRepairWrite,       // Fetched, or pushed by another holder.
  kClientRead,
  kUrgentRead,
  kBackgroundRead,
  kTransit,      // Carried between a client and another node.
  kPossession,   // Hashed for a proof of possession, so held for no peer's link.
  kBlockRead,    // One block of a client read, while kClientRead is full.
  kForward,      // A new chunk whose copies this node sends.
  kClientWrite,  // Any other write whose pace a client sets, or a node that is no peer.
};

// Bounds the memory of all chunk payloads of a node. Each class has a guaranteed share, and the
// rest is common. A class also admits no more than it has recently completed in a few seconds, so
// that a slow link answers kBusy instead of queueing a minute of transfers. Each class
// that serves clients can exceed these limits by one request, so that one client cannot
// shut all others out.
class PayloadPool {
  class State;

 public:
  static constexpr uint64_t kCapacity = 39 * kMiB;
  static constexpr uint64_t kMinCapacity = 22 * kMiB;
  // A node inherits chunks in proportion to its bands, and one fetch carries a few Mbit/s.
  static constexpr uint64_t kRepairBytesPerBand = 768 * kKiB;
  static constexpr Duration kMaxWait = 2s;

  // Returns its bytes when destroyed, on the loop's thread. It may outlive the pool.
  class Permit;
  using PermitPtr = std::shared_ptr<Permit>;

  // `get_budget` lowers the capacity to its result, but not below kMinCapacity. It may be empty.
  explicit PayloadPool(EventLoop& loop, std::function<uint64_t()> get_budget = {});

  // Returns null if the request would have to wait.
  PermitPtr try_acquire(PayloadClass payload_class, const PublicKey& peer, uint64_t byte_count);
  // Fails with kBusy after kMaxWait, or at once if too many requests wait. Within a class, peers
  // that hold less than a quarter of it go first, and among those the lowest `rank`.
  Task<Result<PermitPtr>> acquire(PayloadClass payload_class, PublicKey peer, uint64_t byte_count,
                                  size_t rank = 0);
  // The same for a sender that can have any number of keys: the `subnet` that holds the least of
  // the class goes first.
  Task<Result<PermitPtr>> acquire_for_subnet(PayloadClass payload_class, PublicKey peer,
                                             IpAddress subnet, uint64_t byte_count, size_t rank);
  // Runs while the payload of `permit` arrives. Returns once it must be cancelled, because another
  // peer waits while several slow payloads hold over half of what the class uses.
  Task<> wait_for_preemption(const Permit& permit);
  // Lowers a permit that was acquired before the payload's size was known.
  void shrink_permit(Permit& permit, uint64_t byte_count);
  // Moves a permit of kCoordinatorWrite to kForward.
  void finish_arrival(Permit& permit);
  // Sets the limit of kCoordinatorWrite, which does not follow its throughput.
  void set_upload_limit(uint64_t byte_count);

  // Raises the guaranteed share of kRepairWrite, beyond kCapacity, to kRepairBytesPerBand per band.
  void set_band_count(size_t band_count);

  bool has_waiter(PayloadClass payload_class) const;
  // Returns how much the class would admit now without a wait.
  uint64_t count_free_bytes(PayloadClass payload_class) const;
  // The same if only memory limited the class.
  uint64_t count_free_memory(PayloadClass payload_class) const;
  uint64_t get_used_bytes() const;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace larkspur::replication
