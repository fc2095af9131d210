#include "client/playback/piece_cache.hpp"

namespace larkspur::playback {
namespace {

Task<> fetch_piece(ArchiveReader& reader, Leaf leaf, Piece& piece) {
  Result<Payload> bytes = co_await reader.read_piece(leaf.span.slice);
  piece.is_fetched = bytes.has_value();
  piece.bytes.set_result(std::move(bytes));
}

}  // namespace

PiecePtr PieceCache::find_piece(const Inode& file, uint64_t offset) const {
  const auto item = pieces_.upper_bound({file.number, offset});
  if (item == pieces_.end()) return nullptr;
  PiecePtr piece = item->second.lock();
  const bool has_failed = piece->fetch.is_done() && !piece->is_fetched;
  return piece->contains(file, offset) && !has_failed ? piece : nullptr;
}

PiecePtr PieceCache::request_piece(const InodePtr& file, const Leaf& leaf) {
  if (PiecePtr cached = find_piece(*file, leaf.offset)) return cached;
  const uint64_t size = leaf.span.totals.size;
  const std::pair key(file->number, leaf.offset + size);
  const std::shared_ptr<Piece> piece(
      new Piece{file, leaf.offset, size, leaf.span.slice.chunk.address,
                SharedResult<Payload>(reader_.get_loop())},
      [this, key](const Piece* released) {
        // A new piece may have replaced a failed one.
        const auto item = pieces_.find(key);
        if (item != pieces_.end() && item->second.expired()) pieces_.erase(item);
        delete released;
      });
  pieces_[key] = piece;
  piece->fetch = fetch_piece(reader_, leaf, *piece);
  piece->fetch.start();
  return piece;
}

}  // namespace larkspur::playback
