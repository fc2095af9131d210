#include "client/home/home.hpp"

#include <spdlog/spdlog.h>

#include "client/archive/mount_point_log.hpp"
#include "client/home/home_locks.hpp"
#include "common/core/random.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSecretLockTimeout = 3s;

// FAT and exFAT give every file the mode of their mount.
Result<> check_private(const fs::path& directory) {
  const fs::path path = directory / "init.lock";
  ASSIGN_OR_RETURN(const LockFile probe, LockFile::acquire(path));
  if (!platform::is_world_readable(path)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "every user of this computer could read a secret in '{}'; use a --home on "
                    "another drive, or mount this one with umask=077",
                    directory.string());
}

Result<RecoveryKit> read_home_secrets(const fs::path& path) {
  auto kit = RecoveryKit::from_file(path);
  if (!kit && kit.error().code == ErrorCode::kInvalidRecoveryKey)
    kit.error().message += "; `larkspur init --recovery-key FILE` repairs the home";
  return kit;
}

// Returns nullopt if `path` is absent, a dangling symbolic link, or damaged.
Result<std::optional<RecoveryKit>> read_if_intact(const fs::path& path) {
  if (is_absent(path)) return std::nullopt;
  auto kit = RecoveryKit::from_file(path);
  if (!kit && (kit.error().code == ErrorCode::kInvalidRecoveryKey ||
               kit.error().code == ErrorCode::kNotFound)) {
    return std::nullopt;
  }
  return kit;
}

// A damaged content of `path` stays under another name.
Result<> replace_secret_file(const fs::path& path, const std::string& text) {
  ASSIGN_OR_RETURN(const auto existing, read_if_intact(path));
  if (!existing && !is_absent(path)) {
    const std::string name = path.filename().string();
    const std::string new_name =
        "corrupt-" + encode_hex(SystemRandom().generate_bytes(4)) + "-" + name;
    RETURN_IF_ERROR(rename_sibling(name, path.parent_path() / new_name, Overwrite::kNo));
    spdlog::warn("'{}' is corrupt and was renamed to '{}'", path.string(), new_name);
  }
  return write_file(path, text, Overwrite::kYes);
}

bool has_regular_type(const fs::path& path) {
  const auto status = platform::get_status(path, platform::FollowLink::kNo);
  return status && status->type == platform::FileType::kRegular;
}

std::string format_secret_file(const Secret& secret) { return secret.to_recovery_key() + "\n"; }

}  // namespace

Result<Home> Home::locate(const fs::path& directory) {
  if (!directory.empty()) return Home(directory);
  if (const fs::path data = platform::get_user_data_directory(); !data.empty()) {
    return Home(data / "larkspur");
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "HOME, or LOCALAPPDATA on Windows, is not set; pass --home DIR");
}

Result<> Home::initialize(const NetworkConfig& network,
                          const std::optional<RecoveryKit>& recovered) const {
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
    if (current && current->sequence > 0 && *current != network && !recovered) {
      RETURN_IF_ERROR(current->check_update(network));
    }
  }
  RETURN_IF_ERROR(ensure_directory(directory_));
  if (!has_secret()) RETURN_IF_ERROR(check_private(directory_));
  ASSIGN_OR_RETURN(const SecretLock lock, lock_secrets());
  ASSIGN_OR_RETURN(const std::optional<Secret> secret, select_secret(recovered));
  RecoveryKit kit{secret.value_or(Secret{SystemRandom().generate_id<CipherKey>()})};
  if (recovered) kit.add_secrets(*recovered);
  RETURN_IF_ERROR(write_secrets(lock, kit, network));
  return write_file(get_network_path(), network.to_json(), Overwrite::kYes, 0644);
}

Result<std::optional<Secret>> Home::select_secret(
    const std::optional<RecoveryKit>& recovered) const {
  ASSIGN_OR_RETURN(auto newest, read_if_intact(get_secret_path()));
  ASSIGN_OR_RETURN(const auto kit, read_if_intact(get_recovery_kit_path()));
  if (newest && kit && newest->secret.key != kit->secret.key) {
    return make_error(ErrorCode::kAlreadyExists,
                      "'{}' is the recovery kit of another account than this home's, and is never "
                      "overwritten; move it out of the home, and use it with another --home",
                      get_recovery_kit_path().string());
  }
  if (!newest) newest = kit;
  if (!recovered) {
    if (newest) return newest->secret;
    for (const fs::path& path : {get_secret_path(), get_recovery_kit_path()}) {
      if (!is_absent(path)) RETURN_IF_ERROR(read_home_secrets(path));
    }
    if (is_absent(get_state_path())) return std::nullopt;
    return make_error(ErrorCode::kNotInitialized,
                      "home '{}' has lost its secret; pass --recovery-key FILE",
                      directory_.string());
  }
  if (newest && recovered->secret.key != newest->secret.key) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "home '{}' has another secret, which is never overwritten; use another --home",
        directory_.string());
  }
  return newest.value_or(*recovered).secret;
}

Result<RecoveryKit> Home::collect_secrets(const Secret& secret) const {
  RecoveryKit kit{secret};
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename().string();
    const bool is_secret_file = name.starts_with("secret") && name.ends_with(".key");
    if (!is_secret_file && name != get_recovery_kit_path().filename()) continue;
    // An unreadable file is not lost: replace_secret_file keeps it or fails.
    if (const auto other = RecoveryKit::from_file(entry->path())) kit.add_secrets(*other);
  }
  if (error) return make_file_error(error, "list", directory_);
  return kit;
}

Result<SecretLock> Home::lock_secrets() const {
  auto lock = std::make_shared<sqlite::WriterLock>(get_secret_path(), kSecretLockTimeout);
  const Result<> result = lock->acquire();
  if (result) return lock;
  if (result.error().code != ErrorCode::kBusy) return std::unexpected(result.error());
  return make_error(ErrorCode::kBusy, "another `init` or `key rotate` is running in home '{}'",
                    directory_.string());
}

Result<> Home::write_other_secrets(const RecoveryKit& kit) const {
  for (const Secret& secret : kit.other_secrets) {
    const fs::path path = get_secret_path("other", secret);
    if (!RecoveryKit::from_file(path))
      RETURN_IF_ERROR(replace_secret_file(path, format_secret_file(secret)));
  }
  return {};
}

Result<> Home::write_recovery_kit(const SecretLock& /*lock*/, const RecoveryKit& added,
                                  const NetworkConfig& network) const {
  ASSIGN_OR_RETURN(RecoveryKit kit, collect_secrets(added.secret));
  kit.add_secrets(added);
  // collect_secrets ignores read errors and other accounts, which a file that is replaced must not.
  RETURN_IF_ERROR(select_secret(kit));
  for (const fs::path& path : {get_secret_path(), get_recovery_kit_path()}) {
    ASSIGN_OR_RETURN(const auto existing, read_if_intact(path));
    if (existing) kit.add_secrets(*existing);
  }
  RETURN_IF_ERROR(write_other_secrets(kit));
  return replace_secret_file(get_recovery_kit_path(), kit.to_text(network));
}

Result<> Home::write_secrets(const SecretLock& lock, const RecoveryKit& added,
                             const NetworkConfig& network) const {
  RETURN_IF_ERROR(write_recovery_kit(lock, added, network));
  RETURN_IF_ERROR(replace_secret_file(get_secret_path(), format_secret_file(added.secret)));
  std::error_code ignored;
  fs::remove(get_secret_path("other", added.secret), ignored);
  return {};
}

Result<> Home::adopt_secret(const SecretLock& lock, const Secret& secret) const {
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  return write_secrets(lock, {secret}, network);
}

Result<> Home::rewrite_recovery_kit() const {
  ASSIGN_OR_RETURN(const SecretLock lock, lock_secrets());
  ASSIGN_OR_RETURN(const Secret secret, read_secret());
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  return write_recovery_kit(lock, {secret}, network);
}

Result<> Home::update_kit_network() const {
  // Writing the kit would replace a symbolic link, and under `sudo` change its owner.
  const fs::path path = get_recovery_kit_path();
  if (!has_regular_type(path) || !platform::is_owned_by_user(path)) return {};
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  ASSIGN_OR_RETURN(const auto kit_network, read_recovery_kit_network(path));
  if (kit_network.sequence >= network.sequence) return {};
  return rewrite_recovery_kit();
}

Result<> Home::ensure_recovery_kit() const {
  ASSIGN_OR_RETURN(const Secret secret, read_secret());
  ASSIGN_OR_RETURN(const auto kit, read_if_intact(get_recovery_kit_path()));
  if (kit && kit->contains_secret(secret)) return {};
  // A symbolic link to a drive that is not mounted stays until the secret changes.
  if (const fs::path path = get_recovery_kit_path(); !is_absent(path)) {
    RETURN_IF_ERROR(describe_failure(platform::resolve_path(path), "open", path));
  }
  RETURN_IF_ERROR(rewrite_recovery_kit());
  spdlog::warn(
      "'{}' lacked this home's secret and was written again; copy it to a safe place AWAY FROM "
      "THIS COMPUTER",
      get_recovery_kit_path().string());
  return {};
}

Result<> Home::check_kit_copy_path(const fs::path& path) const {
  const fs::path parent = get_parent_directory(path);
  ASSIGN_OR_RETURN(const fs::path resolved_parent,
                   describe_failure(platform::resolve_path(parent), "open", parent));
  ASSIGN_OR_RETURN(const fs::path home,
                   describe_failure(platform::resolve_path(directory_), "open", directory_));
  if (path == "-" || std::ranges::mismatch(home, resolved_parent).in1 == home.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--kit-copy '{}' is not a file outside the home; use another drive",
                      path.string());
  }
  RETURN_IF_ERROR(MountPointLog(directory_)
                      .check_drive_present(resolved_parent / path.filename(),
                                           MountPointLog::Entries::kShowNothing));
  if (is_absent(path)) return {};
  ASSIGN_OR_RETURN(const RecoveryKit kit, read_secrets());
  const auto is_in_home = [&](const Secret& secret) {
    return kit.contains_secret(secret) || secret == Secret{kit.secret.key};
  };
  if (has_regular_type(path)) {
    const auto existing = RecoveryKit::from_file(path);
    if (existing && is_in_home(existing->secret) &&
        std::ranges::all_of(existing->other_secrets, is_in_home)) {
      return {};
    }
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "--kit-copy '{}' exists and is not an earlier kit of this home, so it is never "
                    "overwritten; name a new file",
                    path.string());
}

Result<> Home::write_kit_copy(const fs::path& path) const {
  RETURN_IF_ERROR(check_kit_copy_path(path));
  ASSIGN_OR_RETURN(const RecoveryKit kit, read_secrets());
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  return write_file(path, kit.to_text(network), Overwrite::kYes);
}

fs::path Home::get_secret_path(std::string_view role, const Secret& secret) const {
  return directory_ / fmt::format("secret-{}-{:.16}.key", role,
                                  secret.derive_account_key_pair().public_key.to_hex());
}

Result<Rotation> Home::begin_rotation(const SecretLock& lock) const {
  RETURN_IF_ERROR(end_rotation(lock));
  ASSIGN_OR_RETURN(const Secret secret, read_secret());
  auto rotated_key = SystemRandom().generate_id<CipherKey>();
  rotated_key.bytes[0] = secret.get_generation() + 1;
  const Secret new_secret{secret.key, rotated_key};
  RETURN_IF_ERROR(
      replace_secret_file(get_secret_path("next", secret), format_secret_file(new_secret)));
  return Rotation{secret, new_secret};
}

Result<std::optional<Rotation>> Home::read_unfinished_rotation() const {
  ASSIGN_OR_RETURN(const RecoveryKit kit, read_secrets());
  for (const Secret& secret : kit.list_secrets()) {
    ASSIGN_OR_RETURN(const auto next, read_if_intact(get_secret_path("next", secret)));
    if (next) return Rotation{secret, next->secret};
  }
  return std::nullopt;
}

Result<> Home::end_rotation(const SecretLock& /*lock*/) const {
  // A home of 0.2.0 may have several.
  while (true) {
    ASSIGN_OR_RETURN(const auto rotation, read_unfinished_rotation());
    if (!rotation) return {};
    ASSIGN_OR_RETURN(RecoveryKit kit, read_secrets());
    kit.add_secrets({rotation->new_secret});
    RETURN_IF_ERROR(write_other_secrets(kit));
    const fs::path path = get_secret_path("next", rotation->old_secret);
    RETURN_IF_ERROR(describe_failure(platform::remove_tree(path), "remove", path));
  }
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
  ASSIGN_OR_RETURN(const RecoveryKit kit, read_home_secrets(get_secret_path()));
  return kit.secret;
}

Result<RecoveryKit> Home::read_secrets() const {
  ASSIGN_OR_RETURN(const Secret secret, read_secret());
  return collect_secrets(secret);
}

Result<NetworkConfig> Home::read_network() const {
  RETURN_IF_ERROR(check_initialized(get_network_path()));
  return NetworkConfig::from_file(get_network_path());
}

}  // namespace larkspur
