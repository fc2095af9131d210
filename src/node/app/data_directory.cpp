#include "node/app/data_directory.hpp"

#include <spdlog/spdlog.h>

#include "common/core/random.hpp"
#include "node/storage/segment_directory.hpp"

namespace larkspur::node_app {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxIdentityFileSize = 16 * kKiB;

std::unexpected<Error> make_directory_error(const NodeConfig& config, std::string_view problem) {
  return make_error(ErrorCode::kInvalidDataDirectory, "data directory '{}' {}",
                    config.data_directory.string(), problem);
}

// These may be in a directory that counts as empty.
bool is_ignorable(const fs::path& entry, const NodeConfig& config) {
  std::error_code ignored;
  const bool is_interrupted_write =
      entry.stem() == kIdentityFileName || entry.filename() == storage::kProbeFileName;
  return entry.filename() == "lost+found" || is_interrupted_write ||
         fs::equivalent(entry, config.network_file, ignored) ||
         fs::equivalent(entry, config.config_file, ignored);
}

Result<> check_first_start(const NodeConfig& config) {
  std::error_code error;
  const bool is_missing = !fs::exists(config.data_directory, error);
  if (fs::exists(config.data_directory / kChunkDirectoryName, error)) {
    return make_directory_error(
        config, fmt::format("has chunks but no {}; restore that file from a backup, or give a new "
                            "node an empty directory",
                            kIdentityFileName));
  }
  for (const auto& entry : fs::directory_iterator(config.data_directory, error)) {
    if (is_ignorable(entry, config)) continue;
    return make_directory_error(
        config, fmt::format("has no {} and is not empty (it contains '{}'); a new node needs an "
                            "empty directory",
                            kIdentityFileName, entry.path().filename().string()));
  }
  if (error && !is_missing)
    return make_directory_error(config, "is unreadable: " + error.message());
  if (!config.node_id && !config.invitation_token.empty()) return {};
  return make_directory_error(
      config, fmt::format("{}; check the path and that its disk is mounted. To create a new node, "
                          "{}give --invite and --payout-account",
                          is_missing ? "does not exist" : "has no identity",
                          config.node_id ? "remove the node_id setting and " : ""));
}

Result<> check_identity(const IdentityFile& file, const NodeConfig& config,
                        const NetworkConfig& network) {
  if (file.network_id != network.id) {
    return make_directory_error(
        config,
        fmt::format("belongs to network {}, but '{}' describes network {}",
                    file.network_id.to_hex(), config.network_file.string(), network.id.to_hex()));
  }
  std::optional<NodeId> id;
  if (file.certificate) {
    ASSIGN_OR_RETURN(const NodeIdentity identity, file.to_identity(network));
    id = identity.id;
  }
  if (!config.node_id || config.node_id == id) return {};
  return make_directory_error(
      config,
      fmt::format("belongs to {}, but the node_id setting is {}",
                  id ? "node " + id->to_hex() : "an unregistered node", config.node_id->to_hex()));
}

}  // namespace

Result<std::optional<IdentityFile>> inspect_data_directory(const NodeConfig& config,
                                                           const NetworkConfig& network) {
  const auto text = read_file(config.data_directory / kIdentityFileName, kMaxIdentityFileSize);
  std::optional<IdentityFile> file;
  if (text) {
    ASSIGN_OR_RETURN(file, IdentityFile::from_json(*text));
    RETURN_IF_ERROR(check_identity(*file, config, network));
  } else if (text.error().code == ErrorCode::kNotFound) {
    RETURN_IF_ERROR(check_first_start(config));
  } else {
    return make_directory_error(config, "is unreadable: " + text.error().message);
  }
  const bool is_registered = file && file->certificate;
  if (!is_registered && (config.invitation_token.empty() || !config.payout_account)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the node is not registered yet, so it needs --invite and --payout-account");
  }
  return file;
}

std::optional<NodeId> read_node_id(const fs::path& directory) {
  const auto file = IdentityFile::from_json(
      read_file(directory / kIdentityFileName, kMaxIdentityFileSize).value_or(""));
  if (!file || !file->certificate) return std::nullopt;
  const auto certificate = parse_message<wire::Certificate>(file->certificate->body());
  if (!certificate) return std::nullopt;
  return compute_node_id(get_ed25519_scheme().derive_key_pair(file->seed).public_key,
                         certificate->salt());
}

Result<DataDirectory> DataDirectory::open(const NodeConfig& config, const NetworkConfig& network) {
  // The first inspection keeps a refused start from creating the directory. Only the second one,
  // under the lock, excludes a concurrent first start.
  RETURN_IF_ERROR(inspect_data_directory(config, network));
  RETURN_IF_ERROR(ensure_directory(config.data_directory));
  ASSIGN_OR_RETURN(auto directory, storage::PinnedDirectory::open(config.data_directory));
  if (const auto locked = directory.lock(); !locked) {
    if (locked.error().code != ErrorCode::kBusy) return std::unexpected(locked.error());
    return make_directory_error(config, "is in use by another larkspur-node process");
  }
  ASSIGN_OR_RETURN(auto file, inspect_data_directory(config, network));
  // The chunk store would refuse the file system only after the invitation is used.
  if (!file || !file->certificate) {
    RETURN_IF_ERROR(storage::SegmentDirectory(directory, storage::sync_file_data).probe_disk());
  }
  if (!file) {
    spdlog::warn("creating a new node identity in '{}'", config.data_directory.string());
    file = {.network_id = network.id, .seed = SystemRandom().generate_id<KeySeed>()};
    RETURN_IF_ERROR(
        write_file(config.data_directory / kIdentityFileName, file->to_json(), Overwrite::kNo));
  }
  return DataDirectory(std::move(directory), std::move(*file));
}

Result<> DataDirectory::save_identity_file(IdentityFile identity_file) {
  RETURN_IF_ERROR(write_file(locked_directory_.get_path() / kIdentityFileName,
                             identity_file.to_json(), Overwrite::kYes));
  identity_file_ = std::move(identity_file);
  return {};
}

}  // namespace larkspur::node_app
