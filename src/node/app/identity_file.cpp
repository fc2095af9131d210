#include "node/app/identity_file.hpp"

#include "common/cli/command_output.hpp"

namespace larkspur::node_app {
namespace {

constexpr int kFormatVersion = 1;

std::optional<std::string> decode_member(const Json& object, const char* key) {
  if (!object.contains(key) || !object[key].is_string()) return std::nullopt;
  return decode_hex(object[key].get<std::string>());
}

std::unexpected<Error> make_damage_error(std::string_view problem) {
  return make_error(ErrorCode::kInvalidDataDirectory,
                    "the identity file is damaged ({}); restore it from a backup", problem);
}

}  // namespace

Result<IdentityFile> IdentityFile::from_json(std::string_view text) {
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.contains("format_version") || !json["format_version"].is_number_unsigned()) {
    return make_damage_error("it is not a JSON object with a format_version");
  }
  if (json["format_version"] != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the identity file has format version {}, but this program supports version "
                      "{}; upgrade the program",
                      json["format_version"].dump(), kFormatVersion);
  }
  const auto network_id = NetworkId::from_bytes(decode_member(json, "network_id").value_or(""));
  const auto seed = KeySeed::from_bytes(decode_member(json, "secret_key").value_or(""));
  if (!network_id || !seed) return make_damage_error("network_id or secret_key is invalid");
  IdentityFile file{.network_id = *network_id, .seed = *seed};
  if (json.contains("certificate")) {
    const auto bytes = decode_member(json, "certificate");
    if (!bytes || !file.certificate.emplace().ParseFromString(*bytes)) {
      return make_damage_error("certificate is invalid");
    }
  }
  return file;
}

std::string IdentityFile::to_json() const {
  Json json = {{"format_version", kFormatVersion},
               {"network_id", network_id.to_hex()},
               {"secret_key", seed.to_hex()}};
  if (certificate) json["certificate"] = encode_hex(certificate->SerializeAsString());
  return json.dump(2) + "\n";
}

Result<NodeIdentity> IdentityFile::to_identity(const NetworkConfig& network) const {
  const KeyPair key_pair = get_ed25519_scheme().derive_key_pair(seed);
  const auto verified = verify_certificate({get_ed25519_scheme(), network}, *certificate);
  if (!verified) return make_damage_error("the network's ledger did not sign its certificate");
  if (verified->key != key_pair.public_key) {
    return make_damage_error("its certificate is for another key");
  }
  return NodeIdentity{verified->id, key_pair, verified->position_limit, *certificate};
}

std::optional<AccountId> IdentityFile::get_payout_account() const {
  wire::Certificate body;
  if (!certificate || !body.ParseFromString(certificate->body())) return std::nullopt;
  return PublicKey::from_bytes(body.payout_account()).transform([](const PublicKey& key) {
    return AccountId{key};
  });
}

}  // namespace larkspur::node_app
