#include "node/replication/payload_pool.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <list>
#include <map>
#include <numeric>

#include "common/core/condition.hpp"
#include "common/core/scope_exit.hpp"
#include "common/protocol/types.hpp"
#include "node/replication/decaying_sum.hpp"

namespace larkspur::replication {
namespace {

struct ClassLimits {
  uint64_t guaranteed_bytes;
  // The limit of an idle class. It grows to the bytes that were released within `window`.
  uint64_t initial_bytes;
  Duration window;
  // A stopped client keeps its permits until the transport's minimum rate ends its transfers.
  // While one client is alone in such a class, a second one is therefore always admitted.
  bool serves_clients = false;
  // Up to this, the limit is at least half of the bytes that have recently passed within `window`.
  // Slow transfers are then due to their peers, which must not leave the node's link idle.
  uint64_t fast_link_bytes = 0;
  // The other classes may borrow the unused guarantee, except for this much.
  uint64_t reserved_bytes = std::min<uint64_t>(guaranteed_bytes, kMaxChunkSize);
};

// In the order of PayloadClass. The senders of replicas limit their own rate.
constexpr std::array<ClassLimits, 11> kClassLimits{{
    {2 * kMiB, PayloadPool::kCapacity, 8s, true},
    {10 * kMiB, PayloadPool::kCapacity, 8s},
    // A fast node has many bands, and fetches their chunks from slow and busy sources.
    {17 * kMiB, 7 * kMiB, 6s, false, 0, 3 * kMiB},
    {2 * kMiB, 4 * kMiB, 4s, true},
    {2 * kMiB, 2 * kMiB, 2s, false, 5 * kMiB},
    {1 * kMiB, 1 * kMiB, 1s, false, 2 * kMiB},
    {0, 3 * kMiB, 2s, true},
    {1 * kMiB, 2 * kMiB, 100ms},
    {0, 2 * kMiB, 2s},
    {2 * kMiB, PayloadPool::kCapacity, 8s},
    {0, 8 * kMiB, 8s, true},
}};

static_assert(std::transform_reduce(kClassLimits.begin(), kClassLimits.end(), uint64_t{0},
                                    std::plus(), std::mem_fn(&ClassLimits::guaranteed_bytes)) <
              PayloadPool::kCapacity);

// Only classes within their guarantee may use this much, so they take back what others borrowed.
constexpr uint64_t kGrowthReserveBytes = kMaxChunkSize;
// Of kCoordinatorWrite and kForward together. Each copy also occupies its connections' buffers.
constexpr uint64_t kMaxUploadBytes = 20 * kMiB;
constexpr size_t kArrivalIndex = std::to_underlying(PayloadClass::kCoordinatorWrite);
constexpr size_t kForwardIndex = std::to_underlying(PayloadClass::kForward);

// Covers the request's own state, and bounds the number of permits for tiny payloads.
constexpr uint64_t kMinChargedBytes = 32 * kKiB;
// Per class, because anyone can fill the queue of client reads.
constexpr size_t kMaxWaiterCount = 256;
constexpr size_t kMaxWaiterCountPerPeer = kMaxWaiterCount / 4;
constexpr size_t kMaxWaiterCountPerSubnet = kMaxWaiterCount / 4;
constexpr Duration kRetryDelay = 500ms;
// A payload that has not arrived after this time is slow.
constexpr Duration kSlowPayloadDuration = 10s;

struct Demand {
  Demand(PayloadClass payload_class, const PublicKey& peer_key, uint64_t size)
      : class_index(std::to_underlying(payload_class)),
        peer(peer_key),
        byte_count(std::max(size, kMinChargedBytes)) {}

  size_t class_index;
  PublicKey peer;
  uint64_t byte_count;
  std::optional<IpAddress> subnet;
};

struct Waiter {
  Demand demand;
  size_t rank;
  Condition granted;
  PayloadPool::PermitPtr permit;
};

template <typename Key>
uint64_t get_bytes(const std::map<Key, uint64_t>& byte_counts, const Key& key) {
  const auto entry = byte_counts.find(key);
  return entry == byte_counts.end() ? 0 : entry->second;
}

template <typename Key>
void subtract_bytes(std::map<Key, uint64_t>& byte_counts, const Key& key, uint64_t byte_count) {
  byte_counts[key] -= byte_count;
  if (byte_counts[key] == 0) byte_counts.erase(key);
}

}  // namespace

class PayloadPool::Permit {
 public:
  Permit(std::weak_ptr<State> state, const Demand& granted_demand, TimePoint time)
      : demand(granted_demand), grant_time(time), state_(std::move(state)) {}
  Permit(const Permit&) = delete;
  Permit& operator=(const Permit&) = delete;
  ~Permit();

  Demand demand;
  TimePoint grant_time;

 private:
  std::weak_ptr<State> state_;
};

class PayloadPool::State : public std::enable_shared_from_this<State> {
 public:
  State(EventLoop& loop, std::function<uint64_t()> get_budget)
      : loop_(loop), get_budget_(std::move(get_budget)) {
    for (const ClassLimits& limits : kClassLimits) classes_.push_back({DecayingSum(limits.window)});
  }

  PermitPtr try_acquire(const Demand& demand) {
    return !has_waiter(demand.class_index) && has_room(demand) ? grant_permit(demand) : nullptr;
  }

  bool has_waiter(size_t class_index) const {
    return std::ranges::any_of(
        waiters_, [&](Waiter* waiter) { return waiter->demand.class_index == class_index; });
  }

  Task<Result<PermitPtr>> acquire(Demand demand, size_t rank) {
    PermitPtr permit = try_acquire(demand);
    if (!permit) permit = co_await wait_for_permit(demand, rank);
    if (permit) co_return permit;
    co_return make_busy_error("the payload pool is full", kRetryDelay);
  }

  // Returns null if the demand is refused.
  Task<PermitPtr> wait_for_permit(Demand demand, size_t rank) {
    const auto own_waiter_count = static_cast<size_t>(std::ranges::count_if(
        waiters_, [&](Waiter* waiter) { return waiter->demand.peer == demand.peer; }));
    const auto class_waiter_count =
        static_cast<size_t>(std::ranges::count_if(waiters_, [&](Waiter* waiter) {
          return waiter->demand.class_index == demand.class_index;
        }));
    const auto subnet_waiter_count =
        static_cast<size_t>(std::ranges::count_if(waiters_, [&](Waiter* waiter) {
          return demand.subnet && waiter->demand.subnet == demand.subnet;
        }));
    if (class_waiter_count >= kMaxWaiterCount || subnet_waiter_count >= kMaxWaiterCountPerSubnet ||
        own_waiter_count >= kMaxWaiterCountPerPeer) {
      co_return nullptr;
    }
    Waiter waiter{demand, rank, Condition(loop_), nullptr};
    waiters_.push_back(&waiter);
    const ScopeExit dequeue([&] {
      if (waiters_.remove(&waiter) > 0) serve_waiters();
    });
    serve_waiters();
    if (!waiter.permit) co_await waiter.granted.wait_for(kMaxWait);
    co_return waiter.permit;
  }

  Task<> wait_for_preemption(Demand demand) {
    co_await sleep_for(loop_, kSlowPayloadDuration);
    ClassUsage& usage = classes_[demand.class_index];
    const auto entry =
        usage.slow_byte_counts.insert(usage.slow_byte_counts.end(), demand.byte_count);
    const ScopeExit remove([&] { usage.slow_byte_counts.erase(entry); });
    // The oldest payloads stay, so that slow senders cannot keep each other from finishing.
    const auto sum_older_bytes = [&] {
      return std::accumulate(usage.slow_byte_counts.begin(), entry, uint64_t{0});
    };
    const auto is_competitor = [&](Waiter* waiter) {
      return waiter->demand.class_index == demand.class_index && waiter->demand.peer != demand.peer;
    };
    while (sum_older_bytes() + demand.byte_count <=
               std::max(demand.byte_count, usage.used_bytes / 2) ||
           std::ranges::none_of(waiters_, is_competitor)) {
      co_await sleep_for(loop_, kRetryDelay);
    }
  }

  void release_permit(Permit& permit) {
    const size_t class_index = permit.demand.class_index;
    const TimePoint now = loop_.get_time();
    if (permit.demand.byte_count == kMaxChunkSize &&
        now - permit.grant_time < kClassLimits[class_index].window) {
      classes_[class_index].fast_bytes.add_value(now, kMaxChunkSize);
    }
    // A transfer that ends by its timeout is no evidence of throughput.
    if (now - permit.grant_time < 2 * kClassLimits[class_index].window) {
      classes_[class_index].released_bytes.add_value(now,
                                                     static_cast<double>(permit.demand.byte_count));
    }
    return_bytes(permit, permit.demand.byte_count);
  }

  void return_bytes(Permit& permit, uint64_t byte_count) {
    ClassUsage& usage = classes_[permit.demand.class_index];
    permit.demand.byte_count -= byte_count;
    usage.used_bytes -= byte_count;
    subtract_bytes(usage.peer_bytes, permit.demand.peer, byte_count);
    subtract_bytes(usage.subnet_bytes, permit.demand.subnet, byte_count);
    serve_waiters();
  }

  void finish_arrival(Permit& permit) {
    Demand demand = permit.demand;
    demand.class_index = kForwardIndex;
    add_bytes(demand);
    return_bytes(permit, demand.byte_count);
    permit.demand = demand;
  }

  void set_upload_limit(uint64_t byte_count) {
    if (std::exchange(upload_limit_, byte_count) < byte_count) serve_waiters();
  }

  uint64_t count_free_bytes(size_t class_index) const {
    const uint64_t limit = compute_throughput_limit(class_index);
    return std::min(limit - std::min(limit, classes_[class_index].used_bytes),
                    count_free_memory(class_index));
  }

  uint64_t count_free_memory(size_t class_index) const {
    uint64_t limit = compute_memory_limit(class_index) + classes_[class_index].extra_bytes;
    if (class_index == kArrivalIndex || class_index == kForwardIndex) {
      const uint64_t other_bytes = classes_[kArrivalIndex + kForwardIndex - class_index].used_bytes;
      // Stalled arrivals must not stop the forwards.
      limit = std::min(limit, std::max(kMaxUploadBytes - std::min(kMaxUploadBytes, other_bytes),
                                       kClassLimits[class_index].reserved_bytes));
    }
    return limit - std::min(limit, classes_[class_index].used_bytes);
  }

  void raise_guarantee(PayloadClass payload_class, uint64_t byte_count) {
    const size_t index = std::to_underlying(payload_class);
    classes_[index].extra_bytes =
        byte_count - std::min(byte_count, kClassLimits[index].guaranteed_bytes);
  }

  uint64_t get_used_bytes() const {
    uint64_t byte_count = 0;
    for (const ClassUsage& usage : classes_) byte_count += usage.used_bytes;
    return byte_count;
  }

 private:
  struct ClassUsage {
    DecayingSum released_bytes;
    uint64_t used_bytes = 0;
    uint64_t extra_bytes = 0;  // Beyond kCapacity, and for this class alone.
    DecayingSum fast_bytes{2min};
    std::map<PublicKey, uint64_t> peer_bytes{};
    std::map<std::optional<IpAddress>, uint64_t> subnet_bytes{};
    std::list<uint64_t> slow_byte_counts{};  // Of the payloads that arrive slowly, oldest first.
  };

  bool has_room(const Demand& demand) const {
    return demand.byte_count <= count_free_bytes(demand.class_index) || is_second_client(demand);
  }

  // See ClassLimits::serves_clients.
  bool is_second_client(const Demand& demand) const {
    const ClassUsage& usage = classes_[demand.class_index];
    // Arrived chunks leave their class, so the exception would repeat without bound.
    if (demand.class_index == kArrivalIndex &&
        (demand.byte_count > upload_limit_ ||
         classes_[kForwardIndex].used_bytes >= kClassLimits[kForwardIndex].guaranteed_bytes)) {
      return false;
    }
    return kClassLimits[demand.class_index].serves_clients && usage.peer_bytes.size() == 1 &&
           !usage.peer_bytes.contains(demand.peer);
  }

  uint64_t compute_throughput_limit(size_t class_index) const {
    if (class_index == kArrivalIndex) return upload_limit_;
    const ClassUsage& usage = classes_[class_index];
    const ClassLimits& limits = kClassLimits[class_index];
    const TimePoint now = loop_.get_time();
    const auto recent_bytes = static_cast<uint64_t>(usage.released_bytes.get_value(now));
    const auto fast_bytes = static_cast<uint64_t>(usage.fast_bytes.get_value(now));
    return std::max(
        {recent_bytes, limits.initial_bytes, std::min(fast_bytes / 2, limits.fast_link_bytes)});
  }

  uint64_t compute_memory_limit(size_t class_index) const {
    uint64_t reserved_bytes = 0;  // Used by the other classes, or kept free for them.
    for (size_t index = 0; index < classes_.size(); ++index) {
      if (index == class_index) continue;
      const ClassUsage& usage = classes_[index];
      reserved_bytes += std::max(usage.used_bytes - std::min(usage.used_bytes, usage.extra_bytes),
                                 kClassLimits[index].reserved_bytes);
    }
    const uint64_t capacity =
        get_budget_ ? std::clamp(get_budget_(), kMinCapacity, kCapacity) : kCapacity;
    const uint64_t available_bytes = capacity - std::min(capacity, reserved_bytes);
    return std::max(std::min(kClassLimits[class_index].guaranteed_bytes,
                             std::max(available_bytes, kClassLimits[class_index].reserved_bytes)),
                    available_bytes - std::min(available_bytes, kGrowthReserveBytes));
  }

  void add_bytes(const Demand& demand) {
    ClassUsage& usage = classes_[demand.class_index];
    usage.used_bytes += demand.byte_count;
    usage.peer_bytes[demand.peer] += demand.byte_count;
    usage.subnet_bytes[demand.subnet] += demand.byte_count;
  }

  PermitPtr grant_permit(const Demand& demand) {
    add_bytes(demand);
    return std::make_shared<Permit>(weak_from_this(), demand, loop_.get_time());
  }

  // Returns null if the class has no waiter. Among equals the oldest one is selected.
  Waiter* select_waiter(size_t class_index) const {
    const ClassUsage& usage = classes_[class_index];
    Waiter* selected = nullptr;
    std::tuple<uint64_t, bool, size_t, uint64_t> least_key;
    for (Waiter* waiter : waiters_) {
      if (waiter->demand.class_index != class_index) continue;
      const uint64_t held_bytes = get_bytes(usage.peer_bytes, waiter->demand.peer);
      const std::tuple key{get_bytes(usage.subnet_bytes, waiter->demand.subnet),
                           4 * held_bytes > usage.used_bytes, waiter->rank, held_bytes};
      if (selected == nullptr || key < least_key) {
        selected = waiter;
        least_key = key;
      }
    }
    return selected;
  }

  void serve_waiters() {
    // The classes take turns at the common bytes.
    for (size_t refusal_count = 0; !waiters_.empty() && refusal_count < classes_.size();) {
      next_class_index_ = (next_class_index_ + 1) % classes_.size();
      Waiter* waiter = select_waiter(next_class_index_);
      if (waiter == nullptr || !has_room(waiter->demand)) {
        ++refusal_count;
        continue;
      }
      refusal_count = 0;
      waiters_.remove(waiter);
      waiter->permit = grant_permit(waiter->demand);
      waiter->granted.notify_all();
    }
  }

  EventLoop& loop_;
  std::function<uint64_t()> get_budget_;
  std::vector<ClassUsage> classes_;
  std::list<Waiter*> waiters_;
  size_t next_class_index_ = 0;
  uint64_t upload_limit_ = kCapacity;
};

PayloadPool::Permit::~Permit() {
  if (const auto state = state_.lock()) state->release_permit(*this);
}

PayloadPool::PayloadPool(EventLoop& loop, std::function<uint64_t()> get_budget)
    : state_(std::make_shared<State>(loop, std::move(get_budget))) {}

PayloadPool::PermitPtr PayloadPool::try_acquire(PayloadClass payload_class, const PublicKey& peer,
                                                uint64_t byte_count) {
  return state_->try_acquire({payload_class, peer, byte_count});
}

Task<Result<PayloadPool::PermitPtr>> PayloadPool::acquire(PayloadClass payload_class,
                                                          PublicKey peer, uint64_t byte_count,
                                                          size_t rank) {
  return state_->acquire({payload_class, peer, byte_count}, rank);
}

Task<Result<PayloadPool::PermitPtr>> PayloadPool::acquire_for_subnet(PayloadClass payload_class,
                                                                     PublicKey peer,
                                                                     IpAddress subnet,
                                                                     uint64_t byte_count,
                                                                     size_t rank) {
  Demand demand(payload_class, peer, byte_count);
  demand.subnet = subnet;
  return state_->acquire(demand, rank);
}

Task<> PayloadPool::wait_for_preemption(const Permit& permit) {
  return state_->wait_for_preemption(permit.demand);
}

void PayloadPool::shrink_permit(Permit& permit, uint64_t byte_count) {
  const uint64_t kept_bytes = std::clamp(byte_count, kMinChargedBytes, permit.demand.byte_count);
  state_->return_bytes(permit, permit.demand.byte_count - kept_bytes);
}

void PayloadPool::finish_arrival(Permit& permit) { state_->finish_arrival(permit); }

void PayloadPool::set_upload_limit(uint64_t byte_count) { state_->set_upload_limit(byte_count); }

void PayloadPool::set_band_count(size_t band_count) {
  state_->raise_guarantee(PayloadClass::kRepairWrite, band_count * kRepairBytesPerBand);
}

bool PayloadPool::has_waiter(PayloadClass payload_class) const {
  return state_->has_waiter(std::to_underlying(payload_class));
}

uint64_t PayloadPool::count_free_bytes(PayloadClass payload_class) const {
  return has_waiter(payload_class) ? 0
                                   : state_->count_free_bytes(std::to_underlying(payload_class));
}

uint64_t PayloadPool::count_free_memory(PayloadClass payload_class) const {
  return state_->count_free_memory(std::to_underlying(payload_class));
}

uint64_t PayloadPool::get_used_bytes() const { return state_->get_used_bytes(); }

}  // namespace larkspur::replication
