#pragma once

#include "common/core/task_scope.hpp"
#include "ledger/log/log_store.hpp"
#include "node/storage/bounded_offloader.hpp"
#include "node/storage/pinned_directory.hpp"

namespace larkspur::ledger_log {

inline constexpr std::string_view kLogFileName = "ledger_log.sqlite";

// Returns 0 if `directory` has no log.
uint64_t get_log_file_size(const std::filesystem::path& directory);

// A replica's log, in one SQLite file of `directory`, which the first transaction creates. A
// damaged file is renamed and replaced with an empty one, since the other replicas have the log.
// The file of a removed replica shrinks to its permanent entries, which lead older backups to the
// new set.
class SqliteLogStore final : public LogStore {
 public:
  SqliteLogStore(EventLoop& loop, storage::PinnedDirectory directory);

  Task<Result<>> run_transaction(LogAccess access, Body body) override;

 private:
  class LogFile;

  // Runs forever.
  Task<> expire_unused_log();

  EventLoop& loop_;
  bool is_used_ = false;  // Since the last check.
  std::shared_ptr<LogFile> file_;
  storage::BoundedOffloader offloader_;
  TaskScope scope_;
};

}  // namespace larkspur::ledger_log
