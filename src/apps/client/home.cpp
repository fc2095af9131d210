#include "apps/client/home.hpp"

#include <spdlog/spdlog.h>

#include "apps/client/home_locks.hpp"
#include "core/random.hpp"
#include "platform/process.hpp"

namespace larkspur::client_app {
namespace {

namespace fs = std::filesystem;

Result<> write_secret(const fs::path& path, const Secret& secret, Overwrite overwrite) {
  return write_file(path, secret.to_recovery_key() + "\n", overwrite);
}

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

// Fails if `path` is at or below the mount point of an absent drive.
Result<> check_mounted(fs::path path) {
  const std::vector<fs::path> mount_points = platform::list_mount_points();
  for (; path.has_relative_path() && std::ranges::count(mount_points, path) == 0;
       path = path.parent_path()) {
    if (platform::is_designated_mount_point(path)) {
      return make_error(ErrorCode::kNotFound,
                        "--kit-copy '{}' is on no mounted drive; mount it first", path.string());
    }
  }
  return {};
}

Result<RecoveryKit> read_home_secrets(const fs::path& path) {
  auto kit = RecoveryKit::from_file(path);
  if (!kit && kit.error().code == ErrorCode::kInvalidRecoveryKey)
    kit.error().message += "; `larkspur init --recovery-key FILE` repairs the home";
  return kit;
}

void add_pending_secrets(RecoveryKit& kit, const RecoveryKit& other) {
  if (other.secret != kit.secret) return;
  for (const Secret& secret : other.pending_secrets) {
    if (!kit.contains_secret(secret)) kit.pending_secrets.push_back(secret);
  }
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
  ASSIGN_OR_RETURN(std::optional<Secret> secret, select_secret(recovered));
  if (!secret) secret = Secret{SystemRandom().generate_id<CipherKey>()};
  if (!has_secret()) {
    RETURN_IF_ERROR(check_private(directory_));
    // Of two concurrent calls with different secrets, one fails here.
    RETURN_IF_ERROR(write_secret(get_secret_path(), *secret, Overwrite::kNo));
  }

  RecoveryKit kit = collect_secrets(*secret);
  if (recovered) add_pending_secrets(kit, *recovered);
  RETURN_IF_ERROR(
      replace_secret_file(get_recovery_kit_path(), kit, add_previous_secret(kit).to_text(network)));
  RETURN_IF_ERROR(replace_secret_file(get_secret_path(), kit, secret->to_recovery_key() + "\n"));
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
  if (!newest || (kit && kit->secret.get_generation() > newest->secret.get_generation()))
    newest = kit;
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
  if (newest && recovered->contains_secret(newest->secret)) return newest->secret;
  if (newest && recovered->secret.get_generation() < newest->secret.get_generation()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "`larkspur key rotate` has replaced this recovery key, and home '{}' "
                      "already has a newer one; keep a copy of '{}' instead",
                      directory_.string(), get_recovery_kit_path().string());
  }
  return recovered->secret;
}

RecoveryKit Home::collect_secrets(const Secret& secret) const {
  RecoveryKit kit{secret};
  // An unreadable file is not lost: replace_secret_file keeps it or fails.
  if (const auto next = RecoveryKit::from_file(get_secret_path("next", secret)))
    kit.pending_secrets.push_back(next->secret);
  if (const auto existing = RecoveryKit::from_file(get_recovery_kit_path()))
    add_pending_secrets(kit, *existing);
  return kit;
}

Result<> Home::replace_secret_file(const fs::path& path, const RecoveryKit& kept,
                                   const std::string& text) const {
  ASSIGN_OR_RETURN(const auto existing, read_if_intact(path));
  if (existing) {
    std::vector<Secret> secrets = existing->pending_secrets;
    secrets.push_back(existing->secret);
    for (const Secret& secret : secrets) {
      if (kept.contains_secret(secret)) continue;
      RETURN_IF_ERROR(write_secret(get_secret_path("replaced", secret), secret, Overwrite::kYes));
    }
  } else if (!is_absent(path)) {
    const std::string name = path.filename().string();
    const std::string new_name =
        "corrupt-" + encode_hex(SystemRandom().generate_bytes(4)) + "-" + name;
    RETURN_IF_ERROR(rename_sibling(name, directory_ / new_name, Overwrite::kNo));
    spdlog::warn("'{}' is corrupt and was renamed to '{}'", path.string(), new_name);
  }
  RETURN_IF_ERROR(write_file(path, text, Overwrite::kYes));
  if (!existing || path != get_secret_path()) return {};
  const fs::path next_path = get_secret_path("next", existing->secret);
  std::error_code ignored;
  if (const auto next = RecoveryKit::from_file(next_path); next && next->secret == kept.secret)
    fs::remove(next_path, ignored);
  return {};
}

Result<> Home::ensure_recovery_kit() const {
  ASSIGN_OR_RETURN(const Secret secret, read_secret());
  ASSIGN_OR_RETURN(const auto kit, read_if_intact(get_recovery_kit_path()));
  if (kit && kit->contains_secret(secret)) return {};
  // A symbolic link to a drive that is not mounted stays until the secret changes.
  if (const fs::path path = get_recovery_kit_path(); !is_absent(path)) {
    RETURN_IF_ERROR(describe_failure(platform::resolve_path(path), "open", path));
  }
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  RETURN_IF_ERROR(initialize(network, std::nullopt));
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
  RETURN_IF_ERROR(check_mounted(resolved_parent / path.filename()));
  if (is_absent(path)) return {};
  ASSIGN_OR_RETURN(const RecoveryKit kit, read_secrets());
  const auto is_in_home = [&](const Secret& secret) {
    return kit.contains_secret(secret) || secret == Secret{kit.secret.key} ||
           !is_absent(get_secret_path("replaced", secret));
  };
  const auto status = platform::get_status(path, platform::FollowLink::kNo);
  if (status && status->type == platform::FileType::kRegular) {
    const auto existing = RecoveryKit::from_file(path);
    if (existing && is_in_home(existing->secret) &&
        std::ranges::all_of(existing->pending_secrets, is_in_home)) {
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
  ASSIGN_OR_RETURN(const RecoveryKit kit, read_recovery_secrets());
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  return write_file(path, kit.to_text(network), Overwrite::kYes);
}

Result<> Home::write_rotation_marker(const Secret& new_secret) const {
  ASSIGN_OR_RETURN(const Secret secret, read_secret());
  const RecoveryKit kit = add_previous_secret(RecoveryKit{secret});
  if (kit.contains_secret(new_secret)) return {};
  // The marker lists the secrets of all unreplicated rotations, oldest first.
  std::string keys = kit.secret.to_recovery_key();
  for (const Secret& pending : kit.pending_secrets) keys += " " + pending.to_pending_key();
  return write_file(get_rotation_marker_path(),
                    fmt::format("{} {}\n", keys, new_secret.to_pending_key()), Overwrite::kYes);
}

RecoveryKit Home::add_previous_secret(const RecoveryKit& kit) const {
  auto marker = RecoveryKit::from_file(get_rotation_marker_path());
  if (!marker) return kit;
  const auto current = std::ranges::find(marker->pending_secrets, kit.secret);
  if (current == marker->pending_secrets.end()) return kit;
  marker->pending_secrets.erase(std::next(current), marker->pending_secrets.end());
  std::ranges::copy(kit.pending_secrets, std::back_inserter(marker->pending_secrets));
  return *marker;
}

Result<bool> Home::revert_rotation() const {
  ASSIGN_OR_RETURN(const RecoveryKit kit, read_secrets());
  const RecoveryKit previous = add_previous_secret(kit);
  if (previous.secret == kit.secret) return false;
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  RETURN_IF_ERROR(initialize(network, std::nullopt));
  RETURN_IF_ERROR(replace_secret_file(get_secret_path("next", previous.secret), previous,
                                      kit.secret.to_recovery_key() + "\n"));
  RETURN_IF_ERROR(write_secret(get_secret_path(), previous.secret, Overwrite::kYes));
  const fs::path marker_path = get_rotation_marker_path();
  RETURN_IF_ERROR(describe_failure(platform::remove_tree(marker_path), "remove", marker_path));
  return true;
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
  ASSIGN_OR_RETURN(const RecoveryKit next, RecoveryKit::from_file(path));
  ASSIGN_OR_RETURN(const NetworkConfig network, read_network());
  RETURN_IF_ERROR(initialize(network, std::nullopt));
  return next.secret;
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

Result<RecoveryKit> Home::read_recovery_secrets() const {
  ASSIGN_OR_RETURN(const RecoveryKit kit, read_secrets());
  return add_previous_secret(kit);
}

Result<NetworkConfig> Home::read_network() const {
  RETURN_IF_ERROR(check_initialized(get_network_path()));
  return NetworkConfig::from_file(get_network_path());
}

}  // namespace larkspur::client_app
