#include "common/transport/punched_pool.hpp"

#include <algorithm>

#include "common/core/async.hpp"
#include "common/rpc/punch_rpc.hpp"

namespace larkspur::transport {
namespace {

// A router that rejects unsolicited packets resets a dial that arrives before its own host's has
// left. Dialling again at once keeps a socket waiting for that host's SYN.
constexpr int kMaxDialCount = 16;
constexpr Duration kMinDialInterval = 20ms;

}  // namespace

Task<Result<>> PunchedPool::punch_hole(HolePunch punch) {
  const CallingConnection* relay = pool_.find_open_connection(punch.relay_key);
  if (relay == nullptr || context_.proxy)
    co_return make_error(ErrorCode::kUnavailable, "there is no direct connection to the relay");
  if (!pool_.try_charge_dial()) co_return make_busy_error("the dial budget is exhausted");
  const Endpoint source = relay->get_source_endpoint();
  EventLoop& loop = context_.loop;
  const TimePoint deadline = loop.get_time() + kPunchTimeout;
  ++context_.statistics.dial_count;
  // Even a failed punch opens a stateful NAT to that address, which must then not be a witness.
  context_.contacts.record_contact(punch.endpoint.address, loop.get_time());
  for (int dial_count = 1;; ++dial_count) {
    if (context_.is_offline) co_return std::unexpected(make_offline_error());
    if (!make_room()) co_return make_busy_error("all punched connections are in use");
    const TimePoint next_dial_time = loop.get_time() + kMinDialInterval;
    const auto connection = std::make_shared<PunchedConnection>(
        context_, punch, std::bind_front(&PunchedPool::handle_change, this));
    connections_.push_back(connection);
    Result<> result = co_await connection->establish_connection(source, deadline - loop.get_time());
    if (result || result.error().code != ErrorCode::kConnectionFailed ||
        dial_count == kMaxDialCount) {
      co_return result;
    }
    co_await sleep_for(loop, next_dial_time - loop.get_time());
  }
}

Task<Result<CallResult>> PunchedPool::call(PublicKey key, MethodId method, Message request,
                                           CallOptions options) {
  const ConnectionPointer connection = find_connection(key);
  if (!connection) co_return make_error(ErrorCode::kConnectionFailed, "no hole is punched");
  co_return (co_await connection->run_call(method, request, options)).result;
}

void PunchedPool::disconnect(const PublicKey& key) {
  for (const ConnectionPointer& connection : std::vector(connections_)) {
    if (connection->get_expected_key() == key)
      connection->abort_calls({ErrorCode::kConnectionFailed, "the connection was closed locally"});
  }
}

void PunchedPool::cancel_requests() {
  for (const ConnectionPointer& connection : std::vector(connections_))
    connection->cancel_requests();
}

void PunchedPool::close_connections(const Error& error) {
  for (const ConnectionPointer& connection : std::vector(connections_))
    connection->abort_calls(error);
}

PunchedPool::ConnectionPointer PunchedPool::find_connection(const PublicKey& key) const {
  const auto newest = std::find_if(
      connections_.rbegin(), connections_.rend(), [&](const ConnectionPointer& connection) {
        return connection->get_peer_key() == key && connection->is_reusable();
      });
  return newest == connections_.rend() ? nullptr : *newest;
}

bool PunchedPool::make_room() {
  if (connections_.size() < context_.limits.max_punched_connection_count) return true;
  PunchedConnection* evicted =
      find_least_recently_used(connections_, [](const PunchedConnection& connection) {
        return connection.get_peer_key() && connection.is_idle();
      });
  if (evicted != nullptr) evicted->close({ErrorCode::kConnectionFailed, "evicted"});
  return evicted != nullptr;
}

void PunchedPool::handle_change(const PunchedConnection& connection) {
  const PublicKey key = connection.get_expected_key();
  if (connection.is_closed())
    std::erase_if(connections_, [&](const auto& other) { return other.get() == &connection; });
  if (observer_) observer_(key, is_punched(key));
}

}  // namespace larkspur::transport
