#include "node/services/network_file_gossip.hpp"

namespace larkspur::node {
namespace {

constexpr Duration kFirstDelay = 10s;
constexpr Duration kInterval = 3min;

}  // namespace

NetworkFileGossip::NetworkFileGossip(NetworkContext context, const Membership& membership,
                                     const NetworkUpdateHandler& on_update, RpcServer& server,
                                     std::function<bool()> is_isolated)
    : context_(context),
      membership_(membership),
      is_isolated_(std::move(is_isolated)),
      files_(context, on_update),
      scope_(context.loop) {
  files_.serve_requests(server);
  if (on_update) scope_.spawn(exchange_periodically());
}

Task<> NetworkFileGossip::exchange_periodically() {
  for (Duration delay = kFirstDelay;; delay = kInterval) {
    co_await sleep_for(context_.loop, context_.random.add_jitter(delay));
    const std::vector<RecordPtr> peers = membership_.list_peers();
    if (peers.empty() || delay == kFirstDelay || is_isolated_()) {
      LedgerClient ledger(context_, context_.transport, context_.network);
      co_await files_.fetch_update(ledger);
    }
    if (peers.empty()) continue;
    const RecordPtr& peer = peers[context_.random.generate_below(peers.size())];
    std::ignore = co_await files_.exchange_with_node(get_destination(*peer));
  }
}

}  // namespace larkspur::node
