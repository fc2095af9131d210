#pragma once

#include <set>

#include "client/archive/reader.hpp"
#include "client/archive/source.hpp"

// Releases up to 0.3.0 saved system metadata. Omitting one such file shifts the tails in all later
// packs, so a source that they have saved is written with the same files again.
namespace larkspur {

// A stored tree with system metadata, which is an earlier state of a source.
struct EarlierLayout {
  ArchiveReader* reader = nullptr;
  Entry root;
  // The stored entries that are not written again, without those below them.
  std::set<std::string> dropped_paths{};
  bool is_complete = true;  // Only system metadata has changed.
};

// Returns nullopt unless `root` has system metadata, and at least half of its other files, or of
// those of `source`, are unchanged. `reader` must outlive the result.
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
