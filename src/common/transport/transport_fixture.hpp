#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

#include "common/core/async.hpp"
#include "common/core/random.hpp"
#include "common/core/scope_exit.hpp"
#include "common/transport/tls_transport.hpp"

namespace larkspur::transport {

inline const IpAddress kLoopback = IpAddress::from_v4(0x7f000001);
// Long enough that it expires only if the test has failed.
inline constexpr Duration kTestTimeout = 60s;

enum TestMethod : MethodId {
  kEcho,           // Returns the body and the payload.
  kIgnorePayload,  // Returns the body without reading the payload.
  kDownload,       // Returns a payload of the maximum size.
  kLongResponse,   // Returns a body of the maximum size.
  kFail,           // Returns kBusy with the body as its message.
  kHang,           // Never returns.
};

class TestHandler final : public RequestHandler {
 public:
  explicit TestHandler(EventLoop& loop) : loop_(loop) {}

  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    ++running_count;
    const ScopeExit count_exit([this] { --running_count; });
    last_peer_key = request.peer_key;
    last_peer_endpoint = request.peer_endpoint;
    switch (request.method) {
      case kEcho: {
        CO_ASSIGN_OR_RETURN(Payload payload, co_await request.read_payload());
        co_return Message{request.body, std::move(payload)};
      }
      case kIgnorePayload:
        co_return Message{request.body, {}};
      case kDownload:
        co_return Message{"", Payload(download, *download)};
      case kLongResponse:
        co_return Message{std::string(kMaxBodySize, 'b'), {}};
      case kFail:
        co_return std::unexpected(Error{ErrorCode::kBusy, request.body, 1500ms});
      default:
        co_await sleep_for(loop_, 1h);
        co_return Message{};
    }
  }

  // Returns how many kDownload responses the transport holds.
  long count_held_downloads() const { return download.use_count() - 1; }

  size_t running_count = 0;
  PublicKey last_peer_key;
  Endpoint last_peer_endpoint;
  std::shared_ptr<const std::string> download =
      std::make_shared<const std::string>(kMaxPayloadSize, 'd');

 private:
  EventLoop& loop_;
};

// Transports that share one loop and talk over loopback sockets.
class TransportTest : public testing::Test {
 protected:
  struct Peer {
    std::unique_ptr<TlsTransport> transport;
    Destination destination;
    TlsTransport* operator->() const { return transport.get(); }
  };

  KeyPair generate_key_pair() {
    return get_ed25519_scheme().derive_key_pair(random.generate_id<KeySeed>());
  }

  // Generates a key and listens on a free loopback port, unless `options` says otherwise.
  Peer start_peer(TransportOptions options = {}) {
    if (options.key_pair.public_key == PublicKey{}) options.key_pair = generate_key_pair();
    if (!options.listen_endpoint) options.listen_endpoint = Endpoint{kLoopback, 0};
    auto transport = TlsTransport::create(loop, options).value();
    transport->set_handler(&handler);
    const Destination destination{*transport->get_listen_endpoint(), options.key_pair.public_key};
    return {std::move(transport), destination};
  }

  static CallOptions make_options(Duration timeout = kTestTimeout,
                                  Priority priority = Priority::kClient) {
    return {.timeout = timeout, .priority = priority, .max_response_payload_size = kMaxPayloadSize};
  }

  Payload generate_payload(size_t size) { return Payload::copy_from(random.generate_bytes(size)); }

  Result<CallResult> call(const Peer& client, const Destination& destination, MethodId method,
                          Message request = {}, CallOptions options = make_options()) {
    return loop.run_task(client->call(destination, method, std::move(request), options));
  }

  // Returns the running call. Destroying it cancels the call.
  static Task<Result<CallResult>> start_call(const Peer& client, const Destination& destination,
                                             MethodId method, Message request = {},
                                             CallOptions options = make_options()) {
    auto task = client->call(destination, method, std::move(request), options);
    task.start();
    return task;
  }

  Result<CallResult> finish_call(Task<Result<CallResult>>& task) {
    if (!wait_until([&] { return task.is_done(); })) {
      return make_error(ErrorCode::kInternal, "the call did not end");
    }
    return task.await_resume();
  }

  void run_for(Duration duration) { loop.run_task(sleep_on_loop(duration)); }

  [[nodiscard]] bool wait_until(const std::function<bool()>& predicate) {
    const TimePoint deadline = loop.get_time() + kTestTimeout;
    while (!predicate() && loop.get_time() < deadline) run_for(1ms);
    return predicate();
  }

  AsioLoop loop;
  SeededRandom random{1};
  TestHandler handler{loop};

 private:
  Task<> sleep_on_loop(Duration duration) { co_await sleep_for(loop, duration); }
};

MATCHER(succeeds, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

MATCHER_P2(fails_with, code, text, "") {
  if (arg) return false;
  *result_listener << get_error_name(arg.error().code) << ": " << arg.error().message;
  return arg.error().code == code && arg.error().message.contains(text);
}

}  // namespace larkspur::transport
