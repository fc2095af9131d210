#include "node/app/history_recorder.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::node_app {
namespace {

constexpr Duration kSampleInterval = 30s;
constexpr Duration kSaveInterval = 5min;
constexpr Duration kMaxEarningsAge = 1h;

}  // namespace

HistoryRecorder::HistoryRecorder(NetworkContext context, History history, const ChunkStore& chunks,
                                 StateStore& state, EarningsCache& earnings)
    : context_(context),
      history_(std::move(history)),
      chunks_(chunks),
      state_(state),
      earnings_(earnings),
      tasks_(context.loop) {
  previous_totals_ = history_.get_samples().empty()
                         ? HistorySample{to_unix_seconds(context.loop.get_unix_time())}
                         : history_.get_samples().back();
  tasks_.spawn(record_samples());
  tasks_.spawn(save_periodically());
}

Json HistoryRecorder::to_json() const {
  History history = history_;
  history.add_sample(take_sample());
  return history.to_json();
}

Task<Result<>> HistoryRecorder::save_history() {
  return state_.save_value(kHistoryName, format_json(to_json()));
}

HistorySample HistoryRecorder::take_sample() const {
  const TransportStatistics traffic = context_.transport.get_statistics();
  const int64_t unix_time_s = to_unix_seconds(context_.loop.get_unix_time());
  const int64_t uptime_s = (context_.loop.get_time() - start_time_) / 1s;
  return {unix_time_s,
          chunks_.get_usage().stored_bytes,
          previous_totals_.sent_bytes + traffic.sent_bytes,
          previous_totals_.received_bytes + traffic.received_bytes,
          earnings_.get_last_amount().value_or(Amount{previous_totals_.earned_amount}).value,
          previous_totals_.downtime_s + unix_time_s - previous_totals_.unix_time_s - uptime_s};
}

Task<> HistoryRecorder::record_samples() {
  while (true) {
    history_.add_sample(take_sample());
    co_await sleep_for(context_.loop, context_.random.add_jitter(kSampleInterval));
  }
}

// The first request to the ledger follows the start by kMaxEarningsAge, so that a restart of all
// nodes causes none.
Task<> HistoryRecorder::save_periodically() {
  for (Duration uptime = kSaveInterval;; uptime += kSaveInterval) {
    co_await sleep_for(context_.loop, context_.random.add_jitter(kSaveInterval));
    if (uptime >= kMaxEarningsAge) co_await earnings_.get_earnings(kMaxEarningsAge);
    const Result<> saved = co_await save_history();
    if (!saved) spdlog::warn("cannot save the history: {}", saved.error().message);
  }
}

}  // namespace larkspur::node_app
