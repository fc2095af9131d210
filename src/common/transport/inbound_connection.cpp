#include "common/transport/inbound_connection.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::transport {
namespace {

// A witness gives up after 5 s. The last packet of its TCP handshake carries the ClientHello, so a
// firewall that drops that also delays the accept until a retransmission, by 1 s or more.
constexpr Duration kMinBlockedDuration = 2s;

}  // namespace

InboundConnection::InboundConnection(ConnectionContext& context, Owner& owner,
                                     const Endpoint& peer_endpoint)
    : CallingConnection(context, peer_endpoint, TlsRole::kListener),
      owner_(owner),
      timer_(context.loop) {}

void InboundConnection::start(int descriptor) {
  connect_time_ = get_context().loop.get_time() - platform::get_accept_delay_ms(descriptor) * 1ms;
  timer_.schedule(get_context().limits.handshake_timeout,
                  [this] { close({ErrorCode::kTimeout, "TLS handshake timed out"}); });
  open(descriptor, TlsRole::kListener);
}

Result<> InboundConnection::on_established() {
  try_admit();
  return {};
}

bool InboundConnection::try_admit() {
  if (!is_admitted_ && owner_.admit_connection(*this)) {
    is_admitted_ = true;
    record_use();
    on_stream_ended();
  }
  return is_admitted_;
}

Result<> InboundConnection::on_frame(const Frame& frame) {
  if (!std::holds_alternative<OfferFrame>(frame)) return CallingConnection::on_frame(frame);
  if (is_admitted_ && !offer_) {
    offer_ = get_context().offered_connections.emplace(
        *get_peer_key(), std::static_pointer_cast<CallingConnection>(shared_from_this()));
    share_connection();
  }
  return {};
}

// The dialling side closes first, so that it never sends on a connection that is being closed.
void InboundConnection::on_stream_ended() {
  if (!is_idle() || is_closed()) return;
  schedule_idle_check(is_reusable() ? align_idle_timeout(2 * get_context().limits.idle_timeout)
                                    : kLingerDuration);
}

void InboundConnection::schedule_idle_check(Duration delay) {
  timer_.schedule(delay, [this] {
    if (!is_idle()) return;
    if (const auto extension = try_keep()) return schedule_idle_check(*extension);
    close({ErrorCode::kConnectionFailed, "idle"});
  });
}

Result<bool> InboundConnection::inspect_first_bytes() {
  std::array<char, PortCheckKey::kChallengeSize> bytes{};
  const auto peeked = platform::peek_bytes(get_descriptor(), bytes);
  if (!peeked) return peeked.error() != std::errc::operation_would_block;
  if (bytes[0] != PortCheckKey::kMarker) return true;

  ConnectionContext& context = get_context();
  const std::string_view challenge(bytes.data(),
                                   platform::receive_bytes(get_descriptor(), bytes).value_or(0));
  context.statistics.received_bytes += challenge.size();
  const auto [first, end] = context.shared_connections.equal_range(get_peer_endpoint().address);
  for (const auto& [address, connection] : std::ranges::subrange(first, end)) {
    if (const auto response = connection->answer_port_check(challenge)) {
      context.statistics.sent_bytes +=
          platform::send_final_bytes(get_descriptor(), *response).value_or(0);
      break;
    }
  }
  return make_error(ErrorCode::kConnectionFailed, "the port check has ended");
}

void InboundConnection::on_closed(const Error& error) {
  spdlog::debug("connection from {} closed: {}", get_peer_endpoint().to_text(), error.message);
  timer_.cancel();
  // A dialler that has given up on a long accept queue is found closed at once.
  if (!get_peer_key() && get_context().loop.get_time() - get_last_use_time() > kMinBlockedDuration)
    ++get_context().statistics.blocked_handshake_count;
  if (offer_) get_context().offered_connections.erase(*offer_);
  CallingConnection::on_closed(error);
  owner_.remove_connection(*this);
}

}  // namespace larkspur::transport
