#pragma once

#include "archive/reader.hpp"
#include "archive/source.hpp"

// Releases up to 0.3.0 saved system metadata. Omitting one such file shifts the tails in all later
// packs, so a source that they have saved is written with the same files again.
namespace larkspur {

// A stored tree with system metadata, all of whose other entries a source has.
struct EarlierLayout {
  ArchiveReader* reader = nullptr;
  Entry root;
  bool is_complete = true;  // The source has no further entries.
};

// Compares names, sizes and the times of files. Returns nullopt if `root` is no EarlierLayout of
// `source`. `reader` must outlive the result.
Task<Result<std::optional<EarlierLayout>>> match_layout(ArchiveReader& reader, Entry root,
                                                        const SourceSnapshot& source);

// Follows a walk of the source through an EarlierLayout.
class LayoutCursor {
 public:
  LayoutCursor(const EarlierLayout& layout, const SourceSnapshot& source)
      : layout_(layout), source_(source), cursor_(*layout.reader, layout.root) {}

  // Returns the next entry of system metadata that precedes `local`, which is absent at the end.
  // If there is none, it gives a directory `local` of a complete layout its stored time.
  Task<Result<std::optional<SourceEntry>>> read_before(std::optional<SourceEntry>& local);

 private:
  Task<Result<Payload>> read_content(const TreeEntry& file);

  const EarlierLayout& layout_;
  const SourceSnapshot& source_;
  TreeCursor cursor_;
  std::optional<TreeEntry> next_;
};

}  // namespace larkspur
