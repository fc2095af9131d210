#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>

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

  // Calls `start` on the thread, and awaits its Task there.
  Task<Result<CallResult>> run_on_thread(std::function<Task<Result<CallResult>>()> start);

  // These run on the thread.
  void run_loop();
  Task<> run_call(PendingCallPointer pending, Task<Result<CallResult>> call);
  Task<Result<CallResult>> run_punch(HolePunch punch);
  void publish_connection_state(std::set<PublicKey>* keys, const PublicKey& key, bool is_connected);
  void publish_counters();

  AsioLoop& caller_loop_;
  uint64_t next_call_id_ = 0;

  mutable std::mutex published_mutex_;
  std::set<PublicKey> published_connected_keys_;
  std::set<PublicKey> published_punched_keys_;
  TransportStatistics published_statistics_;
  double published_dial_budget_ = 1;

  // Only the thread uses these, except to post to the loop.
  AsioLoop loop_;
  NetworkParameters parameters_;
  std::unique_ptr<TlsTransport> transport_;
  std::map<uint64_t, Task<>> running_calls_;
  bool is_stopped_ = false;

  std::jthread thread_;
};

}  // namespace larkspur::transport
