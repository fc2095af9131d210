#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "client/archive/chunk_loader.hpp"
#include "client/archive/link.hpp"

// Reading the manifest and the pieces behind a link. The manifest is untrusted: every block is
// checked against the totals of its parent, which bounds the work by the totals of the root.
namespace larkspur {

using EntryBlock = std::shared_ptr<const std::vector<Entry>>;

class ArchiveReader {
 public:
  ArchiveReader(EventLoop& loop, ChunkSource& source, SliceObserver on_block = {})
      : loop_(loop), source_(source), chunks_(loop, source, std::move(on_block)) {}

  EventLoop& get_loop() const { return loop_; }
  ChunkSource& get_source() const { return source_; }
  ChunkLoader& get_chunk_loader() { return chunks_; }

  // Does not follow symbolic links. Returns kNotFound if the tree has no such path.
  Task<Result<Entry>> open_entry(LinkPath location);
  Task<Result<std::optional<Entry>>> find_child(const Entry& directory, std::string name);

  // Both check the block against the totals of `span`.
  Task<Result<std::vector<Span>>> read_index_block(Span span, EntryType type);
  Task<Result<EntryBlock>> read_entry_block(Span span);
  void prefetch_block(const Span& span) { chunks_.prefetch_manifest_chunk(span.slice); }

  // Returns the plaintext of a piece of a file.
  Task<Result<Payload>> read_piece(Slice piece);
  // Returns whether `plaintext` is the content of `piece`. Only a piece that shares its chunk, or
  // a short one that differs, costs a fetch; for any other that matches, `visit` gets the chunk.
  Task<Result<bool>> compare_piece(Slice piece, Payload plaintext, ChunkVisitor visit = {});

 private:
  EventLoop& loop_;
  ChunkSource& source_;
  ChunkLoader chunks_;
  // A gateway looks up many names in the same few blocks.
  std::deque<std::pair<Slice, EntryBlock>> recent_blocks_;
};

// A span of height 0 and its position in the file.
struct Leaf {
  Span span;
  uint64_t offset = 0;
};

// Iterates over the pieces of a file or the entry blocks of a directory. After an error it
// continues behind the part that could not be read.
class LeafCursor {
 public:
  // Skips the pieces that end at or before `first_offset`, and the entry blocks that precede the
  // one for `first_name`.
  LeafCursor(ArchiveReader& reader, const Entry& entry, uint64_t first_offset = 0,
             std::string first_name = "");

  // Returns nullopt at the end.
  Task<Result<std::optional<Leaf>>> read_next();

 private:
  struct Item {
    Leaf leaf;
    uint32_t height = 0;
  };

  void push_spans(const std::vector<Span>& spans, uint32_t height, uint64_t offset);
  void prefetch_blocks();

  ArchiveReader& reader_;
  EntryType type_;
  uint64_t size_;
  uint64_t first_offset_;
  std::string first_name_;
  std::vector<Item> stack_;  // The next item is last.
  size_t leaf_count_ = 0;
};

// Iterates over the entries of one directory in byte order of their names, which are distinct.
// After an error it continues behind the part that could not be read.
class DirectoryCursor {
 public:
  // Skips the entries whose names precede `first_name`.
  DirectoryCursor(ArchiveReader& reader, const Entry& directory, const std::string& first_name = "")
      : reader_(reader), first_name_(first_name), blocks_(reader, directory, 0, first_name) {}

  Task<Result<std::optional<Entry>>> read_next();

 private:
  Task<Result<std::optional<Entry>>> read_record();

  ArchiveReader& reader_;
  std::string first_name_;
  LeafCursor blocks_;
  EntryBlock block_;
  std::span<const Entry> remaining_entries_;
  std::string previous_name_;
  EntryType previous_type_ = EntryType::kFile;
  Totals previous_totals_;
};

struct TreeEntry {
  std::string path;  // Relative to the root, for which it is empty.
  size_t depth = 0;
  Entry entry;
};

// Iterates over a tree in the order of SourceWalker. After an error it continues behind the part
// that could not be read.
class TreeCursor {
 public:
  TreeCursor(ArchiveReader& reader, Entry root) : reader_(reader), root_(std::move(root)) {}

  Task<Result<std::optional<TreeEntry>>> read_next();
  // Omits the entries of the directory that read_next has just returned.
  void skip_directory() { stack_.pop_back(); }
  // After an error: the directory of which some entries could not be read.
  const std::string& get_directory_path() const { return stack_.back().path; }

 private:
  struct Directory {
    std::string path;
    DirectoryCursor cursor;
  };

  TreeEntry visit_entry(std::string path, Entry entry);

  ArchiveReader& reader_;
  std::optional<Entry> root_;  // Until it is returned.
  std::deque<Directory> stack_;
};

}  // namespace larkspur
