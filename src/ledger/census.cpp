#include "ledger/census.hpp"

#include "core/async.hpp"
#include "ledger/node_crawl.hpp"
#include "rpc/inspection_rpc.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kConcurrency = 64;
constexpr Duration kMaxWaitDuration = 8s;
constexpr int kIdleTimeFactor = 9;
// Nodes report their own usage. This bound keeps one false report from overflowing the sums.
constexpr uint64_t kMaxNodeBytes = 256 * kKiB * kGiB;

Task<Result<>> add_usage(Transport& transport, RecordPtr record, wire::Census& census) {
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await call_rpc(transport, get_destination(*record),
                                        wire::GetUsageRequest(), {.timeout = 5s}));
  const auto clamp = [](uint64_t bytes) {
    return static_cast<int64_t>(std::min(bytes, kMaxNodeBytes));
  };
  census.set_reachable_node_count(census.reachable_node_count() + 1);
  census.set_capacity_bytes(census.capacity_bytes() + clamp(reply.body.capacity_bytes()));
  census.set_stored_bytes(census.stored_bytes() + clamp(reply.body.stored_bytes()));
  co_return {};
}

Task<Result<>> wait_for_tasks(TaskScope& scope) {
  co_await scope.wait_for_all();
  co_return {};
}

}  // namespace

Task<Result<wire::Census>> Census::get_latest_result() {
  if (runs_.get_task_count() == 0 && context_.loop.get_time() >= next_run_time_) {
    runs_.spawn(count_nodes());
  }
  std::ignore = co_await run_with_timeout(context_.loop, kMaxWaitDuration, wait_for_tasks(runs_));
  co_return latest_;
}

Task<> Census::count_nodes() {
  const TimePoint start_time = context_.loop.get_time();
  wire::Census census;
  const auto counts = co_await crawl_nodes(
      context_, registry_, kConcurrency,
      [&](RecordPtr record) { return add_usage(context_.transport, std::move(record), census); });
  if (!counts) {
    latest_ = std::unexpected(counts.error());
    co_return;
  }
  census.set_unix_time_s(context_.get_unix_seconds());
  latest_ = census;
  const TimePoint now = context_.loop.get_time();
  next_run_time_ = now + kIdleTimeFactor * (now - start_time);
}

}  // namespace larkspur::ledger
