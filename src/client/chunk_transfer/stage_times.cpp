#include "client/chunk_transfer/stage_times.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace larkspur::chunk_transfer {
namespace {

constexpr double kMinBucketSeconds = 1e-4;
constexpr double kBucketCountPerOctave = 8;
constexpr int64_t kMeanSampleCount = 64;

}  // namespace

StageTimes::Scope::Scope(StageTimes& times, Stage stage)
    : times_(&times), stage_(stage), start_time_(times.loop_.get_time()) {
  ++times.get_entry(stage).chunk_count;
  if (times.chunk_count_++ == 0) times.started_.notify_all();
}

StageTimes::Scope& StageTimes::Scope::operator=(Scope&& other) noexcept {
  finish_stage();
  times_ = std::exchange(other.times_, nullptr);
  stage_ = other.stage_;
  start_time_ = other.start_time_;
  return *this;
}

void StageTimes::Scope::finish_stage() {
  StageTimes* const times = std::exchange(times_, nullptr);
  if (times == nullptr) return;
  Entry& entry = times->get_entry(stage_);
  --entry.chunk_count;
  --times->chunk_count_;
  add_sample(entry, times->loop_.get_time() - start_time_);
}

void StageTimes::add_duration(Stage stage, Duration duration) {
  get_entry(stage).added_seconds += to_seconds(duration);
  add_sample(get_entry(stage), duration);
}

void StageTimes::add_sample(Entry& entry, Duration duration) {
  ++entry.sample_count;
  entry.mean_duration += (duration - entry.mean_duration) /
                         std::min(static_cast<int64_t>(entry.sample_count), kMeanSampleCount);
  const double octave_count = std::log2(std::max(to_seconds(duration) / kMinBucketSeconds, 1.0));
  const auto index = static_cast<size_t>(std::lround(octave_count * kBucketCountPerOctave));
  ++entry.buckets.at(std::min(index, kBucketCount - 1));
}

Duration StageTimes::compute_percentile(const Entry& entry, double fraction) {
  const double rank = fraction * static_cast<double>(entry.sample_count);
  size_t index = 0;
  for (uint64_t count = entry.buckets[0]; static_cast<double>(count) < rank;)
    count += entry.buckets.at(++index);
  if (index == 0) return 0s;
  return from_seconds(kMinBucketSeconds *
                      std::exp2(static_cast<double>(index) / kBucketCountPerOctave));
}

std::map<Stage, StagePercentiles> StageTimes::compute_percentiles() const {
  std::map<Stage, StagePercentiles> percentiles;
  for (size_t index = 0; index < kStageCount; ++index) {
    if (const Entry& entry = entries_.at(index); entry.sample_count > 0) {
      percentiles[static_cast<Stage>(index)] = {compute_percentile(entry, 0.5),
                                                compute_percentile(entry, 0.99)};
    }
  }
  return percentiles;
}

StageTimes::Occupancy StageTimes::take_occupancy(Duration interval) {
  Occupancy occupancy{};
  for (size_t index = 0; index < kStageCount; ++index) {
    Entry& entry = entries_.at(index);
    occupancy.at(index) = static_cast<double>(entry.chunk_count) +
                          std::exchange(entry.added_seconds, 0) / to_seconds(interval);
  }
  return occupancy;
}

Task<> StageTimes::wait_for_chunk() {
  while (chunk_count_ == 0) co_await started_.wait();
}

}  // namespace larkspur::chunk_transfer
