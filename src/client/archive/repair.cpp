#include "client/archive/repair.hpp"

#include "client/archive/range_reader.hpp"
#include "client/archive/tree_writer.hpp"

namespace larkspur {
namespace {

// Beyond one for each stored chunk. More failures than that are an outage, not a bad group.
constexpr size_t kMaxFailedChunkCount = 4;

Task<Result<PayloadBuffer>> read_stored_pieces(ArchiveReader& reader, std::vector<FilePiece> pieces,
                                               uint32_t size) {
  PayloadBuffer buffer(size);
  auto output = buffer.get_span().begin();
  for (const FilePiece& piece : pieces) {
    RangeReader range(reader, *static_cast<const Entry*>(piece.file.get()), piece.file_offset,
                      piece.size);
    while (true) {
      CO_ASSIGN_OR_RETURN(const Payload part, co_await range.read_next(1));
      if (part.get_size() == 0) break;
      output = std::ranges::copy(part.get_bytes(), output).out;
    }
  }
  co_return buffer;
}

// One release wrote all spans of a file, so its first span decides.
bool is_file_with_parity(const Entry& entry) {
  if (entry.metadata.type != EntryType::kFile || entry.spans.empty()) return false;
  const Slice& slice = entry.spans.front().slice;
  return slice.stripe || slice.mirror;
}

Task<Result<Link>> add_stored_tree(TreeWriter& writer, ArchiveReader& reader, Entry root,
                                   const ProgressCallback& on_progress) {
  TreeCursor cursor(reader, std::move(root));
  while (true) {
    CO_ASSIGN_OR_RETURN(auto item, co_await cursor.read_next());
    if (!item) break;
    if (is_file_with_parity(item->entry)) {
      on_progress(item->entry.get_totals().size);
      co_await writer.add_stored_entry(std::move(item->entry), item->depth);
      continue;
    }
    const auto entry = std::make_shared<const Entry>(std::move(item->entry));
    const uint64_t size = entry->metadata.type == EntryType::kFile ? entry->get_totals().size : 0;
    co_await writer.add_entry(entry->metadata, item->depth, size, entry);
  }
  co_await writer.finish_content();
  co_return co_await writer.finish_manifest();
}

// Rebuilds missing chunks, and repeats no attempt whose outcome cannot have changed.
class ChunkRebuilder {
 public:
  ChunkRebuilder(EventLoop& loop, ChunkSource& source)
      : loop_(loop), source_(source), loader_(loop, source) {
    loader_.enable_error_cache();
  }

  bool has_failed(const Slice& slice, const ChunkAddress& address) const {
    return slice.stripe ? failed_stripes_.contains(slice.get_stripe_key())
                        : failed_copies_.contains(address);
  }

  Task<Result<Payload>> rebuild_chunk(Slice slice, ChunkAddress address) {
    if (!slice.stripe) {
      Result<Payload> chunk = co_await loader_.rebuild_chunk(slice, address);
      if (!chunk && is_missing_chunk(chunk.error().code)) failed_copies_.insert(address);
      co_return chunk;
    }
    CO_ASSIGN_OR_RETURN(Stripe stripe, co_await loader_.read_stripe(*slice.stripe));
    // The decoder counts `address` as missing, so its failure applies to the other members only if
    // that chunk has not returned.
    const SharedResult<Payload> fetched(loop_);
    Task<> fetch = forward_result(source_.fetch_chunk(address), fetched);
    fetch.start();
    Result<Payload> rebuilt = co_await loader_.rebuild_chunk(slice, address);
    if (rebuilt || !is_missing_chunk(rebuilt.error().code)) co_return rebuilt;
    if (Result<Payload> chunk = co_await fetched.wait_for_result()) co_return chunk;
    failed_stripes_.emplace(slice.get_stripe_key(), std::move(stripe));
    co_return rebuilt;
  }

  // Allows a new attempt for the stripes of which `address` is a member.
  void record_restored_chunk(const ChunkAddress& address) {
    std::erase_if(failed_stripes_, [&](const auto& entry) {
      return std::ranges::any_of(entry.second.members, [&](const StripeMember& member) {
        return member.chunk.address == address;
      });
    });
  }

 private:
  EventLoop& loop_;
  ChunkSource& source_;
  ChunkLoader loader_;
  std::map<CipherKey, Stripe> failed_stripes_;
  std::set<ChunkAddress> failed_copies_;  // The chunks without a stripe.
};

}  // namespace

// Stripes overlap, so a chunk that one has rebuilt may be the one that another lacked.
Task<Result<std::set<ChunkAddress>>> restore_slices(EventLoop& loop, ChunkSource& source,
                                                    const SliceMap& slices) {
  ChunkRebuilder rebuilder(loop, source);
  std::set<ChunkAddress> restored;
  std::map<ChunkAddress, Error> errors;
  for (bool has_progressed = true; std::exchange(has_progressed, false);) {
    for (const auto& [key, slice] : slices) {
      const ChunkAddress& address = key.second;
      if (restored.contains(address) || rebuilder.has_failed(slice, address)) continue;
      const Result<Payload> chunk = co_await rebuilder.rebuild_chunk(slice, address);
      if (!chunk && is_missing_chunk(chunk.error().code)) continue;
      Result<> result;
      if (chunk) {
        result = co_await source.restore_chunk(address, *chunk);
      } else {
        result = std::unexpected(chunk.error());
      }
      if (!result) {
        errors.insert_or_assign(address, result.error());
        if (errors.size() > kMaxFailedChunkCount + restored.size())
          co_return std::unexpected(result.error());
        continue;
      }
      errors.erase(address);
      restored.insert(address);
      rebuilder.record_restored_chunk(address);
      has_progressed = true;
    }
  }
  if (!errors.empty()) co_return std::unexpected(errors.begin()->second);
  co_return restored;
}

Task<Result<std::vector<ChunkAddress>>> restore_missing_chunks(EventLoop& loop, ChunkSource& source,
                                                               LinkPath location,
                                                               std::set<ChunkAddress> missing) {
  CO_ASSIGN_OR_RETURN(SliceMap slices, co_await find_slices(loop, source, location, missing));
  std::set<ChunkAddress> lost;
  for (const auto& [key, slice] : slices) lost.insert(key.second);
  if (!location.path.empty()) {
    // Another part of the link may have the same chunk in another stripe.
    CO_ASSIGN_OR_RETURN(SliceMap others,
                        co_await find_slices(loop, source, {location.link, ""}, lost));
    slices.merge(others);
  }
  CO_ASSIGN_OR_RETURN(const auto restored, co_await restore_slices(loop, source, slices));
  for (const ChunkAddress& address : restored) lost.erase(address);
  co_return std::vector(lost.begin(), lost.end());
}

Task<Result<Link>> rewrite_tree(WriteContext context, ArchiveReader& reader, Entry root) {
  TreeWriter writer(context, std::bind_front(read_stored_pieces, std::ref(reader)));
  co_return co_await writer.run_task(
      add_stored_tree(writer, reader, std::move(root), context.on_progress));
}

}  // namespace larkspur
