#include "ledger/services/disk_probe.hpp"

#include "common/core/async.hpp"
#include "common/core/file.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kProbeInterval = 1s;
// A writer whose disk returns within the standbys' takeover timeout wins the next term itself.
constexpr Duration kSyncTimeout = 3s;

Result<std::filesystem::path> find_database_directory(sql::Connection& connection) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT file FROM pragma_database_list WHERE name = 'main'"));
  return get_parent_directory(rows.at(0)[0].get_text());
}

Result<> touch_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::last_write_time(path, std::filesystem::file_time_type::clock::now(), error);
  if (error) return make_file_error(error, "touch", path);
  return sync_directory(path);
}

Task<> end_term_after_timeout(EventLoop& loop, ledger_log::LogWriter& writer) {
  co_await sleep_for(loop, kSyncTimeout);
  writer.end_term(
      fmt::format("the database's disk has finished no sync for {} s", kSyncTimeout / 1s));
}

}  // namespace

Task<> probe_disk(EventLoop& loop, const NetworkConfig& network, sql::TransactionQueue& queue,
                  ledger_log::LogWriter& writer) {
  std::filesystem::path directory;
  while (true) {
    co_await sleep_for(loop, kProbeInterval);
    if (network.ledger_endpoints.size() < 2) continue;
    if (directory.empty()) directory = (co_await queue.read(find_database_directory)).value_or("");
    if (directory.empty() || writer.get_state() != ledger_log::WriterState::kWriting) continue;
    TaskScope timeout(loop);
    timeout.spawn(end_term_after_timeout(loop, writer));
    // A failing disk also fails the commits, and ReplicatedDatabase::probe_database reports those.
    std::ignore = co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                         std::bind_front(touch_directory, directory));
  }
}

}  // namespace larkspur::ledger
