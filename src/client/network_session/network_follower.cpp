#include "client/network_session/network_follower.hpp"

#include <spdlog/spdlog.h>

#include "common/core/file.hpp"

namespace larkspur {
namespace {

constexpr Duration kPayerInterval = 5s;
constexpr Duration kReaderInterval = 5min;

}  // namespace

NetworkFollower::NetworkFollower(NetworkContext context, LedgerClient& ledger,
                                 NetworkConfig& network, std::optional<std::filesystem::path> path,
                                 bool may_pay)
    : ledger_(ledger),
      files_(context,
             [&network, path = std::move(path)](const NetworkConfig& update) {
               network = update;
               if (!path) return;
               const Result<> result = write_file(*path, update.to_json(), Overwrite::kYes, 0644);
               if (!result)
                 spdlog::warn("the network file was not saved: {}", result.error().message);
             }),
      scope_(context.loop) {
  scope_.spawn(poll_updates(context.loop, may_pay ? kPayerInterval : kReaderInterval));
}

Task<> NetworkFollower::poll_updates(EventLoop& loop, Duration interval) {
  while (true) {
    co_await fetch_update();
    // A file that has never been checked may be so old that it rejects all nodes.
    co_await sleep_for(loop, files_.has_answer() ? interval : kPayerInterval);
  }
}

}  // namespace larkspur
