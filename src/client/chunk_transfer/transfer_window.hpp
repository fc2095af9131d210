#pragma once

#include "client/chunk_transfer/bottleneck_detector.hpp"
#include "client/chunk_transfer/link_controller.hpp"
#include "client/chunk_transfer/queue_probe.hpp"
#include "client/chunk_transfer/ranked_gate.hpp"
#include "client/chunk_transfer/types.hpp"
#include "common/core/semaphore.hpp"

namespace larkspur::chunk_transfer {

// Returns what an upload's chunks may take of a process of 512 MiB, beside the nodes' records and
// connections.
uint64_t compute_base_memory(int section_depth, uint64_t max_transfer_count);

// The I/O of one direction's LinkController: it samples the link and the stages, and holds a
// semaphore for each window. It sets no size of its own.
class TransferWindow {
 public:
  TransferWindow(const NetworkContext& context, const ClientOptions& options, QueueProbe& probe,
                 Direction direction);

  // See Client::announce_input.
  Semaphore::Permit announce_chunks(std::optional<uint64_t> remaining_chunk_count);
  uint64_t count_announced_chunks() const { return announced_chunks_.get_used_count(); }

  Task<Semaphore::Permit> acquire_memory(uint64_t byte_count);
  // A chunk holds this from its quotes until it has the lead.
  Task<Semaphore::Permit> acquire_quote_turn(RankFunction get_rank) {
    return quote_gate_.acquire_permit(std::move(get_rank));
  }
  // The lead is the chunks that the link will take within seconds. A chunk is paid or looked up
  // under this permit, and releases it once it has a slot. Lower ranks go first.
  Task<Semaphore::Permit> acquire_lead(RankFunction get_rank = {});
  // For a chunk that returns to the lead because its transfer has failed.
  Semaphore::Permit overcommit_lead() { return lead_.overcommit_unit(); }
  Task<Semaphore::Permit> acquire_slot();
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
  bool has_steady_rate() const { return controller_.has_steady_rate(); }
  bool is_link_full() const { return controller_.is_link_full(); }
  bool needs_pacing() const { return controller_.needs_pacing(); }
  // In bytes per second.
  double get_rate() const { return controller_.get_rate() * kMaxChunkSize; }
  // Returns whether no chunk waits, and the link could carry more.
  bool has_spare_capacity() const {
    return get_waiter_count() == 0 && controller_.is_link_underused();
  }
  size_t count_chunks(Duration duration) const { return controller_.count_chunks(duration); }
  // Scales `base_bytes`, which suits a process of 512 MiB, to the link and the machine.
  uint64_t compute_memory_limit(uint64_t base_bytes) const {
    return controller_.compute_memory_limit(base_bytes);
  }
  // Estimates how long a transfer takes at an equal share of the rate. Returns nothing if the link
  // has been silent for seconds.
  std::optional<Duration> estimate_transfer_duration() const;
  // Estimates how long the link needs for one chunk at its peak rate.
  Duration estimate_link_duration() const {
    return from_seconds(1 / std::max(controller_.get_peak_rate(), 0.01));
  }
  Duration estimate_path_rtt() const { return probe_.estimate_path_rtt(); }

  StageTimes& get_stages() { return stages_; }
  // Returns nothing while no chunk is in any stage.
  std::optional<Bottleneck> get_present_bottleneck() const;
  TransferReport make_report() const;

 private:
  size_t get_waiter_count() const { return slots_.get_waiter_count(); }
  uint64_t get_base_memory() const;
  bool is_at_rate_limit() const;
  // Returns whether the link lacks chunks because those that wait for receipts fill the memory.
  bool is_memory_bound() const;
  void request_probes();
  void resize_windows();
  Task<> sample_link();
  Task<> sample_bottleneck();

  EventLoop& loop_;
  Transport& transport_;
  const NetworkParameters& parameters_;
  QueueProbe& probe_;
  ClientOptions options_;
  Direction direction_;
  LinkController controller_;
  Semaphore announced_chunks_{loop_, std::numeric_limits<int64_t>::max()};  // It only counts.
  Semaphore memory_{loop_, 0};
  Semaphore quote_turns_{loop_, 0};
  Semaphore lead_{loop_, 0};
  Semaphore slots_{loop_, 0};
  RankedGate quote_gate_{loop_, quote_turns_};
  RankedGate lead_gate_{loop_, lead_};
  Semaphore extra_flows_;
  Condition slot_acquired_{loop_};
  StageTimes stages_{loop_};
  BottleneckDetector detector_;
  TaskScope samplers_{loop_};
};

}  // namespace larkspur::chunk_transfer
