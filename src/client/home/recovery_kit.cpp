#include "client/home/recovery_kit.hpp"

#include "client/home/pasted_text.hpp"
#include "common/core/file.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kRecoveryKit = R"(Larkspur recovery kit

Keep a copy of this file away from this computer. Without the recovery key, the list of your
uploads, their links and your balance are lost with the computer, and nobody can restore them.
Anyone who has the key can read all your footage and spend your balance.

Recovery key: {}
{}Account:      {}

On a new computer, run:

    larkspur init --recovery-key recovery-kit.txt

It uses the network file below. If you have a newer one, add --network network.json.

{})";
constexpr size_t kMaxRecoveryKitSize = 2 * kMiB;
// Of the braces that a mail may have before the network file, and of those behind it.
constexpr int kMaxStrayBraceCount = 16;

}  // namespace

Result<RecoveryKit> RecoveryKit::from_file(const std::filesystem::path& path) {
  // The message omits the path, which would disclose a key that was given in its place.
  if (path.string().contains(kRecoveryKeyPrefix)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "expected the path of a file that holds the recovery key, not the key itself");
  }
  ASSIGN_OR_RETURN(const std::string text,
                   path == "-" ? File::open_standard_input().read_to_end(kMaxRecoveryKitSize)
                               : read_file(path, kMaxRecoveryKitSize));
  const auto secret = Secret::from_text(text);
  if (secret) return RecoveryKit{*secret, secret->find_pending_secrets(text)};
  return make_error(secret.error().code, "'{}': {}", path.string(), secret.error().message);
}

std::string RecoveryKit::to_text(const NetworkConfig& network) const {
  std::string other_lines;
  for (const Secret& other : other_secrets)
    other_lines += fmt::format("Other key:    {}\n", other.to_pending_key());
  return fmt::format(kRecoveryKit, secret.to_recovery_key(), other_lines,
                     secret.derive_account_id().to_text(), network.to_json());
}

bool RecoveryKit::contains_secret(const Secret& other) const {
  return other == secret || std::ranges::count(other_secrets, other) > 0;
}

std::vector<Secret> RecoveryKit::list_secrets() const {
  std::vector<Secret> secrets = other_secrets;
  secrets.insert(secrets.begin(), secret);
  return secrets;
}

void RecoveryKit::add_secrets(const RecoveryKit& other) {
  for (const Secret& added : other.list_secrets()) {
    if (added.key == secret.key && !contains_secret(added)) other_secrets.push_back(added);
  }
  std::ranges::sort(other_secrets, std::greater(), &Secret::rotated_key);
}

Result<NetworkConfig> read_recovery_kit_network(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string content, read_file(path, kMaxRecoveryKitSize));
  const std::string text = unwrap_lines(content);
  size_t start = text.find('{');
  for (int start_count = 0; start_count < kMaxStrayBraceCount && start != text.npos;
       ++start_count) {
    std::string_view json = std::string_view(text).substr(start);
    for (int end_count = 0; end_count < kMaxStrayBraceCount && json.contains('}'); ++end_count) {
      json = json.substr(0, json.rfind('}') + 1);
      auto network = NetworkConfig::from_json(json);
      if (network || network.error().code == ErrorCode::kUnsupportedVersion) return network;
      json.remove_suffix(1);
    }
    start = text.find('{', start + 1);
  }
  return make_error(ErrorCode::kInvalidNetworkFile,
                    "'{}' does not end with an intact network file; add --network FILE",
                    path.string());
}

}  // namespace larkspur
