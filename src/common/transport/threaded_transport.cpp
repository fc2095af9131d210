#include "common/transport/threaded_transport.hpp"

#include <unordered_map>

#include "common/core/check.hpp"
#include "common/transport/descriptor_budget.hpp"
#include "common/transport/host_lookup.hpp"
#include "common/transport/transport_thread.hpp"

namespace larkspur {
namespace {

using transport::TransportThread;

constexpr size_t kThreadCount = 2;

class TransportPool final : public ThreadedTransport {
 public:
  TransportPool(AsioLoop& loop, std::shared_ptr<Proxy> proxy,
                std::vector<std::unique_ptr<TransportThread>> threads)
      : resolver_(loop, std::move(proxy)), threads_(std::move(threads)) {}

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

  transport::HostResolver resolver_;
  std::vector<std::unique_ptr<TransportThread>> threads_;
  // Has an entry for each node that was ever called.
  std::unordered_map<PublicKey, size_t> thread_indexes_;
};

void divide_limits(TransportLimits& limits, size_t share_count) {
  const auto divide = [&](size_t& limit) { limit = std::max<size_t>(limit / share_count, 1); };
  divide(limits.max_outbound_connection_count);
  divide(limits.max_concurrent_dial_count);
  divide(limits.max_punched_connection_count);
  if (limits.max_dial_count_per_window) divide(*limits.max_dial_count_per_window);
}

}  // namespace

Result<std::unique_ptr<ThreadedTransport>> create_threaded_transport(AsioLoop& loop,
                                                                     TransportOptions options) {
  check_invariant(!options.listen_endpoint, "a threaded transport does not listen");
  // A divided rate limit would not be reached while one of the threads is idle.
  const bool is_rate_limited =
      options.upload_rate_limit || options.download_rate_limit || options.rate_schedule;
  std::vector<std::unique_ptr<TransportThread>> threads(is_rate_limited ? 1 : kThreadCount);
  transport::fit_to_descriptor_limit(options.limits);
  divide_limits(options.limits, threads.size());
  for (auto& thread : threads) {
    ASSIGN_OR_RETURN(thread, TransportThread::start(loop, options));
  }
  return std::make_unique<TransportPool>(loop, options.proxy, std::move(threads));
}

}  // namespace larkspur
