#include "common/transport/threaded_transport.hpp"

#include <spdlog/spdlog.h>

#include <unordered_map>

#include "common/core/check.hpp"
#include "common/platform/memory.hpp"
#include "common/platform/process.hpp"
#include "common/transport/descriptor_budget.hpp"
#include "common/transport/host_lookup.hpp"
#include "common/transport/rate_limiter.hpp"
#include "common/transport/transport_thread.hpp"

namespace larkspur {
namespace {

using transport::TransportThread;

constexpr size_t kMinThreadCount = 2;
constexpr size_t kMaxThreadCount = 8;
// Peers differ in their connections, so a smaller share of the limits would bind on some threads.
constexpr size_t kMinConnectionCountPerThread = 256;
// The allocator reserves address space for each thread, which `ulimit -v` counts.
constexpr uint64_t kMinMemoryBytesPerThread = 256 * kMiB;
constexpr Duration kNatBackoffDuration = 1h;

size_t compute_thread_count(TransportLimits limits) {
  transport::fit_to_descriptor_limit(limits);
  const size_t count = std::min<size_t>(
      {platform::count_usable_cores() / 2,
       limits.max_outbound_connection_count / kMinConnectionCountPerThread,
       static_cast<size_t>(platform::get_usable_memory_bytes() / kMinMemoryBytesPerThread)});
  return std::clamp(count, kMinThreadCount, kMaxThreadCount);
}

TransportLimits divide_limits(TransportLimits limits, size_t share_count) {
  transport::fit_to_descriptor_limit(limits);
  const auto divide = [&](size_t& limit) { limit = std::max<size_t>(limit / share_count, 1); };
  divide(limits.max_outbound_connection_count);
  divide(limits.preferred_outbound_connection_count);
  divide(limits.max_concurrent_dial_count);
  divide(limits.max_punched_connection_count);
  if (limits.nat_entry_count) divide(*limits.nat_entry_count);
  limits.reserved_nat_entry_count /= share_count;
  return limits;
}

class TransportPool final : public ThreadedTransport {
 public:
  TransportPool(AsioLoop& loop, const TransportOptions& options)
      : loop_(loop),
        resolver_(loop, options.proxy),
        configured_limits_(options.limits),
        nat_entry_count_(options.limits.nat_entry_count) {}

  Result<> start_threads(TransportOptions options) {
    const size_t thread_count = compute_thread_count(options.limits);
    options.limits = divide_limits(options.limits, thread_count);
    options.upload_bucket = std::make_shared<RateBucket>();
    options.download_bucket = std::make_shared<RateBucket>();
    options.on_dials_stalled = [this, thread_count,
                                is_alive = std::weak_ptr(is_alive_)](size_t count) {
      loop_.post([this, is_alive, used_count = count * thread_count] {
        if (!is_alive.expired()) lower_nat_limits(used_count);
      });
    };
    threads_.resize(thread_count);
    for (auto& thread : threads_) {
      ASSIGN_OR_RETURN(thread, TransportThread::start(loop_, options));
    }
    return {};
  }

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    const PublicKey key = destination.key.value_or(PublicKey{});
    TransportThread* thread = destination.is_punched ? find_punched_thread(key) : nullptr;
    return (thread != nullptr ? *thread : assign_thread(key))
        .call(destination, method, std::move(request), options);
  }

  // A punched connection belongs to the thread of its relay.
  Task<Result<>> punch_hole(HolePunch punch) override {
    return assign_thread(punch.relay_key).punch_hole(punch);
  }

  bool is_punched(const PublicKey& key) const override {
    return find_punched_thread(key) != nullptr;
  }

  Task<Result<std::vector<Endpoint>>> resolve_host(HostPort host_port) override {
    return resolver_.resolve_host(std::move(host_port));
  }

  void set_parameters(const NetworkParameters& parameters) override {
    for (const auto& thread : threads_) thread->set_parameters(parameters);
  }

  void set_handler(RequestHandler* /*handler*/) override {}

  bool is_connected(const PublicKey& key) const override {
    const auto entry = thread_indexes_.find(key);
    return entry != thread_indexes_.end() && threads_[entry->second]->is_connected(key);
  }

  double get_dial_budget() const override {
    double budget = 1;
    for (const auto& thread : threads_) budget = std::min(budget, thread->get_dial_budget());
    return budget;
  }

  // A connection that was dialled without a key can be on any thread.
  void disconnect(const PublicKey& key) override {
    for (const auto& thread : threads_) thread->disconnect(key);
  }

  // Only a node's self-check reads the log, and this transport has no listener.
  std::optional<TimePoint> get_last_contact_time(const IpAddress& /*address*/) const override {
    return std::nullopt;
  }

  TransportStatistics get_statistics() const override {
    TransportStatistics sum;
    for (const auto& thread : threads_) {
      const TransportStatistics statistics = thread->get_statistics();
      sum.sent_bytes += statistics.sent_bytes;
      sum.received_bytes += statistics.received_bytes;
      sum.sent_payload_bytes += statistics.sent_payload_bytes;
      sum.received_payload_bytes += statistics.received_payload_bytes;
      sum.dial_count += statistics.dial_count;
      sum.punched_connection_count += statistics.punched_connection_count;
      sum.blocked_handshake_count += statistics.blocked_handshake_count;
      sum.connection_count += statistics.connection_count;
    }
    return sum;
  }

 private:
  void lower_nat_limits(size_t used_count) {
    // Each thread reports the same full table, which stays full for the lifetime of its entries.
    if (!nat_entry_count_ || loop_.get_time() < next_lowering_time_) return;
    const std::optional<size_t> entry_count = lower_nat_entry_count(*nat_entry_count_, used_count);
    if (!entry_count) return;
    spdlog::warn(
        "most new connections stall, so the router's NAT table seems to be full; using "
        "--nat-entries {} for an hour. To prevent this, set --nat-entries",
        *entry_count);
    next_lowering_time_ = loop_.get_time() + kNatEntryLifetime;
    set_limits(TransportLimits::make_for_client(*entry_count));
    nat_timer_.schedule(kNatBackoffDuration, [this] { set_limits(configured_limits_); });
  }

  void set_limits(const TransportLimits& limits) {
    nat_entry_count_ = limits.nat_entry_count;
    for (const auto& thread : threads_) thread->set_limits(divide_limits(limits, threads_.size()));
  }

  // In turns, because a hash of the key can put all nodes of a small network on one thread.
  TransportThread& assign_thread(const PublicKey& key) {
    const size_t next_index = thread_indexes_.size() % threads_.size();
    return *threads_[thread_indexes_.try_emplace(key, next_index).first->second];
  }

  TransportThread* find_punched_thread(const PublicKey& key) const {
    for (const auto& thread : threads_) {
      if (thread->is_punched(key)) return thread.get();
    }
    return nullptr;
  }

  AsioLoop& loop_;
  transport::HostResolver resolver_;
  TransportLimits configured_limits_;
  std::optional<size_t> nat_entry_count_;
  TimePoint next_lowering_time_;
  Timer nat_timer_{loop_};
  std::shared_ptr<const bool> is_alive_ = std::make_shared<const bool>(true);
  std::vector<std::unique_ptr<TransportThread>> threads_;
  // Has an entry for each node that was ever called.
  std::unordered_map<PublicKey, size_t> thread_indexes_;
};

}  // namespace

Result<std::unique_ptr<ThreadedTransport>> create_threaded_transport(AsioLoop& loop,
                                                                     TransportOptions options) {
  check_invariant(!options.listen_endpoint, "a threaded transport does not listen");
  auto pool = std::make_unique<TransportPool>(loop, options);
  RETURN_IF_ERROR(pool->start_threads(std::move(options)));
  return pool;
}

}  // namespace larkspur
