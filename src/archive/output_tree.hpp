#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string>

#include "archive/metadata_writer.hpp"
#include "archive/piece_journal.hpp"
#include "archive/staging_area.hpp"
#include "core/payload.hpp"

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
  enum class Version { kPartial, kPublished };

  static Result<std::shared_ptr<OutputTree>> open(StagingArea staging);
  explicit OutputTree(StagingArea staging);

  // These three do not block.
  bool is_resumed() const { return staging_.is_resumed; }
  bool had_root() const { return staging_.has_output; }
  std::string get_stored_name(std::string_view manifest_name) const;

  // Returns kAlreadyExists unless the existing entry is a regular file of `size` bytes.
  Result<> check_published_size(const std::string& path, uint64_t size) const;
  // Returns kAlreadyExists for an existing entry that differs from the upload. Does not block.
  std::unexpected<Error> make_conflict_error(const std::string& path) const;
  Result<ExistingBytes> read_existing(const std::string& path, Version version, uint64_t offset,
                                      const Slice& slice) const;

  // Leaves a hole where `piece` has a long run of zeros.
  Result<> write_partial(const std::string& path, const Piece& piece);
  // Writes `last_piece`, which may be empty, and sets the size, mode and time.
  Result<> finish_partial(const std::string& path, const Metadata& metadata, uint64_t size,
                          const Piece& last_piece);
  Result<> publish_partial(const std::string& path) const;

  Result<> create_directory(const std::string& path, const Metadata& metadata) const;
  // Returns the names as they are stored. A lookup by name may also match another case or Unicode
  // normalization form, so only this tells which entries exist.
  Result<NameSet> list_names(const std::string& path) const;
  // With `is_listed`, accepts an existing link that has the same target.
  Result<> create_symbolic_link(const std::string& path, const Metadata& metadata, bool is_listed);
  Result<> finish_directory(const std::string& path, const Metadata& metadata);

  // Makes the finished partial files durable, and the entries of finished directories.
  Result<> sync_all();
  // Removes the marks of an unfinished restore. No other call may run meanwhile.
  Result<> remove_staging();
  std::vector<std::string> list_warnings() { return metadata_writer_.list_warnings(); }

 private:
  // A name in an open directory.
  struct Location {
    File directory;
    std::string name;

    std::filesystem::path get_path() const { return directory.get_path() / name; }
  };

  Result<Location> locate_path(const std::string& path) const;
  Result<File> open_published(const std::string& path, FileAccess access) const;
  Result<File> open_partial(const std::string& path) const;
  Result<> write_piece(const File& file, const Piece& piece);
  Result<> sync_entry(const File& file) const;

  StagingArea staging_;
  platform::FileSystemTraits traits_;
  bool decomposes_names_;
  PieceJournal journal_;
  MetadataWriter metadata_writer_;
};

}  // namespace larkspur
