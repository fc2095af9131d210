#include "common/transport/path_monitor.hpp"

#include <spdlog/spdlog.h>

#include "common/transport/connection.hpp"
#include "common/transport/port_probe.hpp"

namespace larkspur::transport {
namespace {

constexpr Duration kCheckInterval = 200ms;
// A connection that only receives has nothing to be acknowledged, so after this much silence it
// sends a ping. The delay grows by this much with each ping.
constexpr Duration kPingDelay = 400ms;
constexpr int kMaxPingDelayFactor = 5;
// With twice the duration of the handshake, this allows a delayed acknowledgement and two
// retransmissions.
constexpr Duration kMinStallDuration = 600ms;
constexpr Duration kMaxHandshakeDuration = 1s;
constexpr Duration kProbeInterval = 600ms;
constexpr Duration kProbeTimeout = 2s;
// By then the peer has closed the connection for its lack of progress.
constexpr Duration kLossLifetime = 30s;

}  // namespace

bool PathMonitor::Entry::is_stalled_at(TimePoint time) const {
  return awaits_acknowledgement &&
         time - progress_time >= kMinStallDuration + 2 * handshake_duration;
}

PathMonitor::PathMonitor(AsioLoop& loop, std::optional<IpAddress> source_address)
    : loop_(loop), source_address_(source_address), timer_(loop), probes_(loop) {}

void PathMonitor::add_connection(std::weak_ptr<Connection> connection) {
  entries_.push_back({std::move(connection), loop_.get_time()});
  resume_checks();
}

void PathMonitor::resume_checks() {
  if (std::exchange(is_checking_, true)) return;
  timer_.schedule(kCheckInterval, [this] {
    is_checking_ = false;
    check_connections();
  });
}

void PathMonitor::record_loss(const PublicKey& peer_key, uint32_t connection_id) {
  losses_.emplace_back(loop_.get_time(), peer_key, connection_id);
  for (const Entry& entry : entries_) {
    const auto connection = entry.connection.lock();
    if (connection && connection->get_peer_key() == peer_key) connection->send_ping(connection_id);
  }
}

void PathMonitor::report_losses(Connection& connection) {
  while (!losses_.empty() && loop_.get_time() - losses_.front().time > kLossLifetime)
    losses_.pop_front();
  for (const Loss& loss : losses_) {
    if (connection.get_peer_key() == loss.peer_key) connection.send_ping(loss.connection_id);
  }
}

void PathMonitor::check_connections() {
  std::erase_if(entries_, [](const Entry& entry) {
    const auto connection = entry.connection.lock();
    return !connection || connection->is_closed();
  });
  const TimePoint now = loop_.get_time();
  Entry* suspect = nullptr;
  for (Entry& entry : entries_) {
    const auto connection = entry.connection.lock();
    if (update_entry(entry, *connection)) resume_checks();
    // A dial to a node that is switched off stalls too. Its open connections get ever fewer probes,
    // each of which takes an entry in the NAT's table.
    if (connection->get_peer_key() && entry.is_stalled_at(now) &&
        now - entry.probe_time >= (now - entry.progress_time) / 3 &&
        (suspect == nullptr || entry.probe_time < suspect->probe_time)) {
      suspect = &entry;
    }
  }
  if (suspect == nullptr || now < next_probe_time_) return;
  suspect->probe_time = now;
  next_probe_time_ = now + kProbeInterval;
  if (const auto endpoint = suspect->connection.lock()->get_dialled_endpoint())
    probes_.spawn(probe_endpoint(*endpoint));
}

bool PathMonitor::update_entry(Entry& entry, Connection& connection) const {
  const TimePoint now = loop_.get_time();
  if (!connection.get_peer_key())
    entry.handshake_duration = std::min(now - entry.dial_time, kMaxHandshakeDuration);
  const Connection::Counters& counters = connection.get_counters();
  if (counters.sent_bytes == 0) return true;
  if (std::exchange(entry.received_bytes, counters.received_bytes) != counters.received_bytes) {
    entry.progress_time = now;
    entry.ping_count = 0;
  }
  if (entry.acknowledged_bytes != counters.sent_bytes) {
    const uint64_t previous_bytes =
        std::exchange(entry.acknowledged_bytes, connection.count_acknowledged_bytes());
    // A closed window is a sign of a slow process, which a new connection would only load.
    if (!entry.awaits_acknowledgement || entry.acknowledged_bytes != previous_bytes ||
        platform::is_peer_window_closed(connection.socket_->get_descriptor())) {
      entry.progress_time = now;
    }
  }
  entry.awaits_acknowledgement = entry.acknowledged_bytes != counters.sent_bytes;
  if (!entry.awaits_acknowledgement && connection.has_calls() && connection.get_peer_key() &&
      now - entry.progress_time >=
          kPingDelay * std::min(entry.ping_count + 1, kMaxPingDelayFactor)) {
    ++entry.ping_count;
    entry.progress_time = now;
    entry.awaits_acknowledgement = true;
    connection.send_ping();
  }
  return entry.awaits_acknowledgement || connection.has_calls();
}

Task<> PathMonitor::probe_endpoint(Endpoint endpoint) {
  const TimePoint start_time = loop_.get_time();
  const PortProbe probe = co_await probe_port(loop_, endpoint, source_address_, kProbeTimeout);
  if (probe.state != PortState::kOpen) co_return;
  for (Entry& entry : entries_) {
    const auto connection = entry.connection.lock();
    if (!connection || connection->is_closed()) continue;
    const bool is_waiting = update_entry(entry, *connection);
    // The probe has overtaken a dial that is still silent.
    const bool is_stalled = connection->get_peer_key()
                                ? entry.is_stalled_at(loop_.get_time())
                                : entry.awaits_acknowledgement &&
                                      loop_.get_time() - entry.progress_time >= kMinStallDuration;
    if (entry.progress_time < start_time && is_stalled) {
      spdlog::debug("the connection to {} has lost its path",
                    connection->get_peer_endpoint().to_text());
      connection->close_after_path_loss();
    } else if (!is_waiting && entry.progress_time < start_time - kMinStallDuration) {
      // Otherwise the next call on each idle connection would have to find its loss.
      connection->send_ping();
    }
  }
  resume_checks();
}

}  // namespace larkspur::transport
