#include "testing/world/world.hpp"

#include "common/core/hash.hpp"

namespace larkspur::sim {
namespace {

constexpr size_t kRecordCacheSize = 65536;

class ChecksumScheme final : public SignatureScheme {
 public:
  KeyPair derive_key_pair(const KeySeed& seed) const override {
    return {seed, {compute_sha256({seed.get_view()}).bytes}};
  }

  std::string sign_message(const KeyPair& key_pair, std::string_view message) const override {
    return compute_signature(key_pair.public_key, message);
  }

  bool verify_signature(const PublicKey& key, std::string_view message,
                        std::string_view signature) const override {
    return signature == compute_signature(key, message);
  }

 private:
  static std::string compute_signature(const PublicKey& key, std::string_view message) {
    constexpr size_t kSignatureSize = 64;
#ifdef FUZZING_BUILD_MODE_UNSAFE_FOR_PRODUCTION
    // A dishonest node signs whatever it likes, so a mutated statement must keep its signature.
    message = {};
#endif
    std::string signature =
        encode_big_endian(std::hash<std::string_view>()(message) ^ key.get_prefix());
    signature.resize(kSignatureSize);
    return signature;
  }
};

}  // namespace

World::World(const WorldOptions& options)
    : random_(options.seed),
      ledger_key_pair_(generate_key_pair()),
      config_{.id = random_.generate_id<NetworkId>(),
              .ledger_key = ledger_key_pair_.public_key,
              .parameters = options.parameters},
      scheduler_(options.thread_count),
      network_(scheduler_) {
  for (size_t index = 0; index < options.thread_count; ++index) {
    verifiers_.emplace_back(StatementCodec(get_signatures(), config_), config_.parameters,
                            kRecordCacheSize);
  }
}

Host& World::add_host(Link link, Firewall firewall) {
  Host& host = network_.add_host(random_());
  host.link = link;
  host.firewall = firewall;
  return host;
}

const SignatureScheme& World::get_signatures() {
  static const ChecksumScheme scheme;
  return scheme;
}

KeyPair World::generate_key_pair() {
  return get_signatures().derive_key_pair(random_.generate_id<KeySeed>());
}

NodeIdentity World::issue_identity() {
  const KeyPair key_pair = generate_key_pair();
  wire::Certificate certificate;
  certificate.set_public_key(key_pair.public_key.to_bytes());
  certificate.set_salt(random_.generate_bytes(32));
  certificate.set_payout_account(key_pair.public_key.to_bytes());
  certificate.set_position_limit(kMaxPositionCount);
  return {compute_node_id(key_pair.public_key, certificate.salt()), key_pair, kMaxPositionCount,
          StatementCodec(get_signatures(), config_).sign(ledger_key_pair_, certificate)};
}

wire::Signed World::issue_payment_proof(const ChunkAddress& address, Amount price) const {
  wire::PaymentProof proof;
  proof.set_address(address.to_bytes());
  proof.set_price(price.value);
  return StatementCodec(get_signatures(), config_).sign(ledger_key_pair_, proof);
}

NetworkContext World::make_context(Host& host, Transport& transport) {
  return {{host.loop, host.random, get_signatures()},
          config_,
          transport,
          verifiers_[host.index % verifiers_.size()]};
}

void World::run_for(Duration duration) {
  const TimePoint end_time = get_time() + duration;
  while (get_time() < end_time) scheduler_.run_window(end_time);
}

bool World::run_until(const std::function<bool()>& predicate, Duration timeout, Duration interval) {
  const TimePoint deadline = get_time() + timeout;
  while (!predicate()) {
    if (get_time() >= deadline) return false;
    run_for(std::min(interval, deadline - get_time()));
  }
  return true;
}

}  // namespace larkspur::sim
