#include "apps/client/state_database.hpp"

namespace larkspur::client_app {
namespace {

// Under load, more mutations then share a sync.
constexpr Duration kBusyCommitDelay = 20ms;

constexpr std::string_view kVersion1 = R"(
  CREATE TABLE account_entries (
    collection INTEGER NOT NULL, key BLOB NOT NULL, value BLOB NOT NULL,
    PRIMARY KEY (collection, key)) WITHOUT ROWID;
  CREATE TABLE unfinished_uploads (
    id INTEGER PRIMARY KEY AUTOINCREMENT, source BLOB NOT NULL, name BLOB NOT NULL,
    unix_time_s INTEGER NOT NULL, size INTEGER NOT NULL, paid_amount INTEGER NOT NULL DEFAULT 0,
    successor_id INTEGER, UNIQUE (source, size));
  CREATE TABLE prepaid_chunks (
    address BLOB PRIMARY KEY, upload_id INTEGER NOT NULL, price INTEGER NOT NULL) WITHOUT ROWID;
  CREATE TABLE saved_chunks (
    address BLOB NOT NULL UNIQUE, upload_id INTEGER NOT NULL, size INTEGER NOT NULL,
    price INTEGER NOT NULL, proof BLOB NOT NULL, quotes BLOB NOT NULL, receipts BLOB NOT NULL);
  CREATE INDEX saved_chunks_by_upload ON saved_chunks (upload_id);
)";

}  // namespace

Result<std::unique_ptr<StateDatabase>> StateDatabase::open(EventLoop& loop,
                                                           const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(auto database, sqlite::Database::open(path, {.busy_timeout = 60s}));
  RETURN_IF_ERROR(database.apply_migrations({kVersion1}));
  return std::make_unique<StateDatabase>(loop, std::move(database));
}

StateDatabase::StateDatabase(EventLoop& loop, sqlite::Database database)
    : loop_(loop),
      connection_(std::make_shared<Connection>(std::move(database))),
      batch_result_(loop),
      committer_(loop) {}

SharedResult<void> StateDatabase::submit_mutation(Mutation mutation) {
  batch_.push_back(std::move(mutation));
  if (!std::exchange(is_committing_, true)) committer_.spawn(commit_batches());
  return batch_result_;
}

Task<> StateDatabase::commit_batches() {
  while (!batch_.empty()) {
    const auto result = std::exchange(batch_result_, SharedResult<void>(loop_));
    auto commit = [batch = std::exchange(batch_, {})](sqlite::Database& database) mutable {
      return database.run_transaction([&]() -> Result<> {
        for (Mutation& mutation : batch) RETURN_IF_ERROR(mutation(database));
        return {};
      });
    };
    result.set_result(co_await run_query(std::move(commit)));
    if (!batch_.empty()) co_await sleep_for(loop_, kBusyCommitDelay);
  }
  is_committing_ = false;
}

}  // namespace larkspur::client_app
