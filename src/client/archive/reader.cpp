#include "client/archive/reader.hpp"

#include <algorithm>

#include "common/core/async.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

constexpr size_t kRecentBlockCount = 8;
constexpr size_t kPrefetchBlockCount = 4;
// Decrypting this takes less time than waking a worker thread.
constexpr size_t kMaxInlinePieceSize = 32 * kKiB;

Result<> check_totals(const Totals& actual, const Totals& declared) {
  if (actual == declared) return {};
  return make_manifest_error(
      "a block holds {} bytes in {} entries, but its parent declares {} in {}", actual.size,
      actual.entry_count, declared.size, declared.entry_count);
}

Result<> check_piece(const Leaf& piece, uint64_t file_size) {
  const uint32_t length = piece.span.slice.length;
  // This bounds the number of pieces by the size of the file.
  const bool is_aligned = piece.offset % kPieceSize == 0 || piece.offset + length == file_size;
  if (length == piece.span.totals.size && length <= kPieceSize && is_aligned) {
    return {};
  }
  return make_manifest_error("the piece at offset {} is misaligned or has a wrong length",
                             piece.offset);
}

// Returns the chunk of `piece` if it consists of `plaintext` alone.
std::optional<Payload> rebuild_chunk(const Slice& piece, const Payload& plaintext) {
  Payload chunk =
      apply_variant(apply_keystream(piece.key, plaintext.get_bytes()), piece.chunk.variant);
  if (compute_chunk_address(chunk.get_bytes()) != piece.chunk.address) return std::nullopt;
  return chunk;
}

}  // namespace

Task<Result<Entry>> ArchiveReader::open_entry(LinkPath location) {
  const Slice& record = location.link.record;
  CO_ASSIGN_OR_RETURN(const Payload chunk, co_await chunks_.read_manifest_chunk(record));
  CO_ASSIGN_OR_RETURN(Entry entry, decrypt_entry(record, chunk.get_bytes()));
  // Listings show a link to a single file under that file's name.
  if (entry.metadata.type == EntryType::kFile && location.path == entry.metadata.name)
    co_return entry;
  for (const std::string& name : split_path(location.path)) {
    CO_ASSIGN_OR_RETURN(auto child, co_await find_child(entry, name));
    if (!child)
      co_return make_error(ErrorCode::kNotFound, "the link has no path '{}'", location.path);
    entry = std::move(*child);
  }
  co_return entry;
}

Task<Result<std::optional<Entry>>> ArchiveReader::find_child(const Entry& directory,
                                                             std::string name) {
  if (directory.metadata.type != EntryType::kDirectory) co_return std::nullopt;
  DirectoryCursor cursor(*this, directory, name);
  CO_ASSIGN_OR_RETURN(auto child, co_await cursor.read_next());
  if (child && child->metadata.name == name) co_return child;
  if (is_ascii(name)) co_return std::nullopt;
  // macOS stores "è" as two code points, and a keyboard types it as one.
  const std::string normalized_name = normalize_unicode(name);
  DirectoryCursor all_children(*this, directory);
  while (true) {
    CO_ASSIGN_OR_RETURN(child, co_await all_children.read_next());
    if (!child || normalize_unicode(child->metadata.name) == normalized_name) co_return child;
  }
}

Task<Result<std::vector<Span>>> ArchiveReader::read_index_block(Span span, EntryType type) {
  // A traversal of cached blocks must not occupy the loop.
  co_await sleep_for(loop_, 0s);
  CO_ASSIGN_OR_RETURN(const Payload chunk, co_await chunks_.read_manifest_chunk(span.slice));
  CO_ASSIGN_OR_RETURN(auto spans, decrypt_index_block(span.slice, chunk.get_bytes(), type));
  CO_RETURN_IF_ERROR(check_totals(sum_totals(spans), span.totals));
  co_return spans;
}

Task<Result<EntryBlock>> ArchiveReader::read_entry_block(Span span) {
  co_await sleep_for(loop_, 0s);
  const auto recent =
      std::ranges::find(recent_blocks_, span.slice, &std::pair<Slice, EntryBlock>::first);
  EntryBlock block = recent == recent_blocks_.end() ? nullptr : recent->second;
  if (!block) {
    CO_ASSIGN_OR_RETURN(const Payload chunk, co_await chunks_.read_manifest_chunk(span.slice));
    CO_ASSIGN_OR_RETURN(auto entries, decrypt_entry_block(span.slice, chunk.get_bytes()));
    block = std::make_shared<const std::vector<Entry>>(std::move(entries));
    if (recent_blocks_.size() == kRecentBlockCount) recent_blocks_.pop_front();
    recent_blocks_.emplace_back(span.slice, block);
  }
  CO_RETURN_IF_ERROR(check_totals(sum_totals(*block), span.totals));
  co_return block;
}

Task<Result<Payload>> ArchiveReader::read_piece(Slice piece) {
  CO_ASSIGN_OR_RETURN(const Payload chunk, co_await chunks_.read_data_chunk(piece));
  const auto decrypt = [piece, chunk]() -> Result<Payload> {
    ASSIGN_OR_RETURN(const std::string_view bytes, get_slice_bytes(piece, chunk.get_bytes()));
    return apply_keystream(piece.key, bytes);
  };
  if (piece.length <= kMaxInlinePieceSize) co_return decrypt();
  co_return co_await run_offloaded(loop_, WorkKind::kCompute, decrypt);
}

Task<Result<bool>> ArchiveReader::compare_piece(Slice piece, Payload plaintext,
                                                ChunkVisitor visit) {
  if (plaintext.get_size() != piece.length) co_return false;
  if (piece.offset == 0) {
    const auto chunk = co_await run_offloaded(
        loop_, WorkKind::kCompute, [piece, plaintext] { return rebuild_chunk(piece, plaintext); });
    if (chunk && visit) co_await visit(piece.chunk.address, *chunk);
    if (chunk || piece.length == kMaxChunkSize) co_return chunk.has_value();
  }
  CO_ASSIGN_OR_RETURN(const Payload stored, co_await read_piece(piece));
  co_return stored.get_bytes() == plaintext.get_bytes();
}

LeafCursor::LeafCursor(ArchiveReader& reader, const Entry& entry, uint64_t first_offset,
                       std::string first_name)
    : reader_(reader),
      type_(entry.metadata.type),
      size_(entry.get_totals().size),
      first_offset_(first_offset),
      first_name_(std::move(first_name)) {
  push_spans(entry.spans, entry.height, 0);
}

Task<Result<std::optional<Leaf>>> LeafCursor::read_next() {
  while (!stack_.empty()) {
    Item item = std::move(stack_.back());
    stack_.pop_back();
    const Span& span = item.leaf.span;
    if (item.height == 0) {
      if (type_ == EntryType::kFile) CO_RETURN_IF_ERROR(check_piece(item.leaf, size_));
      // A lookup of one name or offset needs one leaf, and no prefetch.
      if (++leaf_count_ > 1) prefetch_blocks();
      co_return std::move(item.leaf);
    }
    CO_ASSIGN_OR_RETURN(const auto spans, co_await reader_.read_index_block(span, type_));
    push_spans(spans, item.height - 1, item.leaf.offset);
  }
  co_return std::nullopt;
}

void LeafCursor::push_spans(const std::vector<Span>& spans, uint32_t height, uint64_t offset) {
  offset += sum_totals(spans).size;
  for (size_t index = spans.size(); index-- > 0;) {
    const Span& span = spans[index];
    if (type_ == EntryType::kFile && offset <= first_offset_) break;
    offset -= span.totals.size;
    stack_.push_back({{span, offset}, height});
    if (!first_name_.empty() && span.first_name <= first_name_) break;
  }
}

void LeafCursor::prefetch_blocks() {
  // The fetch of an index block queues behind those of all pieces that the caller has requested.
  if (leaf_count_ > kPrefetchBlockCount) {
    const auto next = std::ranges::find_if(stack_.rbegin(), stack_.rend(), &Item::height);
    if (next != stack_.rend()) reader_.prefetch_block(next->leaf.span);
  }
  const size_t count = std::min(kPrefetchBlockCount, stack_.size());
  for (const Item& item : std::span(stack_).last(count)) {
    if (item.height > 0 || type_ == EntryType::kDirectory) {
      reader_.prefetch_block(item.leaf.span);
    }
  }
}

Task<Result<std::optional<Entry>>> DirectoryCursor::read_record() {
  while (remaining_entries_.empty()) {
    CO_ASSIGN_OR_RETURN(const auto leaf, co_await blocks_.read_next());
    if (!leaf) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(block_, co_await reader_.read_entry_block(leaf->span));
    const auto first = std::ranges::find_if(*block_, [&](const Entry& entry) {
      return first_name_.empty() || (!entry.defect && entry.metadata.name >= first_name_);
    });
    remaining_entries_ = {first, block_->end()};
  }
  Entry entry = remaining_entries_.front();
  remaining_entries_ = remaining_entries_.subspan(1);
  co_return entry;
}

Task<Result<std::optional<Entry>>> DirectoryCursor::read_next() {
  while (true) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await read_record());
    if (!entry) co_return std::nullopt;
    if (entry->defect) co_return std::unexpected(*entry->defect);
    const Metadata& metadata = entry->metadata;
    if (metadata.name > previous_name_) {
      previous_name_ = metadata.name;
      previous_type_ = metadata.type;
      previous_totals_ = entry->get_totals();
      co_return entry;
    }
    // Up to release 0.2.0, a name that a damaged card lists twice was opened and saved twice.
    if (metadata.name != previous_name_ || metadata.type != previous_type_ ||
        entry->get_totals() != previous_totals_) {
      co_return make_manifest_error("the names in a directory are repeated or out of order");
    }
  }
}

Task<Result<std::optional<TreeEntry>>> TreeCursor::read_next() {
  if (root_) co_return visit_entry("", *std::exchange(root_, std::nullopt));
  for (; !stack_.empty(); stack_.pop_back()) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await stack_.back().cursor.read_next());
    if (!entry) continue;
    if (stack_.size() > kMaxTreeDepth) {
      co_return make_manifest_error("the tree exceeds the limit of {} levels", kMaxTreeDepth);
    }
    const std::string& parent = stack_.back().path;
    std::string path = (parent.empty() ? "" : parent + "/") + entry->metadata.name;
    co_return visit_entry(std::move(path), std::move(*entry));
  }
  co_return std::nullopt;
}

TreeEntry TreeCursor::visit_entry(std::string path, Entry entry) {
  TreeEntry visited{std::move(path), stack_.size(), std::move(entry)};
  if (visited.entry.metadata.type == EntryType::kDirectory) {
    stack_.push_back({visited.path, DirectoryCursor(reader_, visited.entry)});
  }
  return visited;
}

}  // namespace larkspur
