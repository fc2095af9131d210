#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "client/archive/metadata_writer.hpp"
#include "client/archive/output_name.hpp"
#include "client/archive/piece_journal.hpp"
#include "client/archive/staging_area.hpp"
#include "common/core/payload.hpp"

namespace larkspur {

// The file system side of a restore. Files are written in a StagingArea, and get their final names
// once they are durable. No method follows a symbolic link below the output path or replaces an
// existing file. All methods block and are thread-safe; `path` is a path of the manifest, and empty
// for the root.
class OutputTree {
 public:
  using NameSet = std::set<std::string>;

  struct Piece {
    uint64_t offset = 0;
    Slice slice;
    Payload bytes;
    // The partial file has other bytes than zeros in the piece's range.
    bool replaces_data = false;
  };
  // What a file has in the range of a piece: possibly fewer bytes, or wrong ones.
  struct ExistingBytes {
    Payload bytes;
    bool is_known_intact = false;
    bool has_data = false;
  };
  // A regular file of the manifest. Calls that change it must not overlap.
  struct Target {
    std::string path;
    Metadata metadata;
    uint64_t size = 0;
    // Then its partial file is beside its final name, not in the StagingArea.
    bool is_on_other_drive = false;
    bool is_published = false;
    std::string partial_name{};
    bool had_partial = false;
    // Stays open from the first write to the sync. A file that is opened again may be another one,
    // and its sync omits a failed write that was reported in between.
    std::optional<File> partial{};
  };
  using TargetPointer = std::shared_ptr<Target>;

  struct Listing {
    // As they are stored. A lookup by name may also match another case or Unicode normalization
    // form, so only this tells which entries exist.
    NameSet names{};
    bool is_on_other_drive = false;
    // The upload's mode denies its owner a permission, and the directory is to get that mode.
    bool is_protected = false;
  };

  static Result<std::shared_ptr<OutputTree>> open(StagingArea staging);
  OutputTree(StagingArea staging, uint64_t file_system_id);

  // These five do not block.
  bool is_resumed() const { return staging_.is_resumed; }
  bool had_root() const { return staging_.has_output; }
  // Returns whether the drive has reported a failed write without telling the file.
  bool has_drive_failed() const { return has_drive_failed_; }
  TargetPointer make_target(const std::string& path, const Entry& file, bool is_on_other_drive,
                            bool is_published) const;
  // Returns kAlreadyExists for an existing entry that differs from the upload.
  std::unexpected<Error> make_conflict_error(const std::string& path) const;

  // Requires is_portable_name. Does not block.
  std::string get_stored_name(std::string_view manifest_name) const;
  // Returns the stored name of the last component of `path`.
  Result<std::string> find_stored_name(const std::string& path) const;

  // Precedes read_existing. Returns kAlreadyExists if a published entry is no regular file of the
  // target's size.
  Result<> examine_target(const TargetPointer& target) const;
  // Requires `is_published` or `had_partial`.
  Result<ExistingBytes> read_existing(const TargetPointer& target, uint64_t offset,
                                      const Slice& slice) const;
  Result<std::string> read_published(const std::string& path, size_t max_size) const;

  // Leaves a hole where `piece` has a long run of zeros.
  Result<> write_partial(const TargetPointer& target, const Piece& piece);
  // Writes `last_piece`, which may be empty, and sets the size, mode and time.
  Result<> finish_partial(const TargetPointer& target, const Piece& last_piece);
  Result<> publish_partial(const TargetPointer& target);

  Result<> create_directory(const std::string& path, const Metadata& metadata) const;
  // Makes it writable if it is protected.
  Result<Listing> enter_existing_directory(const std::string& path, const Metadata& metadata);
  // The first `internal_size` bytes of the target name entries of the tree, and get their stored
  // names. With `is_listed`, accepts an existing link that has the same target.
  Result<> create_symbolic_link(const std::string& path, const Metadata& metadata,
                                size_t internal_size, bool is_listed);
  Result<> finish_directory(const std::string& path, const Metadata& metadata);

  // Makes the finished partial files durable, and the entries of finished directories.
  Result<> sync_all();
  Result<> check_lock() const { return staging_.check_lock(); }
  // Removes the marks of this restore, and returns false if those of another remain. No other call
  // may run meanwhile.
  Result<bool> remove_staging() { return staging_.release_ownership(); }
  std::vector<std::string> list_warnings() { return metadata_writer_.list_warnings(); }
  // See RestoreResult. No other call may run meanwhile.
  const std::optional<std::filesystem::path>& get_unchecked_device() const {
    return unchecked_device_;
  }

 private:
  // A name in an open directory.
  struct Location {
    File directory;
    std::string name;

    std::filesystem::path get_path() const { return directory.get_path() / name; }
  };

  Result<Location> locate_path(const std::string& path) const;
  Result<File> open_published(const std::string& path, FileAccess access) const;
  Result<std::string> choose_name(const File& directory, std::string_view manifest_name) const;
  Result<std::string> convert_link_target(const File& directory, std::string_view target,
                                          size_t internal_size) const;
  Result<Location> locate_partial(const Target& target) const;
  Result<File> open_partial(const Target& target, FileAccess access) const;
  Result<> examine_published(Target& target) const;
  Result<> examine_partial(Target& target) const;
  Result<> open_device(const File& directory, bool evicts_cache);
  Result<> copy_to_other_drive(const TargetPointer& target);
  Result<> remove_sibling_partials() const;
  Result<> sync_file(const File& file);
  Result<> sync_entry(const File& file);

  StagingArea staging_;
  uint64_t file_system_id_;
  platform::FileSystemTraits traits_;
  bool decomposes_names_;
  PieceJournal journal_;
  MetadataWriter metadata_writer_;
  mutable std::mutex name_mutex_;
  mutable std::map<uint64_t, NameLimits> name_limits_;  // By the id of the file system.
  mutable std::mutex sibling_mutex_;
  mutable std::set<std::filesystem::path> sibling_partials_;  // Those outside the StagingArea.
  std::mutex sync_mutex_;
  std::map<uint64_t, std::optional<File>> devices_;  // Of FUSE drivers, by file system id.
  std::optional<std::filesystem::path> unchecked_device_;
  Result<> drive_outcome_;
  std::atomic<bool> has_drive_failed_ = false;
};

}  // namespace larkspur
