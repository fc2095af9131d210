#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "common/core/async.hpp"
#include "common/core/file.hpp"
#include "common/core/shared_result.hpp"
#include "common/sqlite/database.hpp"

namespace larkspur {

// The SQLite database of a home, used from the event loop. Several processes may have it open.
class StateDatabase {
 public:
  // Runs on a worker thread, so it owns what it uses.
  using Mutation = absl::AnyInvocable<Result<>(sqlite::Database&)>;
  // Returns kCorruptData for a database that the home must not use.
  using Validator = std::function<Result<>(sqlite::Database&)>;

  static Result<std::unique_ptr<StateDatabase>> open(EventLoop& loop,
                                                     const std::filesystem::path& path,
                                                     const Validator& validate = {});
  // Makes room for a new file if this one is corrupt. Reads all of it only if it is small, or a
  // query has found damage. Blocks.
  static Result<> rename_if_corrupt(const std::filesystem::path& path,
                                    const Validator& validate = {});
  StateDatabase(EventLoop& loop, const std::filesystem::path& path, sqlite::Database database,
                File registration);

  // Adds `mutation` to the next transaction. The result is set once that is durable; the mutation
  // is applied, in call order, even if nobody awaits it.
  SharedResult<void> submit_mutation(Mutation mutation);
  Task<> wait_for_commits() { return committer_.wait_for_all(); }

  // Calls `query` with the database on a worker thread, and returns its Result.
  template <typename Query>
  auto run_query(Query query) {
    return run_offloaded(loop_, WorkKind::kBlockingIo,
                         [connection = connection_, query = std::move(query)]() mutable {
                           const std::scoped_lock lock(connection->mutex);
                           auto result = query(connection->database);
                           connection->record_corruption();
                           return result;
                         });
  }

 private:
  struct Connection {
    Connection(sqlite::Database opened, std::filesystem::path file_path)
        : database(std::move(opened)), path(std::move(file_path)) {}
    // Leaves a marker for rename_if_corrupt, if a statement has found damage.
    void record_corruption() const;

    std::mutex mutex;
    sqlite::Database database;
    std::filesystem::path path;
  };

  Task<> commit_batches();

  EventLoop& loop_;
  File registration_;
  std::shared_ptr<Connection> connection_;
  std::vector<Mutation> batch_;
  SharedResult<void> batch_result_;
  bool is_committing_ = false;
  TaskScope committer_;
};

}  // namespace larkspur
