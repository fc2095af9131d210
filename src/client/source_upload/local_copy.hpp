#pragma once

#include "client/network_session/job.hpp"
#include "client/source_upload/source_record.hpp"

// Verified copies of a card on local drives. See docs/design/offload.md.
namespace larkspur {

inline constexpr size_t kMaxLocalCopyCount = 3;

struct LocalCopy {
  std::filesystem::path path;
  // It was read back equal to the card, and nothing since has shown it to be absent or damaged.
  bool is_verified = false;
  std::optional<Error> error{};  // Not set for a copy whose drive was removed afterwards.
};

struct CopyOptions {
  std::vector<std::filesystem::path> directories;  // From resolve_existing_prefix.
  std::string name;
  bool is_update = false;  // An existing copy may have files that the source lacks.
  bool trusts_cache = false;
  bool adds_number = false;  // If DIR/NAME has other content, the copy is "DIR/NAME (2)".
  // Runs once no drive has refused the copy, before the first byte is written.
  std::function<void()> on_accepted = [] {};
};

// Makes later copies to the resolved `directory` wait for the drive that it is on now. Blocks.
void record_mount_points(const Home& home, const std::filesystem::path& directory);

// Fails for an invalid name, and if a copy would overlap another or the resolved source `root`.
Result<> check_copy_paths(const std::filesystem::path& root, const CopyOptions& options);

// Copies `source`, and gives each copy of a directory an
// ASC MHL generation. Keeps `copies` current. Writes no file unless every copy can start, and then
// succeeds if one does. Returns kNotFound if the drive of a directory is absent.
Task<Result<SourceRecord>> copy_source(Job& job, const SourceSnapshot& source,
                                       SourceIdentity identity, CopyOptions options,
                                       std::vector<LocalCopy>& copies);

}  // namespace larkspur
