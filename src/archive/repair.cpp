#include "archive/repair.hpp"

#include "archive/chunk_list.hpp"
#include "archive/range_reader.hpp"
#include "archive/tree_writer.hpp"

namespace larkspur {
namespace {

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
      co_await writer.add_stored_file(std::move(item->entry), item->depth);
      continue;
    }
    const auto entry = std::make_shared<const Entry>(std::move(item->entry));
    const uint64_t size = entry->metadata.type == EntryType::kFile ? entry->get_totals().size : 0;
    co_await writer.add_entry(entry->metadata, item->depth, size, entry);
  }
  co_await writer.finish_content();
  co_return co_await writer.finish_manifest();
}

}  // namespace

Task<Result<std::vector<ChunkAddress>>> restore_missing_chunks(EventLoop& loop, ChunkSource& source,
                                                               LinkPath location,
                                                               std::set<ChunkAddress> missing) {
  CO_ASSIGN_OR_RETURN(const auto slices,
                      co_await find_slices(loop, source, std::move(location), std::move(missing)));
  // The members of a stripe are consecutive, so that they share one decoding.
  std::multimap<CipherKey, ChunkAddress> addresses;
  for (const auto& [address, slice] : slices) {
    addresses.emplace(slice.stripe ? slice.stripe->key : CipherKey(), address);
  }
  ChunkLoader loader(loop, source);
  std::vector<ChunkAddress> lost;
  for (const auto& [key, address] : addresses) {
    const Result<Payload> chunk = co_await loader.rebuild_chunk(slices.at(address), address);
    if (chunk) {
      CO_RETURN_IF_ERROR(co_await source.restore_chunk(address, *chunk));
    } else if (is_missing_chunk(chunk.error().code)) {
      lost.push_back(address);
    } else {
      co_return std::unexpected(chunk.error());
    }
  }
  co_return lost;
}

Task<Result<Link>> rewrite_tree(WriteContext context, ArchiveReader& reader, Entry root) {
  TreeWriter writer(context, std::bind_front(read_stored_pieces, std::ref(reader)));
  co_return co_await writer.run_task(
      add_stored_tree(writer, reader, std::move(root), context.on_progress));
}

}  // namespace larkspur
