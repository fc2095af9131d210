#pragma once

#include <map>
#include <memory>
#include <set>

#include "testing/cluster/cluster.hpp"
#include "testing/simulator/transfer_observer.hpp"

namespace larkspur::simulator {

// Returns the 1 MiB chunk that `content_id` becomes as `variant`.
Payload make_chunk(uint64_t content_id, uint8_t variant = 0);

// One finished call of Client.
template <typename T>
struct Outcome {
  ChunkAddress address;
  IpAddress client_address;
  TimePoint start_time;
  TimePoint end_time;
  Result<T> result;
  std::optional<TimePoint> first_start_time{};  // Of an upload's first call in the same process.
  // The client's other reads of the address that succeeded during this read, or are still running.
  size_t concurrent_read_count = 0;
};

// What happened on one machine since the previous take_events.
struct ClientEvents {
  std::vector<Outcome<SavedChunk>> uploads;
  std::vector<Outcome<Payload>> reads;
};

// A filmmaker's machine behind NAT, which runs a production Client. Call its methods only while the
// world is not running.
class ClientMachine final : public TransferObserver {
 public:
  ClientMachine(sim::Cluster& cluster, const sim::User& machine_user);

  // Keeps the peer cache of the previous process, and repeats the unfinished uploads.
  void start_process();
  void kill_process();
  bool is_running() const { return process_ != nullptr; }

  // Saves the chunk after `delay`, and again after each failure, as a user who reruns `put` does.
  void start_upload(uint64_t content_id, Duration delay = 0s);
  // These two have no effect on a client that is not running.
  void start_read(const ChunkAddress& address, Duration delay = 0s);
  void start_probe(const ChunkAddress& address);

  size_t get_task_count() const { return tasks_.get_task_count(); }
  // Returns when the oldest running call of Client started.
  std::optional<TimePoint> get_oldest_call_time() const;

  ClientEvents take_events() { return std::exchange(events_, {}); }

  sim::Host& host;
  const sim::User user;
  ClientOptions options;  // Read by start_process.

 private:
  struct ReadCounts {
    size_t running_count = 0;
    size_t success_count = 0;
  };

  Task<> run_upload(uint64_t content_id, Duration delay);
  Task<> run_read(ChunkAddress address, Duration delay);
  Task<> run_probe(ChunkAddress address);
  template <typename T>
  Task<Outcome<T>> record_call(ChunkAddress address, Task<Result<T>> call);

  sim::Cluster& cluster_;
  std::string peer_cache_;
  std::set<uint64_t> unfinished_content_ids_;
  std::multiset<TimePoint> call_times_;
  std::map<ChunkAddress, ReadCounts> read_counts_;
  ClientEvents events_;
  std::unique_ptr<sim::ClientProcess> process_;
  TaskScope tasks_;
};

}  // namespace larkspur::simulator
