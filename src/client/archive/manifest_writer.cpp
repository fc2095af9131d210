#include "client/archive/manifest_writer.hpp"

namespace larkspur {
namespace {

// Changing a limit changes the addresses of manifest chunks, which a retry would pay for again.
constexpr size_t kMaxInlineSpanCount = 16;
constexpr size_t kIndexSpanCount = 1024;
constexpr size_t kPackSize = 512 * kKiB;
// Changes to 64 such blocks fit into one pack.
constexpr size_t kMaxSmallBlockSize = 12 * kKiB;

// Upper bounds of the encoded sizes, without names. A span includes the reference to its stripe.
constexpr size_t kSpanOverhead = 232;
constexpr size_t kEntryOverhead = 40;
// Only names of over 255 bytes make an index block reach this before it is full.
constexpr size_t kMaxIndexNameSize = kIndexSpanCount * 255;
static_assert(kPackSize + kIndexSpanCount * kSpanOverhead + kMaxIndexNameSize + kMaxNameSize <=
              kMaxChunkSize);
// A record is below 64 KiB.
static_assert(kPackSize + kMaxEntryBlockSize + 64 * kKiB <= kMaxChunkSize);

Task<Result<Stripe>> resolve_stripe(const WrittenStripe& written) {
  Stripe stripe{.data_count = written.data.size(), .key = written.key};
  for (const auto& [chunk, size] : written.data) {
    CO_ASSIGN_OR_RETURN(const auto stored, co_await chunk.wait_for_result());
    stripe.members.push_back({stored->reference, size});
  }
  for (const PendingChunk& chunk : written.parity) {
    CO_ASSIGN_OR_RETURN(const auto stored, co_await chunk.wait_for_result());
    stripe.members.push_back({stored->reference});
  }
  co_return stripe;
}

template <typename Item>
std::vector<Item> take_front(std::vector<Item>& items, size_t kept_count) {
  const auto end = items.end() - static_cast<ptrdiff_t>(kept_count);
  std::vector<Item> front(std::make_move_iterator(items.begin()), std::make_move_iterator(end));
  items.erase(items.begin(), end);
  return front;
}

}  // namespace

size_t ManifestWriter::PendingEntry::estimate_size() const {
  size_t size = kEntryOverhead + metadata.name.size() + metadata.link_target.size() +
                metadata.attributes.size();
  for (const PendingSpan& pending : spans) size += kSpanOverhead + pending.span.first_name.size();
  return size;
}

Task<Result<>> ManifestWriter::add_entry(Metadata metadata, size_t depth) {
  CO_RETURN_IF_ERROR(check_metadata(metadata));
  CO_RETURN_IF_ERROR(co_await close_entries_from(depth));
  if (depth > kMaxTreeDepth) {
    co_return make_manifest_error("the tree would exceed the limit of {} levels", kMaxTreeDepth);
  }
  if (depth > 0) {
    CO_RETURN_IF_ERROR(count_entries(1));
    if (metadata.name <= std::exchange(open_entries_.back().last_child_name, metadata.name)) {
      co_return make_manifest_error("the name '{}' is repeated or out of order", metadata.name);
    }
  }
  open_entries_.push_back({.metadata = std::move(metadata)});
  co_return {};
}

Result<> ManifestWriter::count_entries(uint64_t count) {
  entry_count_ += count;
  if (entry_count_ <= kMaxEntryCount) return {};
  return make_manifest_error("the tree would exceed the limit of {} entries", kMaxEntryCount);
}

Task<Result<>> ManifestWriter::add_stored_entry(Entry entry, size_t depth) {
  CO_RETURN_IF_ERROR(count_entries(entry.get_totals().entry_count));
  CO_RETURN_IF_ERROR(co_await add_entry(std::move(entry.metadata), depth));
  auto& levels = open_entries_.back().levels;
  levels.resize(entry.height + 1);
  for (Span& span : entry.spans) levels.back().push_back({std::move(span)});
  co_return {};
}

Task<Result<>> ManifestWriter::add_stored_span(Span span, uint32_t height, size_t depth) {
  CO_RETURN_IF_ERROR(count_entries(span.totals.entry_count));
  CO_RETURN_IF_ERROR(co_await close_entries_from(depth));
  CO_RETURN_IF_ERROR(co_await flush_children());
  auto& levels = open_entries_.back().levels;
  levels.resize(std::max<size_t>(levels.size(), height));
  for (size_t lower = 0; lower < height; ++lower) CO_RETURN_IF_ERROR(co_await flush_level(lower));
  co_return co_await add_span(height, {std::move(span)});
}

Task<Result<>> ManifestWriter::add_piece(PendingDataChunk chunk, size_t piece_index,
                                         uint32_t offset, uint32_t length) {
  const Span span{.slice = {.offset = offset, .length = length}, .totals = {.size = length}};
  return add_span(0, {span, chunk.chunk, std::nullopt, chunk.stripe, piece_index});
}

Task<Result<Link>> ManifestWriter::finish() {
  CO_RETURN_IF_ERROR(co_await close_entries_from(1));
  CO_ASSIGN_OR_RETURN(PendingEntry root, co_await close_entry());
  CO_ASSIGN_OR_RETURN(PendingSpan block, co_await write_entry_block({std::move(root)}));
  co_await close_pack();
  CO_ASSIGN_OR_RETURN(const auto spans, co_await resolve_spans({std::move(block)}));
  CO_RETURN_IF_ERROR(co_await chunks_.wait_until_saved());
  co_return Link{get_sole_record(spans.front().slice)};
}

Task<Result<>> ManifestWriter::close_entries_from(size_t depth) {
  while (open_entries_.size() > depth) {
    CO_ASSIGN_OR_RETURN(PendingEntry entry, co_await close_entry());
    OpenEntry& parent = open_entries_.back();
    parent.children_size += entry.estimate_size();
    parent.children.push_back(std::move(entry));
    if (has_small_blocks_ && parent.children_size >= kMaxSmallBlockSize) {
      CO_RETURN_IF_ERROR(co_await flush_children(parent.children.size() / 2));
    } else if (parent.children_size >= kMaxEntryBlockSize) {
      CO_RETURN_IF_ERROR(co_await flush_children());
      co_await close_pack();
    }
  }
  co_return {};
}

Task<Result<ManifestWriter::PendingEntry>> ManifestWriter::close_entry() {
  CO_RETURN_IF_ERROR(co_await flush_children());
  OpenEntry& entry = open_entries_.back();
  uint32_t height = 0;
  while (height + 1 < entry.levels.size() || entry.levels[height].size() > kMaxInlineSpanCount) {
    CO_RETURN_IF_ERROR(co_await flush_level(height++));
  }
  PendingEntry closed{std::move(entry.metadata), height, std::move(entry.levels[height])};
  open_entries_.pop_back();
  co_return closed;
}

Task<Result<>> ManifestWriter::add_span(size_t height, PendingSpan span) {
  auto& levels = open_entries_.back().levels;
  if (height == levels.size()) levels.emplace_back();
  levels[height].push_back(std::move(span));
  size_t name_size = 0;
  const bool is_directory = open_entries_.back().metadata.type == EntryType::kDirectory;
  if (is_directory) {
    for (const PendingSpan& pending : levels[height]) name_size += pending.span.first_name.size();
  }
  if (levels[height].size() < kIndexSpanCount && name_size < kMaxIndexNameSize) co_return {};
  if (has_small_blocks_ && is_directory)
    co_return co_await flush_level(height, levels[height].size() / 2);
  CO_RETURN_IF_ERROR(co_await flush_level(height));
  // A full block ends its chunk, so a random read fetches little besides the block that it needs.
  co_await close_pack();
  co_return {};
}

Task<Result<>> ManifestWriter::flush_level(size_t height, size_t kept_count) {
  auto pending_spans = take_front(open_entries_.back().levels[height], kept_count);
  if (pending_spans.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await write_stripe_blocks(pending_spans));
  if (pack_.size() >= kPackSize) co_await close_pack();
  CO_ASSIGN_OR_RETURN(const auto spans, co_await resolve_spans(std::move(pending_spans)));
  co_return co_await add_span(
      height + 1, append_block(encrypt_index_block(secret_key_, spans), sum_totals(spans),
                               spans.front().first_name));
}

Task<Result<>> ManifestWriter::flush_children(size_t kept_count) {
  OpenEntry& directory = open_entries_.back();
  if (directory.children.empty()) co_return {};
  std::vector<PendingEntry> children = take_front(directory.children, kept_count);
  for (const PendingEntry& child : children) directory.children_size -= child.estimate_size();
  CO_ASSIGN_OR_RETURN(PendingSpan span, co_await write_entry_block(std::move(children)));
  co_return co_await add_span(0, std::move(span));
}

Task<Result<ManifestWriter::PendingSpan>> ManifestWriter::write_entry_block(
    std::vector<PendingEntry> pending_entries) {
  for (const PendingEntry& pending : pending_entries) {
    CO_RETURN_IF_ERROR(co_await write_stripe_blocks(pending.spans));
  }
  if (pack_.size() >= kPackSize) co_await close_pack();
  std::vector<Entry> entries;
  for (PendingEntry& pending : pending_entries) {
    CO_ASSIGN_OR_RETURN(auto spans, co_await resolve_spans(std::move(pending.spans)));
    entries.push_back({std::move(pending.metadata), pending.height, std::move(spans), {}});
  }
  co_return append_block(encrypt_entry_block(secret_key_, entries), sum_totals(entries),
                         entries.front().metadata.name);
}

Task<Result<>> ManifestWriter::write_stripe_blocks(const std::vector<PendingSpan>& pending_spans) {
  for (const PendingSpan& pending : pending_spans) {
    if (!pending.stripe) continue;
    CO_ASSIGN_OR_RETURN(const auto written, co_await pending.stripe->wait_for_result());
    if (stripe_blocks_.contains(written->key)) continue;
    CO_ASSIGN_OR_RETURN(const Stripe stripe, co_await resolve_stripe(*written));
    if (pack_.size() >= kPackSize) co_await close_pack();
    stripe_blocks_.emplace(stripe.key,
                           append_block(encrypt_stripe_block(secret_key_, stripe), {}, ""));
  }
  co_return {};
}

Task<Result<Slice>> ManifestWriter::resolve_slice(const PendingSpan& pending) {
  Slice slice = pending.span.slice;
  if (!pending.chunk) co_return slice;
  slice.chunk = kEnclosingChunk;
  if (pending.chunk == pack_chunk_) co_return slice;
  CO_ASSIGN_OR_RETURN(const auto stored, co_await pending.chunk->wait_for_result());
  slice.chunk = stored->reference;
  if (pending.mirror) {
    CO_ASSIGN_OR_RETURN(const auto mirror, co_await pending.mirror->wait_for_result());
    slice.mirror = mirror->reference;
    co_return slice;
  }
  slice.key = stored->piece_keys[pending.piece_index];
  CO_ASSIGN_OR_RETURN(const auto stripe, co_await pending.stripe->wait_for_result());
  CO_ASSIGN_OR_RETURN(const Slice block, co_await resolve_slice(stripe_blocks_.at(stripe->key)));
  slice.stripe = std::make_shared<const Slice>(block);
  co_return slice;
}

Task<Result<std::vector<Span>>> ManifestWriter::resolve_spans(
    std::vector<PendingSpan> pending_spans) {
  std::vector<Span> spans;
  for (PendingSpan& pending : pending_spans) {
    CO_ASSIGN_OR_RETURN(pending.span.slice, co_await resolve_slice(pending));
    spans.push_back(std::move(pending.span));
  }
  co_return spans;
}

ManifestWriter::PendingSpan ManifestWriter::append_block(const EncryptedBlock& block, Totals totals,
                                                         std::string first_name) {
  const Slice slice{.offset = static_cast<uint32_t>(pack_.size()),
                    .length = static_cast<uint32_t>(block.bytes.size()),
                    .key = block.key};
  pack_ += block.bytes;
  return {{slice, totals, std::move(first_name)}, pack_chunk_, pack_mirror_, std::nullopt};
}

Task<> ManifestWriter::close_pack() {
  if (pack_.empty()) co_return;
  const Payload chunk = Payload::copy_from(std::exchange(pack_, {}));
  co_await chunks_.start_manifest_chunk(chunk, std::exchange(pack_chunk_, PendingChunk(loop_)));
  co_await chunks_.start_manifest_chunk(apply_mirror(chunk),
                                        std::exchange(pack_mirror_, PendingChunk(loop_)));
}

}  // namespace larkspur
