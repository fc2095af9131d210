#pragma once

#include <array>

#include "client/chunk_transfer/transfer_report.hpp"
#include "common/core/condition.hpp"
#include "common/core/event_loop.hpp"
#include "common/core/task.hpp"

namespace larkspur::chunk_transfer {

// The durations of the stages of all chunks in one direction.
class StageTimes {
 public:
  // Counts one chunk as being in a stage, until it is destroyed or assigned to. The StageTimes must
  // outlive it.
  class Scope {
   public:
    Scope() = default;
    Scope(StageTimes& times, Stage stage);
    Scope(Scope&& other) noexcept { *this = std::move(other); }
    Scope& operator=(Scope&& other) noexcept;
    ~Scope() { finish_stage(); }

   private:
    void finish_stage();

    StageTimes* times_ = nullptr;
    Stage stage_{};
    TimePoint start_time_;
  };

  // The mean number of chunks in each stage, indexed by Stage.
  using Occupancy = std::array<double, kStageCount>;

  explicit StageTimes(EventLoop& loop) : loop_(loop), started_(loop) {}

  Scope start_stage(Stage stage) { return {*this, stage}; }
  // For a stage that a module without access to this class has timed.
  void add_duration(Stage stage, Duration duration);

  size_t count_chunks() const { return chunk_count_; }
  size_t count_chunks(Stage stage) const { return get_entry(stage).chunk_count; }
  // Returns the moving average of the recent durations, or zero.
  Duration get_mean_duration(Stage stage) const { return get_entry(stage).mean_duration; }
  // Omits the stages that no chunk has finished. The error is below 5%.
  std::map<Stage, StagePercentiles> compute_percentiles() const;
  // `interval` is the time since the previous call.
  Occupancy take_occupancy(Duration interval);
  // Returns once a chunk is in any stage.
  Task<> wait_for_chunk();

 private:
  // Bucket 0 has the durations below 0.1 ms, and the last one those above about 3 h.
  static constexpr size_t kBucketCount = 216;

  struct Entry {
    size_t chunk_count = 0;
    Duration mean_duration{};
    double added_seconds = 0;  // By add_duration, since take_occupancy.
    uint64_t sample_count = 0;
    std::array<uint64_t, kBucketCount> buckets{};
  };

  Entry& get_entry(Stage stage) { return entries_.at(static_cast<size_t>(stage)); }
  const Entry& get_entry(Stage stage) const { return entries_.at(static_cast<size_t>(stage)); }
  static void add_sample(Entry& entry, Duration duration);
  static Duration compute_percentile(const Entry& entry, double fraction);

  EventLoop& loop_;
  std::array<Entry, kStageCount> entries_{};
  size_t chunk_count_ = 0;
  Condition started_;
};

}  // namespace larkspur::chunk_transfer
