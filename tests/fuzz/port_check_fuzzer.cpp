// Sends a plain connection's first bytes to a real listener that has one shared connection. Their
// key differs in each process, so the input is XORed onto a valid challenge.
#include "common/transport/port_check.hpp"
#include "common/transport/port_probe.hpp"
#include "common/transport/raw_peer_fixture.hpp"
#include "common/transport/tls_transport.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

using namespace transport;

constexpr Duration kTimeout = 30s;
// Shorter than the time after which a listener closes an idle connection.
constexpr Duration kLifetime = 30s;
constexpr size_t kMaxInputSize = 4 * PortCheckKey::kChallengeSize;

class Harness {
 public:
  Harness() {
    while (!peer_.poll_socket()) loop_.run_task(poll_loop());
    peer_.send_frame(OfferFrame());
    // The refusal of this request shows that the offer has been read.
    peer_.send_frame(RequestFrame());
    while (peer_.poll_socket() && peer_.received_frames.empty()) loop_.run_task(poll_loop());
  }

  bool is_expired() const { return loop_.get_time() > start_time_ + kLifetime; }

  bool send_challenge(std::string bytes) {
    const auto key = peer_.get_port_check_key();
    check_invariant(key.has_value(), "the connection has a key");
    const PortCheckKey::Exchange exchange = key->make_exchange(++nonce_);
    for (size_t index = 0; index < std::min(bytes.size(), exchange.challenge.size()); ++index)
      bytes[index] = static_cast<char>(bytes[index] ^ exchange.challenge[index]);
    // Any other first byte starts a TLS handshake.
    bytes.front() = PortCheckKey::kMarker;
    const std::string response = loop_
                                     .run_task(probe_port(loop_, *transport_->get_listen_endpoint(),
                                                          std::nullopt, kTimeout, bytes))
                                     .response;
    check_invariant(response.empty() ||
                        (bytes.starts_with(exchange.challenge) && response == exchange.response),
                    "only a valid challenge gets bytes, and only its response");
    check_invariant(peer_.poll_socket() && !peer_.failure, "the shared connection stays open");
    check_invariant(transport_->get_statistics().connection_count == 1,
                    "the plain connection is closed");
    return !response.empty();
  }

 private:
  Task<> poll_loop() { co_await sleep_for(loop_, 1us); }

  const KeyPair key_pair_ = get_ed25519_scheme().derive_key_pair({});
  uint64_t nonce_ = 0;
  AsioLoop loop_;
  const TimePoint start_time_ = loop_.get_time();
  std::unique_ptr<TlsTransport> transport_ =
      TlsTransport::create(loop_, {.key_pair = key_pair_,
                                   .listen_endpoint = Endpoint{IpAddress::from_v4(0x7f000001), 0}})
          .value();
  RawPeer peer_{open_dialling_socket(*transport_->get_listen_endpoint(), std::nullopt).value(),
                TlsRole::kDialler, key_pair_};
};

}  // namespace

std::vector<std::string> generate_seeds() { return {std::string(PortCheckKey::kChallengeSize, 0)}; }

bool run_input(std::string_view input) {
  static std::optional<Harness> harness;
  if (!harness || harness->is_expired()) harness.emplace();
  return !input.empty() && harness->send_challenge(std::string(input.substr(0, kMaxInputSize)));
}

}  // namespace larkspur::fuzz
