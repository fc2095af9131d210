#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "common/transport/tls_transport.hpp"

namespace larkspur::transport {

// A TlsTransport on a thread and a loop of its own. Its methods implement those of Transport, and
// are called on `caller_loop`.
class TransportThread {
 public:
  static Result<std::unique_ptr<TransportThread>> start(AsioLoop& caller_loop,
                                                        TransportOptions options);
  TransportThread(const TransportThread&) = delete;
  TransportThread& operator=(const TransportThread&) = delete;
  ~TransportThread();

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options);
  Task<Result<>> punch_hole(HolePunch punch);
  bool is_punched(const PublicKey& key) const;
  bool is_connected(const PublicKey& key) const;
  double get_dial_budget() const;
  void disconnect(const PublicKey& key);
  TransportStatistics get_statistics() const;
  void set_parameters(const NetworkParameters& parameters);
  void set_limits(const TransportLimits& limits);

 private:
  struct PendingCall;
  using PendingCallPointer = std::shared_ptr<PendingCall>;

  explicit TransportThread(AsioLoop& caller_loop) : caller_loop_(caller_loop) {}

  Task<Result<CallResult>> run_on_thread(PendingCallPointer pending);

  // These run on the thread.
  void run_loop();
  Task<> run_call(PendingCallPointer pending);
  void deliver_results();
  void publish_connection_state(std::unordered_set<PublicKey>* keys, const PublicKey& key,
                                bool is_connected);
  void publish_counters();

  AsioLoop& caller_loop_;
  uint64_t next_call_id_ = 0;

  mutable std::mutex published_mutex_;
  std::unordered_set<PublicKey> published_connected_keys_;
  std::unordered_set<PublicKey> published_punched_keys_;
  TransportStatistics published_statistics_;
  std::atomic<double> published_dial_budget_ = 1;

  // Only the thread uses these, except to post to the loop.
  AsioLoop loop_;
  NetworkParameters parameters_;
  std::unique_ptr<TlsTransport> transport_;
  std::unordered_map<uint64_t, Task<>> running_calls_;
  std::vector<PendingCallPointer> finished_calls_;
  Timer delivery_timer_{loop_};
  bool is_stopped_ = false;

  std::jthread thread_;
};

}  // namespace larkspur::transport
