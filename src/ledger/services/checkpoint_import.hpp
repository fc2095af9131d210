#pragma once

#include "ledger/services/census.hpp"

namespace larkspur::ledger {

// Completes the conversion from release 0.3.0, which stored checkpoints and changes on the
// checkpoint holders, the nodes nearest to address 0. The converted database may lack a change that
// a single checkpoint holder has, so each is read once, and then gets a checkpoint that fences a
// ledger of 0.3.0.
class CheckpointImport {
 public:
  CheckpointImport(const Context& context, const Census& census)
      : context_(context), census_(census), imported_(context.loop) {}

  // Runs until every recorded checkpoint holder has been read.
  Task<> import_checkpoints();
  // Fails with kUnavailable until those that are reachable have been read.
  Task<Result<>> wait_until_imported(Duration timeout);
  // Lets the import continue, as a restore, although the checkpoint holders have the fence of
  // another log.
  void ignore_other_log() { ignores_other_log_ = true; }

 private:
  // Returns whether all are read.
  Task<Result<bool>> run_attempt();
  Task<Result<>> import_nodes(std::vector<RecordPtr> nodes);

  const Context& context_;
  const Census& census_;
  bool is_imported_ = false;
  bool has_other_log_ = false;
  bool ignores_other_log_ = false;
  Condition imported_;
};

}  // namespace larkspur::ledger
