#include "common/transport/punched_connection.hpp"

#include "common/core/scope_exit.hpp"
#include "common/rpc/punch_rpc.hpp"

namespace larkspur::transport {
namespace {

TlsRole get_tls_role(const HolePunch& punch) {
  return punch.is_initiator ? TlsRole::kDialler : TlsRole::kListener;
}

}  // namespace

PunchedConnection::PunchedConnection(ConnectionContext& context, const HolePunch& punch,
                                     Observer observer)
    : CallingConnection(context, punch.endpoint, get_tls_role(punch)),
      expected_key_(punch.key),
      role_(get_tls_role(punch)),
      observer_(std::move(observer)),
      handshake_ended_(context.loop),
      idle_timer_(context.loop) {}

Task<Result<>> PunchedConnection::establish_connection(Endpoint source, Duration timeout) {
  const ScopeExit close_unless_established([this] {
    if (!get_peer_key()) close({ErrorCode::kTimeout, "the hole punch has ended"});
  });
  CO_ASSIGN_OR_RETURN(const int descriptor, open_punching_socket(get_peer_endpoint(), source));
  open(descriptor, role_);
  co_await handshake_ended_.wait_for(timeout);
  if (handshake_result_) co_return *handshake_result_;
  co_return std::unexpected(make_timeout_error(
      has_tcp_connection() ? CallPhase::kHandshake : CallPhase::kConnect, timeout));
}

Result<> PunchedConnection::on_established() {
  if (get_peer_key() != expected_key_) {
    return make_error(ErrorCode::kWrongPeer, "the peer has key {}, expected {}",
                      get_peer_key()->to_hex(), expected_key_.to_hex());
  }
  ++get_context().statistics.punched_connection_count;
  handshake_result_ = Result<>();
  handshake_ended_.notify_all();
  on_stream_ended();
  return {};
}

Result<> PunchedConnection::on_frame(const Frame& frame) {
  const auto* request = std::get_if<RequestFrame>(&frame);
  if (std::holds_alternative<OfferFrame>(frame) ||
      (request != nullptr && !is_punchable_method(request->method))) {
    return make_error(ErrorCode::kProtocolError,
                      "a punched connection carries only the requests for chunks");
  }
  return CallingConnection::on_frame(frame);
}

// The initiator closes first, so that it never sends on a connection that is being closed.
void PunchedConnection::on_stream_ended() {
  if (is_closed()) return;
  const ConnectionContext& context = get_context();
  const Duration timeout = is_reusable()
                               ? context.limits.idle_timeout * (role_ == TlsRole::kDialler ? 1 : 2)
                               : kLingerDuration;
  idle_timer_.schedule(timeout, [this] {
    if (is_idle()) close({ErrorCode::kConnectionFailed, "idle"});
  });
  observer_(*this);
}

void PunchedConnection::on_closed(const Error& error) {
  handshake_result_ = std::unexpected(error);
  handshake_ended_.notify_all();
  CallingConnection::on_closed(error);
  observer_(*this);
}

}  // namespace larkspur::transport
