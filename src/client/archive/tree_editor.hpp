#pragma once

#include <map>

#include "client/archive/reader.hpp"
#include "client/archive/writer.hpp"

namespace larkspur {

class TreeWriter;

using PathNames = std::span<const std::string>;

// A stored entry with unwritten changes, or a new one.
struct EditedEntry {
  struct StoredSpan {
    Span span;
    uint32_t height = 0;
  };

  static EditedEntry from_stored(Entry entry);
  static EditedEntry make_directory(std::string name);

  bool is_directory() const { return entry.metadata.type == EntryType::kDirectory; }
  bool is_empty_directory() const;
  uint64_t compute_size() const;

  Entry entry;                       // A directory has its spans in `ranges` instead.
  std::optional<Payload> content{};  // Of a file that is not stored yet.
  // A partition of all names, by the lowest of each range. The entries of a range without a span
  // are in `children`.
  std::map<std::string, std::optional<StoredSpan>> ranges{{"", std::nullopt}};
  std::map<std::string, EditedEntry> children{};
};

// Changes a stored tree by path copying: it reads and writes only the blocks on the paths to the
// changed entries. Names match exactly. Calls must not overlap.
class TreeEditor {
 public:
  TreeEditor(ArchiveReader& reader, EditedEntry root) : reader_(reader), root_(std::move(root)) {}

  ArchiveReader& get_reader() const { return reader_; }
  EditedEntry& get_root() { return root_; }

  // Returns null if `path` is absent.
  Task<Result<EditedEntry*>> find_entry(PathNames path);
  // Creates the missing directories of `path`. Fails with kAlreadyExists, and changes nothing, if a
  // file has one of their names.
  Task<Result<EditedEntry*>> ensure_directory(PathNames path);
  // Both require a path below the root. The first replaces an existing entry, and the second fails
  // with kNotFound without one.
  Task<Result<>> set_entry(PathNames path, EditedEntry entry);
  Task<Result<EditedEntry>> take_entry(PathNames path);

  // The new files share packs and parity.
  Task<Result<Link>> write_tree(WriteContext context) const;

 private:
  Task<Result<EditedEntry*>> load_child(EditedEntry& directory, const std::string& name);
  Task<Result<Link>> write_root(TreeWriter& writer) const;

  ArchiveReader& reader_;
  EditedEntry root_;
};

}  // namespace larkspur
