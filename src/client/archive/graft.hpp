#pragma once

#include "client/archive/tree_update.hpp"
#include "client/archive/writer.hpp"

namespace larkspur {

inline constexpr std::string_view kUnverifiedLabel = " (unverified)";

// A directory of a stored tree, with the directories above it, to which stored entries can be
// added. Only those directories are written again, so the cost does not depend on their content.
class GraftPoint {
 public:
  // Without a `root`, the tree is a new directory `root_name`. A name in `path` matches an existing
  // directory in any letter case, and otherwise creates one. Fails with kAlreadyExists if it names
  // a file. `reader` must outlive the result.
  static Task<Result<GraftPoint>> open(ArchiveReader& reader, std::optional<Link> root,
                                       std::string root_name, std::string path);

  // For a tree that others can write: a stored entry then replaces an equal addition only if it has
  // valid parity.
  void set_parity_audit(std::shared_ptr<ParityAudit> audit) { parity_audit_ = std::move(audit); }
  // Returns the copy of `entry` that add_entry would take in its place.
  Task<Result<std::optional<Entry>>> find_copy(const Entry& entry) const;

  // Returns the tree's link and the path of `entry` in it. It replaces nothing: if another content
  // has the entry's name, the entry becomes "NAME (2)". If the directory has the same content under
  // one of those names, the tree stays as it is, and the chunks that lead there are stored again.
  Task<Result<LinkPath>> add_entry(WriteContext context, Entry entry) const;

  struct Merge {
    LinkPath location;  // Of the directory.
    uint64_t added_size = 0;
  };
  // Applies merge_directory to the directory. A new directory gets the metadata of `additions`.
  Task<Result<Merge>> merge_entries(WriteContext context, Entry additions,
                                    MergeContext merge_context) const;

  // Returns nullopt for a new tree.
  const std::optional<Link>& get_root_link() const { return root_; }
  // Returns nullopt if the tree does not have the directory yet.
  const std::optional<Entry>& get_stored_directory() const { return stored_directory_; }
  const std::vector<Entry>& get_children() const { return directories_.back().children; }

  // Renames the directory's copy of `entry` to "NAME (unverified)", which frees its name for a
  // better copy, or back if `is_verified`. add_entry also finds the same content under that name.
  Task<Result<LinkPath>> label_entry(WriteContext context, Entry entry, bool is_verified) const;

  // Stores the directories of `expected` again, at no cost, if adding or labeling `entry` here has
  // produced that link. Returns whether it has.
  Task<Result<bool>> restore_addition(const CipherKey& secret_key, Entry entry,
                                      Link expected) const;

  // Makes the link differ from that of another tree with the same entries.
  void set_root_time(FileTime time) { directories_.front().metadata.modification_time = time; }

 private:
  struct Directory {
    Metadata metadata;
    std::vector<Entry> children{};  // Without the next directory of the path.
  };

  Task<Result<>> enter_directory(ArchiveReader& reader, std::optional<Entry> existing,
                                 std::string name);
  Task<Result<LinkPath>> insert_entry(const WriteContext& context, Entry entry,
                                      std::string_view label) const;
  Task<Result<>> restore_blocks() const;
  // Writes the first `directory_count` directories, with `new_entry` in the last of them.
  Task<Result<Link>> write_directories(const WriteContext& context, size_t directory_count,
                                       const ChangedEntry& new_entry) const;

  ArchiveReader* reader_ = nullptr;
  std::shared_ptr<ParityAudit> parity_audit_;
  std::map<ChunkAddress, Slice> blocks_;  // One in each chunk from which `directories_` were read.
  std::optional<Link> root_;
  std::vector<Directory> directories_;     // From the root downward.
  std::optional<Entry> stored_directory_;  // The last of them.
  std::string path_prefix_;
};

}  // namespace larkspur
