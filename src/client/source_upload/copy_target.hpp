#pragma once

#include "client/source_upload/copy_staging.hpp"

namespace larkspur {

// A part of an entry of a SourceRecord. An entry without bytes has one empty range.
struct EntryRange {
  size_t entry_index = 0;
  uint64_t offset = 0;  // A multiple of kPieceSize.
  size_t size = 0;
};

// Reads ranges from their device, and compares them with the checksums of a record. Blocks.
class RangeChecker {
 public:
  // With `trusts_cache`, it accepts a cache that it cannot empty.
  explicit RangeChecker(bool trusts_cache) : trusts_cache_(trusts_cache) {}

  // `file` is the entry of `range` on the card, and `path` is its file in a copy.
  Result<bool> compare_range(const SourceRecord& record, const EntryRange& range,
                             const SourceEntry& file);
  Result<bool> compare_copy_range(const SourceRecord& record, const EntryRange& range,
                                  const std::filesystem::path& path);
  // Must follow a write, which fills the cache of the device again.
  void forget_evictions() { evictor_ = {}; }
  // Returns the first file whose cache it has accepted.
  const std::optional<std::string>& get_cached_path() const { return cached_path_; }

 private:
  bool trusts_cache_;
  CacheEvictor evictor_;
  std::optional<std::string> cached_path_;
};

// One local copy while it is made. The entries that it lacks are written to a staging directory,
// and get their names only once the whole copy is verified. It never changes an existing file. The
// methods block, and are called in the order of their declarations.
class CopyTarget {
 public:
  // Returns kAlreadyExists if an entry of `path` differs from that of the card in its type, its
  // size or a sample.
  static Result<std::shared_ptr<CopyTarget>> open(std::shared_ptr<const SourceRecord> record,
                                                  const std::filesystem::path& path,
                                                  bool trusts_cache);
  CopyTarget(std::shared_ptr<const SourceRecord> record, std::filesystem::path path, File directory,
             bool trusts_cache);

  const std::filesystem::path& get_path() const { return path_; }

  // Keeps the whole files of an earlier attempt. Fails if the others do not fit.
  Result<> prepare_staging();
  // See adopt_partial_copy.
  const std::string& get_leftover_description() const { return leftover_description_; }
  // The ranges come in walk order.
  Result<> write_range(const EntryRange& range, std::string_view bytes);
  Result<> sync_entries();
  // Deletes a staged file that differs, and continues.
  Result<> check_range(const EntryRange& range);
  // Returns kHashMismatch if check_range has deleted a file since prepare_staging.
  Result<> check_complete() const;
  Result<> commit_entries();
  // After a failed write, a cache may answer for any staged file with bytes that the drive lacks.
  void remove_staging();
  void release_staging() { lock_.reset(); }

 private:
  enum class EntryState : uint8_t {
    kAbsent,
    kStaged,
    kPresent,   // Under its final name.
    kExtended,  // A chain file to which the copy has added generations.
  };

  // Both are relative to `directory_`.
  std::string get_final_name(const SourceEntry& entry) const;
  std::string get_staged_name(const SourceEntry& entry) const;
  std::filesystem::path get_full_path(const std::string& name) const;

  Result<EntryState> examine_existing_entry(size_t index) const;
  Result<> check_names() const;
  Result<> check_symbolic_links() const;
  Result<> create_entry(const SourceEntry& entry);
  Result<File> open_staged_entry(const SourceEntry& entry, FileAccess access) const;
  Result<> finish_entry(const SourceEntry& entry, File file) const;
  std::unexpected<Error> make_conflict_error(const SourceEntry& entry) const;
  Result<> sync_existing_file(const SourceEntry& entry) const;

  std::shared_ptr<const SourceRecord> record_;
  std::filesystem::path path_;
  // The parent of `path_`. All writes go through it, so none lands below an unmounted drive.
  File directory_;
  std::string staging_name_;
  bool has_staging_ = false;
  std::optional<LockFile> lock_;
  std::string leftover_description_;
  platform::FileSystemTraits traits_;
  std::vector<EntryState> states_;
  std::optional<File> open_file_;
  RangeChecker checker_;
};

// Returns the error for the existing `path`, which `reason` shows to be no copy of the source.
std::unexpected<Error> make_foreign_copy_error(const std::filesystem::path& path,
                                               std::string_view reason);

}  // namespace larkspur
