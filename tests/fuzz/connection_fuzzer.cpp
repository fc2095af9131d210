// Sends the input inside TLS to a real transport over loopback. Its first byte selects whether the
// transport is the listening or the dialling side. Afterwards no handler, call or connection
// remains.

#include <sys/socket.h>

#include "common/core/scope_exit.hpp"
#include "common/transport/raw_peer_fixture.hpp"
#include "common/transport/tls_transport.hpp"
#include "frame_seeds.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

using namespace transport;

constexpr char kToListener = 'L';
constexpr char kToDialler = 'D';
// Its handler calls the caller, over the same connection.
constexpr MethodId kReverseMethod = 2;
constexpr Duration kTimeout = 30s;
constexpr size_t kMaxStreamSize = 8 * kKiB;

class Harness final : RequestHandler {
 public:
  Harness() { transport_->set_handler(this); }

  // Returns whether a request was read completely.
  bool send_to_listener(std::string_view bytes) {
    has_read_request_ = false;
    RawPeer peer(open_dialling_socket(*transport_->get_listen_endpoint(), std::nullopt).value(),
                 TlsRole::kDialler, key_pair_);
    send_and_close(peer, bytes);
    check_invariant(running_count_ == 0, "a closed connection has no running handler");
    return has_read_request_;
  }

  // Returns whether the first call succeeded.
  bool send_to_dialler(std::string_view bytes) {
    std::array<Task<Result<CallResult>>, 3> calls;
    for (auto& call : calls) {
      call = transport_->call({get_local_endpoint(raw_listener_), key_pair_.public_key}, 0,
                              request_, {.timeout = 1h, .max_response_payload_size = 64 * kKiB});
      call.start();
    }
    std::optional<AcceptedSocket> socket;
    wait_until([&] { return (socket = accept_socket(raw_listener_).value()).has_value(); });
    RawPeer peer(socket->descriptor, TlsRole::kListener, key_pair_);
    send_and_close(peer, bytes);
    wait_until([&] { return std::ranges::all_of(calls, &Task<Result<CallResult>>::is_done); });
    return calls[0].await_resume().has_value();
  }

 private:
  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    ++running_count_;
    const ScopeExit count_exit([this] { --running_count_; });
    if (request.method == kReverseMethod) {
      const Destination caller{.key = request.peer_key, .may_dial = false};
      CO_ASSIGN_OR_RETURN(CallResult result, co_await transport_->call(caller, 0, request_, {}));
      has_read_request_ = true;
      co_return std::move(result.message);
    }
    if (request.method % 2 == 1) co_return Message{request.body, request_.payload};
    CO_ASSIGN_OR_RETURN(Payload payload, co_await request.read_payload());
    check_invariant(payload.get_size() == request.payload_size, "a payload has its declared size");
    has_read_request_ = true;
    co_return Message{request.body, std::move(payload)};
  }

  // Sends in parts, so that handlers run between frames.
  void send_and_close(RawPeer& peer, std::string_view bytes) {
    wait_until([&] { return peer.poll_socket(); });
    const size_t part_size = bytes.size() / 4 + 1;
    for (size_t offset = 0; offset < bytes.size(); offset += part_size) {
      peer.send_bytes(bytes.substr(offset, part_size));
      loop_.run_task(poll_loop());
    }
    shutdown(peer.get_descriptor(), SHUT_WR);
    wait_until([&] { return transport_->get_statistics().connection_count == 0; });
  }

  Task<> poll_loop() { co_await sleep_for(loop_, 1us); }

  template <typename Predicate>
  void wait_until(Predicate predicate) {
    const TimePoint deadline = loop_.get_time() + kTimeout;
    while (!predicate()) {
      check_invariant(loop_.get_time() < deadline, "the transport does not hang");
      loop_.run_task(poll_loop());
    }
  }

  const Endpoint free_endpoint_{IpAddress::from_v4(0x7f000001), 0};
  const KeyPair key_pair_ = get_ed25519_scheme().derive_key_pair({});
  const Message request_{"body", Payload::copy_from(std::string(kMaxInlinePayloadSize + 1, 'p'))};
  const int raw_listener_ = open_listening_socket(free_endpoint_).value();
  size_t running_count_ = 0;
  bool has_read_request_ = false;
  AsioLoop loop_;
  std::unique_ptr<TlsTransport> transport_ =
      TlsTransport::create(loop_, {.key_pair = key_pair_,
                                   .listen_endpoint = free_endpoint_,
                                   .limits{.max_request_count = 16}})
          .value();
};

}  // namespace

std::vector<std::string> generate_seeds() {
  // The repeated offers delay the response until the handler has made its call.
  std::string reverse_call = encode_frames({OfferFrame(), RequestFrame{0, kReverseMethod}});
  for (int count = 0; count < 32; ++count) reverse_call += encode_frames({OfferFrame()});
  reverse_call += encode_frames({ResponseFrame{.stream_id = kListenerStreamBit}});
  for (int count = 0; count < 16; ++count) reverse_call += encode_frames({OfferFrame()});
  return {kToListener + encode_request_frames(), kToListener + reverse_call,
          kToDialler + encode_response_frames()};
}

bool run_input(std::string_view input) {
  static Harness harness;
  if (input.empty()) return false;
  const std::string_view bytes = input.substr(1, kMaxStreamSize);
  return input.front() == kToDialler ? harness.send_to_dialler(bytes)
                                     : harness.send_to_listener(bytes);
}

}  // namespace larkspur::fuzz
