#pragma once

#include "ledger/node_registry.hpp"
#include "wire/admin.pb.h"

namespace larkspur::ledger {

// Asks every node for its disk usage. It runs only on demand, and for at most a tenth of the time.
class Census {
 public:
  Census(const Context& context, NodeRegistry& registry)
      : context_(context), registry_(registry), runs_(context.loop) {}

  // Starts a new count if the last is old, waits briefly for it, and returns the latest result.
  Task<Result<wire::Census>> get_latest_result();

 private:
  Task<> count_nodes();

  const Context& context_;
  NodeRegistry& registry_;
  Result<wire::Census> latest_ =
      make_error(ErrorCode::kUnavailable, "the first count of the nodes is still running");
  TimePoint next_run_time_;
  TaskScope runs_;
};

}  // namespace larkspur::ledger
