#include "apps/client/home.hpp"

#include <cstdlib>

#include "apps/client/pasted_text.hpp"
#include "core/file.hpp"
#include "core/random.hpp"
#include "platform/process.hpp"

namespace larkspur::client_app {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRecoveryKit = R"(Larkspur recovery kit

Keep a copy of this file away from this computer. Without the recovery key, the list of your
uploads, their links and your balance are lost with the computer, and nobody can restore them.
Anyone who has the key can read all your footage and spend your balance.

Recovery key: {}
Account:      {}

On a new computer, run:

    larkspur init --recovery-key recovery-kit.txt

It uses the network file below. If you have a newer one, add --network network.json.

{})";
constexpr size_t kMaxRecoveryKitSize = 2 * kMiB;

Result<> write_secret(const fs::path& path, const Secret& secret, Overwrite overwrite) {
  return write_file(path, secret.to_recovery_key() + "\n", overwrite);
}

}  // namespace

Result<NetworkConfig> read_recovery_kit_network(const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxRecoveryKitSize));
  const size_t start = std::min(text.find('{'), text.size());
  const std::string json = unwrap_lines(text.substr(start));
  auto network = NetworkConfig::from_json(json.substr(0, json.rfind('}') + 1));
  if (network || network.error().code == ErrorCode::kUnsupportedVersion) return network;
  return make_error(ErrorCode::kInvalidNetworkFile,
                    "'{}' does not end with an intact network file; add --network FILE",
                    path.string());
}

Result<Home> Home::locate(const fs::path& directory) {
  if (!directory.empty()) return Home(directory);
  if (const fs::path data = platform::get_user_data_directory(); !data.empty()) {
    return Home(data / "larkspur");
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "HOME, or LOCALAPPDATA on Windows, is not set; pass --home DIR");
}

Result<> Home::initialize(const NetworkConfig& network,
                          std::optional<Secret> recovered_secret) const {
  if (!is_absent(get_network_path())) {
    const auto current = read_network();
    if (!current && current.error().code == ErrorCode::kUnsupportedVersion) {
      return std::unexpected(current.error());
    }
    if (current && (current->id != network.id || current->ledger_key != network.ledger_key)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "home '{}' belongs to network {}; use another --home for network {}",
                        directory_.string(), current->id.to_hex(), network.id.to_hex());
    }
    // A recovery kit holds the file of its day, which the next command updates again.
    if (current && current->sequence > 0 && *current != network && !recovered_secret) {
      RETURN_IF_ERROR(current->check_update(network));
    }
  }
  RETURN_IF_ERROR(ensure_directory(directory_));
  ASSIGN_OR_RETURN(const Secret secret, ensure_secret(recovered_secret));
  RETURN_IF_ERROR(write_file(get_network_path(), network.to_json(), Overwrite::kYes, 0644));
  const AccountId account = secret.derive_account_id();
  return write_file(
      get_recovery_kit_path(),
      fmt::format(kRecoveryKit, secret.to_recovery_key(), account.to_text(), network.to_json()),
      Overwrite::kYes);
}

Result<Secret> Home::ensure_secret(std::optional<Secret> recovered_secret) const {
  if (is_absent(get_secret_path())) {
    if (!is_absent(get_recovery_kit_path())) {
      // The kit may be the last copy of this home's secret.
      ASSIGN_OR_RETURN(const Secret kit_secret, Secret::from_file(get_recovery_kit_path()));
      RETURN_IF_ERROR(write_secret(get_secret_path(), kit_secret, Overwrite::kNo));
    } else if (!recovered_secret && !is_absent(get_state_path())) {
      return make_error(ErrorCode::kNotInitialized,
                        "home '{}' has lost its secret; pass --recovery-key FILE",
                        directory_.string());
    } else {
      const Secret secret =
          recovered_secret.value_or(Secret{SystemRandom().generate_id<CipherKey>()});
      RETURN_IF_ERROR(write_secret(get_secret_path(), secret, Overwrite::kNo));
    }
  }
  ASSIGN_OR_RETURN(const Secret secret, read_secret());
  if (recovered_secret.value_or(secret) == secret) return secret;
  if (recovered_secret->key == secret.key) {
    if (recovered_secret->get_generation() < secret.get_generation()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "`larkspur key rotate` has replaced this recovery key, and home '{}' "
                        "already has a newer one; keep a copy of '{}' instead",
                        directory_.string(), get_recovery_kit_path().string());
    }
    RETURN_IF_ERROR(write_secret(get_secret_path("replaced", secret), secret, Overwrite::kYes));
    RETURN_IF_ERROR(write_secret(get_secret_path(), *recovered_secret, Overwrite::kYes));
    std::error_code ignored;
    const fs::path next_path = get_secret_path("next", secret);
    if (Secret::from_file(next_path) == *recovered_secret) fs::remove(next_path, ignored);
    return *recovered_secret;
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "home '{}' has another secret, which is never overwritten; use another --home",
                    directory_.string());
}

fs::path Home::get_secret_path(std::string_view role, const Secret& secret) const {
  return directory_ / fmt::format("secret-{}-{:.16}.key", role,
                                  secret.derive_account_key_pair().public_key.to_hex());
}

Result<Secret> Home::prepare_next_secret() const {
  ASSIGN_OR_RETURN(const Secret secret, read_secret());
  const fs::path path = get_secret_path("next", secret);
  if (is_absent(path)) {
    auto rotated_key = SystemRandom().generate_id<CipherKey>();
    rotated_key.bytes[0] = secret.get_generation() + 1;
    RETURN_IF_ERROR(write_secret(path, {secret.key, rotated_key}, Overwrite::kNo));
  }
  return Secret::from_file(path);
}

bool Home::has_secret() const { return !is_absent(get_secret_path()); }

Result<> Home::check_initialized(const fs::path& path) const {
  if (!is_absent(path)) return {};
  return make_error(ErrorCode::kNotInitialized,
                    "'{}' does not exist; run `larkspur init --network FILE`, or pass --network "
                    "FILE to read a link without an account",
                    path.string());
}

Result<Secret> Home::read_secret() const {
  RETURN_IF_ERROR(check_initialized(get_secret_path()));
  return Secret::from_file(get_secret_path());
}

Result<NetworkConfig> Home::read_network() const {
  RETURN_IF_ERROR(check_initialized(get_network_path()));
  return NetworkConfig::from_file(get_network_path());
}

}  // namespace larkspur::client_app
