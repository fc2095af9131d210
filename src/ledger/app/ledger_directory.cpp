#include "ledger/app/ledger_directory.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/cli/key_file.hpp"
#include "common/core/file.hpp"
#include "common/core/random.hpp"
#include "common/platform/server_file.hpp"
#include "common/platform/server_process.hpp"
#include "ledger/bank_import/text.hpp"

namespace larkspur::ledger_app {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLedgerKeyName = "ledger.key";
constexpr const char* kAdminKeyName = "admin.key";
constexpr const char* kAdminPublicKeyName = "admin.pub";
constexpr const char* kDatabaseUrlName = "database.url";
constexpr std::string_view kSqliteScheme = "sqlite:";
constexpr size_t kMaxFileSize = kMiB;

Result<KeyPair> create_key(const fs::path& path, std::string_view kind) {
  const auto seed = SystemRandom().generate_id<KeySeed>();
  RETURN_IF_ERROR(write_key_file(path, kind, seed));
  return get_ed25519_scheme().derive_key_pair(seed);
}

Result<KeyPair> read_key(const fs::path& path, std::string_view kind) {
  ASSIGN_OR_RETURN(const KeySeed seed, read_key_file(path, kind));
  return get_ed25519_scheme().derive_key_pair(seed);
}

bool is_damaged(const auto& key) {
  return !key && key.error().code != ErrorCode::kUnsupportedVersion;
}

// Two random keys differ in nearly all bytes.
bool is_decayed_copy(std::string_view copy, std::string_view original) {
  size_t difference_count = 0;
  for (size_t index = 0; index < copy.size(); ++index)
    difference_count += copy[index] != original[index] ? 1 : 0;
  return difference_count > 0 && difference_count <= copy.size() / 2;
}

Result<> copy_small_file(const fs::path& source, const fs::path& destination, FileMode mode,
                         Overwrite overwrite, size_t max_size = kMaxFileSize) {
  if (overwrite == Overwrite::kNo && !is_absent(destination)) return {};
  ASSIGN_OR_RETURN(const std::string bytes, read_file(source, max_size));
  return write_file(destination, bytes, overwrite, mode);
}

}  // namespace

Result<> LedgerDirectory::check_owner() const {
  const uint32_t owner_id = platform::get_owner_id(path_).value_or(0);
  if (!platform::is_superuser() || owner_id == 0) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "'{0}' belongs to user id {1}, who could not read files that root creates in "
                    "it; run this command with `sudo -u '#{1}'`",
                    path_.string(), owner_id);
}

Result<NetworkConfig> LedgerDirectory::create_network(NetworkConfig network) const {
  for (const fs::path& path : {get_network_file(), path_ / kLedgerKeyName, path_ / kAdminKeyName}) {
    if (is_absent(path)) continue;
    return make_error(ErrorCode::kAlreadyExists, "'{}' exists; a new network needs a new --dir",
                      path.string());
  }
  RETURN_IF_ERROR(ensure_directory(path_));
  ASSIGN_OR_RETURN(const KeyPair ledger_key, create_key(path_ / kLedgerKeyName, "ledger"));
  ASSIGN_OR_RETURN(const KeyPair admin_key, create_key(path_ / kAdminKeyName, "admin"));
  RETURN_IF_ERROR(write_file(path_ / kAdminPublicKeyName, admin_key.public_key.to_hex() + "\n",
                             Overwrite::kYes, 0644));
  network.id = SystemRandom().generate_id<NetworkId>();
  network.ledger_key = ledger_key.public_key;
  RETURN_IF_ERROR(write_file(get_network_file(), network.to_json(), Overwrite::kNo, 0644));
  return network;
}

Result<> LedgerDirectory::copy_network_file(const LedgerDirectory& destination,
                                            Overwrite overwrite) const {
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  RETURN_IF_ERROR(ensure_directory(destination.path_));
  RETURN_IF_ERROR(
      copy_small_file(get_network_file(), destination.get_network_file(), 0644, overwrite));
  ASSIGN_OR_RETURN(const NetworkConfig destination_network, destination.read_network());
  if (destination_network.id != network.id) {
    return make_error(ErrorCode::kInvalidDataDirectory, "'{}' belongs to another network",
                      destination.path_.string());
  }
  return {};
}

Result<KeyPair> LedgerDirectory::export_admin_access(const LedgerDirectory& destination,
                                                     Overwrite overwrite) const {
  RETURN_IF_ERROR(copy_network_file(destination, Overwrite::kNo));
  const fs::path key_path = destination.path_ / kAdminKeyName;
  if (overwrite == Overwrite::kNo && !is_absent(key_path)) return destination.read_admin_key();
  // create_key reports a file that remains.
  std::error_code ignored_error;
  fs::remove(key_path, ignored_error);
  return create_key(key_path, "admin");
}

Result<> LedgerDirectory::copy_network(const LedgerDirectory& destination,
                                       Overwrite overwrite) const {
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  RETURN_IF_ERROR(read_ledger_key(network));
  RETURN_IF_ERROR(copy_network_file(destination, overwrite));
  // The fault that has damaged the ledger tables may have damaged a key too.
  const std::array<std::pair<const char*, bool>, 3> keys = {
      {{kLedgerKeyName, is_damaged(destination.read_ledger_key(network))},
       {kAdminKeyName, read_admin_key() && is_damaged(destination.read_admin_key())},
       {kAdminPublicKeyName,
        read_admin_public_key() && is_damaged(destination.read_admin_public_key())}}};
  for (const auto& [name, needs_replacement] : keys) {
    if (!needs_replacement || is_absent(destination.path_ / name)) continue;
    RETURN_IF_ERROR(destination.set_aside_file(name));
  }
  if (overwrite == Overwrite::kYes) {
    if (!verify_files(network) || !read_admin_public_key()) {
      return make_error(ErrorCode::kCorruptData,
                        "{}, {} or the bank profiles in '{}' are damaged; copy them from '{}'",
                        kAdminKeyName, kAdminPublicKeyName, path_.string(),
                        destination.path_.string());
    }
  }
  const auto copy_if_present = [&](const fs::path& name, size_t max_size) -> Result<> {
    if (is_absent(path_ / name)) return {};
    return copy_small_file(path_ / name, destination.path_ / name, 0600, overwrite, max_size);
  };
  for (const char* name : {kLedgerKeyName, kAdminKeyName, kAdminPublicKeyName})
    RETURN_IF_ERROR(copy_if_present(name, kMaxFileSize));
  RETURN_IF_ERROR(copy_if_present(get_bank_profile_file().filename(), bank_import::kMaxFileSize));
  // The cache is only a hint, and each census writes it again.
  if (const auto copied = copy_if_present(get_peer_cache_file().filename(), kMaxPeerCacheSize);
      !copied)
    spdlog::warn("continuing without the peer cache: {}", copied.error().message);
  return {};
}

Result<> LedgerDirectory::verify_files(const NetworkConfig& network) const {
  const bool is_backup = !is_absent(get_checksum_file()) || !is_absent(get_key_checksum_file());
  if (is_backup || !is_absent(path_ / kLedgerKeyName)) RETURN_IF_ERROR(read_ledger_key(network));
  if (!is_absent(path_ / kAdminKeyName)) RETURN_IF_ERROR(read_admin_key());
  if (is_backup || !is_absent(path_ / kAdminPublicKeyName))
    RETURN_IF_ERROR(read_admin_public_key());
  const auto profiles = read_file(get_bank_profile_file(), bank_import::kMaxFileSize);
  if (!profiles || nlohmann::json::accept(*profiles)) return {};
  return make_error(ErrorCode::kCorruptData, "'{}' is no JSON", get_bank_profile_file().string());
}

std::vector<std::string> LedgerDirectory::list_decayed_keys(const LedgerDirectory& original) const {
  std::vector<std::string> names;
  const std::array keys = {read_admin_key(), original.read_admin_key()};
  if (keys[0] && keys[1] && is_decayed_copy(keys[0]->seed.get_view(), keys[1]->seed.get_view()))
    names.emplace_back(kAdminKeyName);
  const std::array public_keys = {read_admin_public_key(), original.read_admin_public_key()};
  if (public_keys[0] && public_keys[1] &&
      is_decayed_copy(public_keys[0]->get_view(), public_keys[1]->get_view()))
    names.emplace_back(kAdminPublicKeyName);
  return names;
}

Result<> LedgerDirectory::set_aside_file(const std::string& name) const {
  return rename_sibling(name, path_ / (name + ".damaged"), Overwrite::kYes);
}

Result<NetworkConfig> LedgerDirectory::read_network() const {
  if (!is_absent(get_network_file())) return NetworkConfig::from_file(get_network_file());
  return make_error(ErrorCode::kNotInitialized,
                    "'{}' does not exist; pass --dir, or run `larkspur-ledger init`",
                    get_network_file().string());
}

Result<> LedgerDirectory::write_network(const NetworkConfig& network) const {
  return write_file(get_network_file(), network.to_json(), Overwrite::kYes, 0644);
}

Result<KeyPair> LedgerDirectory::read_ledger_key(const NetworkConfig& network) const {
  ASSIGN_OR_RETURN(const KeyPair key_pair, read_key(path_ / kLedgerKeyName, "ledger"));
  if (key_pair.public_key == network.ledger_key) return key_pair;
  return make_error(ErrorCode::kInvalidDataDirectory, "'{}' is not the ledger key of '{}'",
                    (path_ / kLedgerKeyName).string(), get_network_file().string());
}

Result<KeyPair> LedgerDirectory::read_admin_key() const {
  return read_key(path_ / kAdminKeyName, "admin");
}

Result<PublicKey> LedgerDirectory::read_admin_public_key() const {
  const fs::path path = path_ / kAdminPublicKeyName;
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFileSize));
  if (const auto key = PublicKey::from_hex(trim_text(text))) return *key;
  return make_error(ErrorCode::kCorruptData, "'{}' is not 64 hexadecimal digits", path.string());
}

Result<std::string> LedgerDirectory::resolve_database_url(const std::string& url) const {
  if (!url.empty()) return url;
  std::string recorded = "sqlite:ledger.sqlite";
  if (has_recorded_database()) {
    ASSIGN_OR_RETURN(const std::string text, read_file(path_ / kDatabaseUrlName, kMaxFileSize));
    recorded = trim_text(text);
  }
  if (!recorded.starts_with(kSqliteScheme)) return recorded;
  return std::string(kSqliteScheme) + (path_ / recorded.substr(kSqliteScheme.size())).string();
}

bool LedgerDirectory::has_recorded_database() const { return !is_absent(path_ / kDatabaseUrlName); }

Result<> LedgerDirectory::record_database_url(const std::string& url) const {
  std::string recorded = url;
  if (url.starts_with(kSqliteScheme)) {
    // A path inside the directory is relative, so that a copy never serves the original's ledger
    // tables.
    const fs::path file = fs::absolute(url.substr(kSqliteScheme.size()));
    const fs::path relative = fs::relative(file, path_);
    recorded = std::string(kSqliteScheme) + (*relative.begin() == ".." ? file : relative).string();
  }
  // A restore that has just filled the disk must not fail for an unchanged record.
  if (read_file(path_ / kDatabaseUrlName, recorded.size() + 1) == recorded + "\n") return {};
  return write_file(path_ / kDatabaseUrlName, recorded + "\n", Overwrite::kYes);
}

}  // namespace larkspur::ledger_app
