#pragma once

#include "client/chunk_transfer/bottleneck_detector.hpp"
#include "client/chunk_transfer/concurrency_controller.hpp"
#include "client/chunk_transfer/queue_probe.hpp"
#include "client/chunk_transfer/ranked_gate.hpp"
#include "client/chunk_transfer/types.hpp"
#include "common/core/semaphore.hpp"
#include "common/core/token_bucket.hpp"

namespace larkspur::chunk_transfer {

// Returns the memory for an upload's chunks that keeps the process under 512 MiB, beside the nodes'
// records and connections.
uint64_t compute_gigabit_memory(int section_depth, uint64_t max_transfer_count);

// Admits chunks to one direction of the client's link, as its ConcurrencyController allows. A chunk
// passes three bounds, all of which follow the link's rate: memory, the lead, and a transfer slot.
class TransferWindow {
 public:
  TransferWindow(const NetworkContext& context, const ClientOptions& options, QueueProbe& probe,
                 Direction direction);

  Task<Semaphore::Permit> acquire_memory(uint64_t byte_count);
  // The lead is the chunks that the link will take within seconds. A chunk is paid or looked up
  // under this permit, and releases it once it has a slot. A preferred chunk passes the others,
  // which follow in the order of `get_rank`.
  Task<Semaphore::Permit> acquire_lead(bool is_preferred = false, RankFunction get_rank = {});
  // For a chunk that returns to the lead because its transfer has failed.
  Semaphore::Permit overcommit_lead() { return lead_.overcommit_unit(); }
  // Retries are preferred, so that an outage ends within one retry budget.
  Task<Semaphore::Permit> acquire_slot(bool is_preferred, RankFunction get_rank = {});
  // Returns a permit for a further flow of a running transfer, or null if other chunks need the
  // link.
  std::shared_ptr<const void> try_acquire_extra_flow();
  // The same on a full link, for a transfer that must gain on the others.
  std::shared_ptr<const void> try_acquire_catch_up_flow();
  // Returns after the usual time of a few dials at the earliest, once a fast link lacks chunks
  // because the memory is full.
  Task<> wait_for_memory_stall() const;

  size_t get_limit() const { return slots_.get_capacity(); }
  size_t get_transfer_count() const { return slots_.get_used_count(); }
  bool has_pending_chunk() const {
    return get_transfer_count() + lead_.get_used_count() + memory_.get_used_count() > 0;
  }
  // Returns whether the link lacks chunks because those that wait for receipts fill the memory.
  bool is_memory_bound() const;
  bool has_steady_rate() const { return controller_.has_steady_rate(); }
  bool is_link_full() const { return controller_.is_link_full(); }
  bool needs_pacing() const { return controller_.needs_pacing(); }
  // In bytes per second.
  double get_rate() const { return controller_.get_rate() * kMaxChunkSize; }
  // Returns whether no chunk waits, and the link could carry more.
  bool has_spare_capacity() const {
    return get_waiter_count() == 0 && controller_.is_link_underused();
  }
  // Returns how many chunks the link moves in `duration`.
  size_t count_chunks(Duration duration) const;
  // Returns `base_bytes` up to 1 Gbit/s, and more for a faster link with long round trips.
  uint64_t compute_memory_limit(uint64_t base_bytes) const;
  // Estimates how long a transfer takes at an equal share of the rate. Returns nothing if the link
  // has been silent for seconds.
  std::optional<Duration> estimate_transfer_duration() const;
  // Estimates how long the link needs for one chunk at its peak rate.
  Duration estimate_link_duration() const {
    return from_seconds(1 / std::max(controller_.get_peak_rate(), 0.01));
  }
  Duration estimate_path_rtt() const { return probe_.estimate_path_rtt(); }

  StageTimes& get_stages() { return stages_; }
  // Says whether a producer has announced chunks that it has yet to supply.
  void set_input_predicate(std::function<bool()> has_input) { has_input_ = std::move(has_input); }
  // Returns nothing while no chunk is in any stage.
  std::optional<Bottleneck> get_present_bottleneck() const;
  TransferReport make_report() const;

 private:
  size_t get_waiter_count() const;
  void request_probes();
  Task<> sample_link();
  Task<> sample_bottleneck();

  EventLoop& loop_;
  Transport& transport_;
  const NetworkParameters& parameters_;
  QueueProbe& probe_;
  ClientOptions options_;
  Direction direction_;
  uint64_t max_memory_bytes_;
  size_t max_transfer_count_;
  ConcurrencyController controller_;
  // What a link of 1 Gbit/s could move, with a burst of all chunks in memory, as after a stall.
  TokenBucket gigabit_bucket_;
  bool has_exceeded_gigabit_ = false;
  Semaphore memory_;
  Semaphore lead_;
  Semaphore slots_;
  // Of the chunks that are not preferred, these let one at a time wait for the lead and for a slot.
  RankedGate lead_gate_;
  RankedGate slot_gate_;
  Semaphore extra_flows_;
  Condition slot_acquired_;
  StageTimes stages_{loop_};
  BottleneckDetector detector_;
  std::function<bool()> has_input_;
  TaskScope sampler_;
};

}  // namespace larkspur::chunk_transfer
