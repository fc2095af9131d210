#pragma once

#include <filesystem>
#include <optional>

#include "node/app/identity_file.hpp"
#include "node/app/settings.hpp"
#include "node/storage/pinned_directory.hpp"

namespace larkspur::node_app {

// The entries of a data directory.
inline constexpr std::string_view kIdentityFileName = "identity.json";
inline constexpr std::string_view kChunkDirectoryName = "chunks";
inline constexpr std::string_view kStateDirectoryName = "state";
// The node writes this one for the operator's commands.
inline constexpr std::string_view kStatusUrlFileName = "status-url";
// The measured rate in bytes per second, as text.
// `larkspur-node leave` writes one of the two words to this one, and the node polls it.
inline constexpr std::string_view kIntentFileName = "intent";
inline constexpr std::string_view kLeaveIntent = "leave";
inline constexpr std::string_view kStayIntent = "stay";
// The node creates the file with this word, so that the command needs no free space.
inline constexpr std::string_view kNoIntent = "none";
// The node may run as another user than the command.
inline constexpr FileMode kIntentFileMode = 0644;

// Returns the identity in the data directory, or nothing if this is a first start: the directory is
// missing or empty, and `config` has an invitation and no node id. Every other directory without an
// identity of this network is kInvalidDataDirectory. Changes nothing.
Result<std::optional<IdentityFile>> inspect_data_directory(const NodeConfig& config,
                                                           const NetworkConfig& network);

// Returns the unverified id of the node in `directory`, if that has a readable certificate.
std::optional<NodeId> read_node_id(const std::filesystem::path& directory);

// A data directory that this process has locked, and that has a key.
class DataDirectory {
 public:
  // Creates the directory and the key on a first start, unless the file system is unsuitable.
  static Result<DataDirectory> open(const NodeConfig& config, const NetworkConfig& network);

  const storage::PinnedDirectory& get_directory() const { return locked_directory_; }
  const IdentityFile& get_identity_file() const { return identity_file_; }
  Result<> save_identity_file(IdentityFile identity_file);

 private:
  DataDirectory(storage::PinnedDirectory locked_directory, IdentityFile identity_file)
      : locked_directory_(std::move(locked_directory)), identity_file_(std::move(identity_file)) {}

  storage::PinnedDirectory locked_directory_;
  IdentityFile identity_file_;
};

}  // namespace larkspur::node_app
