#pragma once

#include "ledger_log/log_store.hpp"
#include "storage/bounded_offloader.hpp"
#include "storage/pinned_directory.hpp"

namespace larkspur::ledger_log {

inline constexpr std::string_view kLogFileName = "ledger_log.sqlite";

// Returns 0 if `directory` has no log.
uint64_t get_log_file_size(const std::filesystem::path& directory);

// A replica's log, in one SQLite file of `directory`, which the first transaction creates. A
// damaged file is renamed and replaced with an empty one, since the other replicas have the log.
class SqliteLogStore final : public LogStore {
 public:
  SqliteLogStore(EventLoop& loop, storage::PinnedDirectory directory);

  Task<Result<>> run_transaction(LogAccess access, Body body) override;

 private:
  class LogFile;
  std::shared_ptr<LogFile> file_;
  storage::BoundedOffloader offloader_;
};

}  // namespace larkspur::ledger_log
