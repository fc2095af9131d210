#pragma once

#include "common/protocol/chunk_store.hpp"
#include "common/protocol/state_store.hpp"
#include "common/rpc/network_context.hpp"
#include "node/app/earnings_cache.hpp"
#include "node/app/history.hpp"

namespace larkspur::node_app {

// Samples and saves the History, and continues its totals across restarts.
class HistoryRecorder {
 public:
  // The references outlive this object. `history` is the saved one.
  HistoryRecorder(NetworkContext context, History history, const ChunkStore& chunks,
                  StateStore& state, EarningsCache& earnings);

  // Both include a sample of the present.
  Json to_json() const;
  Task<Result<>> save_history();

 private:
  HistorySample take_sample() const;
  Task<> record_samples();
  Task<> save_periodically();

  NetworkContext context_;
  History history_;
  HistorySample previous_totals_;  // The last sample of the previous process.
  const ChunkStore& chunks_;
  StateStore& state_;
  EarningsCache& earnings_;
  TimePoint start_time_ = context_.loop.get_time();
  TaskScope tasks_;
};

}  // namespace larkspur::node_app
