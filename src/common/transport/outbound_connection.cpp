#include "common/transport/outbound_connection.hpp"

#include "common/rpc/error_class.hpp"

namespace larkspur::transport {
namespace {

// Longer than a proxy needs to reach a distant node, and shorter than the timeout of a call.
constexpr Duration kTunnelStallDuration = 700ms;
constexpr Duration kTunnelRequestInterval = 250ms;

}  // namespace

OutboundConnection::OutboundConnection(ConnectionContext& context, const Destination& destination,
                                       bool is_primary, Observer observer)
    : CallingConnection(context, destination.endpoint, TlsRole::kDialler),
      destination_(destination),
      is_primary_(is_primary),
      observer_(std::move(observer)),
      timer_(context.loop),
      tunnel_timer_(context.loop) {}

void OutboundConnection::start_dial(std::optional<IpAddress> source_address) {
  ConnectionContext& context = get_context();
  dial_time_ = context.loop.get_time();
  if (context.is_offline) return close(make_offline_error());
  ++context.statistics.dial_count;
  const Duration timeout = context.limits.handshake_timeout;
  timer_.schedule(
      timeout, [this, &context, timeout, received_bytes = context.statistics.received_bytes] {
        if (!has_tcp_connection() &&
            context.nat_table.record_timeout(context.loop.get_time(),
                                             context.statistics.received_bytes > received_bytes)) {
          context.on_nat_table_full();
        }
        close(describe_timeout(timeout));
      });

  const Proxy* proxy = find_proxy();
  if (proxy) watch_tunnel();
  const Result<Endpoint> endpoint = proxy ? proxy->get_endpoint() : destination_.endpoint;
  if (!endpoint) return close(endpoint.error());
  const Result<int> descriptor = open_dialling_socket(*endpoint, source_address);
  if (!descriptor) return close(descriptor.error());
  open(*descriptor, TlsRole::kDialler);
  if (proxy) return;
  dial_id_ = context.dial_stalls.record_dial(*dial_time_, context.statistics.received_bytes);
  const std::optional<size_t> used_entry_count = context.dial_stalls.take_detection();
  if (used_entry_count && context.on_dials_stalled) context.on_dials_stalled(*used_entry_count);
}

void OutboundConnection::watch_tunnel() {
  tunnel_timer_.schedule(kTunnelStallDuration, [this] {
    tunnel_waiter_ = nullptr;
    if (is_closed() || get_peer_key() || has_tcp_connection()) return;
    tunnel_waiter_ = std::make_shared<char>();
    get_context().proxy->request_tunnel(tunnel_waiter_);
    watch_tunnel();
  });
}

void OutboundConnection::schedule_idle_check(Duration remaining_time) {
  const Duration delay =
      find_proxy() ? std::min(remaining_time, kTunnelRequestInterval) : remaining_time;
  timer_.schedule(delay, [this, remaining_time = remaining_time - delay] {
    if (!is_idle()) return;
    if (remaining_time > 0s && !get_context().proxy->take_tunnel_request())
      return schedule_idle_check(remaining_time);
    if (const auto extension = try_keep()) return schedule_idle_check(*extension);
    close({ErrorCode::kConnectionFailed, "idle"});
  });
}

Result<> OutboundConnection::on_established() {
  tunnel_waiter_ = nullptr;
  if (destination_.key && destination_.key != get_peer_key()) {
    return make_error(ErrorCode::kWrongPeer, "the peer has key {}, expected {}",
                      get_peer_key()->to_hex(), destination_.key->to_hex());
  }
  timer_.cancel();
  handshake_end_time_ = get_context().loop.get_time();
  if (dial_id_) get_context().dial_stalls.record_answer(*dial_id_);
  const uint32_t lost_syn_count = get_counters().lost_syn_count;
  const NatTableMonitor::Dial dial{
      *dial_time_, lost_syn_count > 0,
      platform::count_retransmissions(get_descriptor()) > lost_syn_count};
  if (get_context().nat_table.record_handshake(dial, handshake_end_time_))
    get_context().on_nat_table_full();
  is_offered_ = is_primary_ && get_context().handler != nullptr;
  if (is_offered_) {
    send_control_frame(OfferFrame());
    share_connection();
  }
  observer_(*this);
  on_stream_ended();
  return {};
}

Result<> OutboundConnection::on_frame(const Frame& frame) {
  if (std::holds_alternative<OfferFrame>(frame) ||
      (!is_offered_ && std::holds_alternative<RequestFrame>(frame))) {
    return make_error(ErrorCode::kProtocolError, "the listening side sent a request or an offer");
  }
  return CallingConnection::on_frame(frame);
}

void OutboundConnection::release_after_replacement() {
  expects_requests_ = is_offered_;
  release();
}

void OutboundConnection::on_stream_ended() {
  if (!is_idle() || is_closed()) return;
  const auto close_if_idle = [this] {
    if (is_idle()) close({ErrorCode::kConnectionFailed, "idle"});
  };
  if ((has_served() || expects_requests_) && !is_reusable()) {
    timer_.schedule(kLingerDuration, close_if_idle);
  } else if (!is_reusable() || !dial_time_) {
    return close_if_idle();
  } else if (get_peer_key()) {
    schedule_idle_check(align_idle_timeout(get_context().limits.idle_timeout));
  }
  observer_(*this);
}

void OutboundConnection::on_closed(const Error& error) {
  timer_.cancel();
  if (dial_id_ && !get_peer_key()) record_failed_dial(error);
  CallingConnection::on_closed(error);
  observer_(*this);
}

void OutboundConnection::record_failed_dial(const Error& error) {
  ConnectionContext& context = get_context();
  const TimePoint now = context.loop.get_time();
  if (is_unroutable_error(error)) {
    // A carrier-grade NAT whose ports are used up may answer with ICMP instead of dropping a SYN.
    const bool is_receiving =
        context.dial_stalls.is_receiving(now, context.limits.handshake_timeout);
    if (context.nat_table.record_timeout(now, is_receiving)) context.on_nat_table_full();
  } else if (get_counters().received_bytes > 0 || is_refusal(error)) {
    context.dial_stalls.record_answer(*dial_id_);
  }
}

CallPhase OutboundConnection::get_timeout_phase(Duration timeout) const {
  if (!get_peer_key()) return has_tcp_connection() ? CallPhase::kHandshake : CallPhase::kConnect;
  const Duration request_duration = get_context().loop.get_time() - handshake_end_time_;
  return request_duration < timeout / 2 ? CallPhase::kHandshake : CallPhase::kRequest;
}

Error OutboundConnection::describe_timeout(Duration timeout) const {
  if (dial_time_ && get_context().loop.get_time() - *dial_time_ >= timeout / 2) {
    return make_timeout_error(get_timeout_phase(timeout), timeout);
  }
  // A peer that had less than half of the time must not be blamed.
  return {ErrorCode::kBusy,
          fmt::format("the local connection and dial limits delayed the call for {:.1f} s",
                      to_seconds(timeout)),
          kBusyRetryDelay};
}

}  // namespace larkspur::transport
