#pragma once

#include <map>
#include <vector>

#include "client/archive/link.hpp"
#include "client/archive/stripe_writer.hpp"

namespace larkspur {

// Builds the manifest of a tree from its entries in walk order, bottom-up, with memory that grows
// only with the tree's depth and its stripes. Small blocks share a chunk, and each chunk has a
// mirror. Calls must not overlap.
class ManifestWriter {
 public:
  ManifestWriter(EventLoop& loop, ChunkWriter& chunks, const CipherKey& secret_key)
      : loop_(loop),
        chunks_(chunks),
        secret_key_(secret_key),
        pack_chunk_(loop),
        pack_mirror_(loop) {}

  // Precedes the calls below. Directories then get small blocks that split in half, as in a B-tree,
  // so that a later change of one entry rewrites little.
  void enable_small_blocks() { has_small_blocks_ = true; }

  // The first entry is the root, at depth 0. Returns kInvalidManifest for what a reader refuses.
  Task<Result<>> add_entry(Metadata metadata, size_t depth);
  // Adds an entry of any stored manifest, whose spans stay as they are.
  Task<Result<>> add_stored_entry(Entry entry, size_t depth);
  // Adds, at `depth`, all entries below a span of `height` of any stored directory.
  Task<Result<>> add_stored_span(Span span, uint32_t height, size_t depth);
  // Appends a piece to the most recent entry, which is a file.
  Task<Result<>> add_piece(PendingDataChunk chunk, size_t piece_index, uint32_t offset,
                           uint32_t length);
  // Stores the root, and returns its link once every chunk is saved.
  Task<Result<Link>> finish();

 private:
  // A span whose chunk's address, and for a piece its key, are known once that chunk is paid.
  struct PendingSpan {
    Span span;
    std::optional<PendingChunk> chunk{};    // Absent if `span` is complete.
    std::optional<PendingChunk> mirror{};   // Of a block.
    std::optional<PendingStripe> stripe{};  // Of a piece.
    size_t piece_index = 0;
  };
  struct PendingEntry {
    Metadata metadata;
    uint32_t height = 0;
    std::vector<PendingSpan> spans;

    size_t estimate_size() const;
  };
  struct OpenEntry {
    Metadata metadata;
    // The spans of each height, and the children, that are in no block yet.
    std::vector<std::vector<PendingSpan>> levels{1};
    std::vector<PendingEntry> children;
    size_t children_size = 0;
    std::string last_child_name{};
  };

  Result<> count_entries(uint64_t count);
  Task<Result<>> close_entries_from(size_t depth);
  Task<Result<PendingEntry>> close_entry();
  Task<Result<>> add_span(size_t height, PendingSpan span);
  // Both write a block of all but the last `kept_count` items.
  Task<Result<>> flush_level(size_t height, size_t kept_count = 0);
  Task<Result<>> flush_children(size_t kept_count = 0);
  Task<Result<PendingSpan>> write_entry_block(std::vector<PendingEntry> pending_entries);
  Task<Result<>> write_stripe_blocks(const std::vector<PendingSpan>& pending_spans);
  Task<Result<Slice>> resolve_slice(const PendingSpan& pending);
  // Follows write_stripe_blocks. The result is valid only until the pack is closed.
  Task<Result<std::vector<Span>>> resolve_spans(std::vector<PendingSpan> pending_spans);
  PendingSpan append_block(const EncryptedBlock& block, Totals totals, std::string first_name);
  Task<> close_pack();

  EventLoop& loop_;
  ChunkWriter& chunks_;
  CipherKey secret_key_;
  bool has_small_blocks_ = false;
  std::vector<OpenEntry> open_entries_;  // From the root to the most recent entry.
  uint64_t entry_count_ = 0;             // Without the root.
  std::string pack_;
  PendingChunk pack_chunk_;
  PendingChunk pack_mirror_;
  std::map<CipherKey, PendingSpan> stripe_blocks_;  // By the key of the stripe.
};

}  // namespace larkspur
