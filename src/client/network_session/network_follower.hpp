#pragma once

#include <filesystem>
#include <optional>

#include "common/core/task_scope.hpp"
#include "common/rpc/network_file_exchange.hpp"

namespace larkspur {

// Keeps a command's network file current, in the background, and stores each newer one in `path`.
class NetworkFollower {
 public:
  // `network` is the object behind `context.network`. A command that `may_pay` asks often, since it
  // ignores the nodes' quotes while its price range is outdated.
  NetworkFollower(NetworkContext context, LedgerClient& ledger, NetworkConfig& network,
                  std::optional<std::filesystem::path> path, bool may_pay);

  Task<> fetch_update() { return files_.fetch_update(ledger_); }

 private:
  Task<> poll_updates(EventLoop& loop, Duration interval);

  LedgerClient& ledger_;
  NetworkFileExchange files_;
  TaskScope scope_;
};

}  // namespace larkspur
