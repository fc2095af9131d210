#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <string>

#include "archive/link.hpp"
#include "core/file.hpp"

namespace larkspur {

// The file system side of a restore. Files are written under temporary names that identify the
// link, which lets a later run resume, and get their final names once they are durable. No method
// follows a symbolic link below the output path or replaces an existing file. All methods block
// and are thread-safe; `path` is relative to the output path, and empty for the root.
class OutputTree {
 public:
  using NameSet = std::set<std::string>;

  // Returns kAlreadyExists unless `output_path` is absent, an empty directory for a tree, or an
  // unfinished restore of `root`. Returns kDiskFull if a new restore cannot fit.
  static Result<std::shared_ptr<const OutputTree>> open(const std::filesystem::path& output_path,
                                                        const Entry& root);

  OutputTree(File base, std::string root_name, File lock, std::string staging_name,
             bool is_resumed);

  bool is_resumed() const { return is_resumed_; }
  // Returns kAlreadyExists unless an earlier run completed the existing file.
  Result<> check_completed_file(const std::string& path, const Metadata& metadata,
                                uint64_t size) const;

  // Returns the bytes that an earlier run left in the range: possibly none, or wrong ones.
  Result<Payload> read_partial(const std::string& path, uint64_t offset, size_t length) const;
  Result<> write_partial(const std::string& path, uint64_t offset, const Payload& bytes) const;
  // Sets the size, mode and time, after writing `prefix` at offset 0. Creates the partial file if
  // nothing was written yet.
  Result<> finish_partial(const std::string& path, const Metadata& metadata, uint64_t size,
                          const Payload& prefix) const;
  Result<> publish_partial(const std::string& path) const;

  Result<> create_directory(const std::string& path) const;
  // Returns the names as they are stored. A lookup by name may also match another case or Unicode
  // normalization form, so only this tells which entries an earlier run created.
  Result<NameSet> list_names(const std::string& path) const;
  // With `is_listed`, accepts an existing link that has the same target.
  Result<> create_symbolic_link(const std::string& path, const Metadata& metadata,
                                bool is_listed) const;
  Result<> set_directory_metadata(const std::string& path, const Metadata& metadata) const;

  // Makes the finished partial files durable, and the entries of finished directories.
  Result<> sync_all() const;
  // Removes the marks of an unfinished restore.
  Result<> remove_staging() const;

 private:
  // A name in an open directory.
  struct Location {
    File directory;
    std::string name;

    std::filesystem::path get_path() const { return directory.get_path() / name; }
  };

  bool is_tree() const { return root_name_.empty(); }
  Result<Location> locate_path(const std::string& path) const;
  Result<File> open_directory(const std::string& path) const;
  std::string get_partial_name(const std::string& path) const;
  Result<File> open_partial(const std::string& path) const;
  Result<> finish_entry(const File& file, const Metadata& metadata) const;

  File base_;              // The output directory of a tree; otherwise the output path's parent.
  std::string root_name_;  // The output path's name in `base_`; empty for a tree.
  File lock_;
  std::string staging_name_;  // In `base_`: a tree's directory of partial files, or the one file.
  bool is_resumed_;
  bool uses_syncfs_;  // Otherwise each file and directory is synced when it is finished.
};

}  // namespace larkspur
