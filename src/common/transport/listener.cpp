#include "common/transport/listener.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace larkspur::transport {
namespace {

// No handshake is evicted before it or the backlog has this age. Otherwise a burst of dials would
// evict each handshake before it could finish.
constexpr Duration kMinHandshakeDuration = 2s;
// Per subnet. One transfer opens up to this many connections.
constexpr size_t kGuaranteedHandshakeCount = 4;
constexpr Duration kBacklogCheckInterval = 100ms;
constexpr size_t kHandshakeSize = 2 * kKiB;
constexpr Duration kAcceptRetryDelay = 1s;
constexpr size_t kSubnetShareDivisor = 4;

IpAddress get_subnet(const Connection& connection) {
  return connection.get_peer_endpoint().address.get_subnet();
}

}  // namespace

Listener::Listener(ConnectionContext& context, int descriptor)
    : context_(context),
      socket_(
          context.loop, descriptor, [this] { accept_connection(); }, nullptr),
      resume_timer_(context.loop) {
  socket_.watch_readable();
}

void Listener::cancel_requests() {
  for (const auto& connection : admitted_connections_) connection->cancel_requests();
}

void Listener::close_connections(const Error& error) {
  for (const ConnectionList& connections : {pending_connections_, admitted_connections_}) {
    for (const auto& connection : connections) connection->abort_calls(error);
  }
}

void Listener::accept_connection() {
  if (pending_connections_.size() >= context_.limits.max_inbound_handshake_count) {
    const TimePoint now = context_.loop.get_time();
    if (now - std::exchange(last_backlog_time_, now) > kMinHandshakeDuration) {
      backlog_start_time_ = now;
    }
    InboundConnection* evicted = select_handshake_eviction();
    if (evicted == nullptr) return pause_accepting(kBacklogCheckInterval);
    evicted->close({ErrorCode::kTimeout, "evicted during the handshake"});
  }
  const auto accepted = accept_socket(socket_.get_descriptor());
  if (!accepted) {
    spdlog::warn("{}", accepted.error().message);
    return pause_accepting(kAcceptRetryDelay);
  }
  if (const std::optional<AcceptedSocket>& socket = *accepted) {
    Owner& owner = *this;
    pending_connections_.push_back(
        std::make_shared<InboundConnection>(context_, owner, socket->peer_endpoint));
    pending_connections_.back()->start(socket->descriptor);
    if (context_.is_offline || !context_.throttle.try_charge_bytes(
                                   socket->peer_endpoint.address,
                                   RequestThrottle::TrafficClass::kHandshake, kHandshakeSize)) {
      pending_connections_.back()->close({ErrorCode::kBusy, "a traffic limit is exceeded"});
    }
  }
  socket_.watch_readable();
}

InboundConnection* Listener::select_handshake_eviction() const {
  const TimePoint threshold = context_.loop.get_time() - kMinHandshakeDuration;
  InboundConnection* oldest = pending_connections_.front().get();
  // The time in the kernel's queue counts, so silent connections delay it by 2 s in all.
  for (const auto& connection : pending_connections_) {
    if (connection->lacks_hello_since(threshold)) return connection.get();
  }
  // A burst of dials only waits. A lasting backlog is drained at the cost of the subnet with the
  // most handshakes, because the diallers of all other subnets wait behind that one's.
  if (backlog_start_time_ <= threshold) {
    std::map<IpAddress, size_t> counts;
    for (const auto& connection : pending_connections_) ++counts[get_subnet(*connection)];
    const auto [subnet, count] =
        *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
    if (count > kGuaranteedHandshakeCount) {
      return find_least_recently_used(pending_connections_, [&](const Connection& connection) {
        return get_subnet(connection) == subnet;
      });
    }
    for (const auto& connection : pending_connections_) {
      if (handshake_budget_.is_exhausted(get_subnet(*connection), context_.loop.get_time()))
        return connection.get();
    }
  }
  return oldest->get_last_use_time() <= threshold ? oldest : nullptr;
}

void Listener::pause_accepting(Duration duration) {
  resume_timer_.schedule(duration, [this] { socket_.watch_readable(); });
}

bool Listener::admit_connection(InboundConnection& connection) {
  if (admitted_connections_.size() >= context_.limits.max_inbound_connection_count) {
    InboundConnection* evicted = select_eviction(connection);
    if (evicted == nullptr) return false;
    evicted->close({ErrorCode::kConnectionFailed, "evicted at the connection limit"});
  }
  const auto position = std::ranges::find_if(
      pending_connections_, [&](const auto& pending) { return pending.get() == &connection; });
  admitted_connections_.push_back(std::move(*position));
  pending_connections_.erase(position);
  socket_.watch_readable();
  return true;
}

InboundConnection* Listener::select_eviction(const InboundConnection& newcomer) const {
  if (auto* idle = find_least_recently_used(admitted_connections_,
                                            std::mem_fn(&InboundConnection::is_idle))) {
    return idle;
  }
  // Keys are free, so one host could otherwise occupy every connection with slow requests.
  std::map<IpAddress, size_t> counts;
  for (const auto& connection : admitted_connections_) ++counts[get_subnet(*connection)];
  const size_t max_count = std::max(admitted_connections_.size() / kSubnetShareDivisor,
                                    counts[get_subnet(newcomer)] + 1);
  return find_least_recently_used(admitted_connections_, [&](const Connection& connection) {
    return counts[get_subnet(connection)] > max_count;
  });
}

void Listener::remove_connection(InboundConnection& connection) {
  const auto is_same = [&](const auto& other) { return other.get() == &connection; };
  const TimePoint now = context_.loop.get_time();
  if (!connection.get_peer_key() && now - last_backlog_time_ <= kMinHandshakeDuration) {
    handshake_budget_.record_failure(
        get_subnet(connection),
        std::min(now - connection.get_last_use_time(), kMinHandshakeDuration), now);
  }
  if (std::erase_if(pending_connections_, is_same) == 0) {
    std::erase_if(admitted_connections_, is_same);
  }
  socket_.watch_readable();
}

}  // namespace larkspur::transport
