#include "client/archive/sparse_size.hpp"

namespace larkspur {
namespace {

// These bound the time before a forged manifest is refused.
constexpr uint64_t kMaxPieceCount = uint64_t{1} << 24;
constexpr size_t kMaxFetchCount = 8;

class ZeroCounter {
 public:
  explicit ZeroCounter(ArchiveReader& reader) : reader_(reader) {}

  Task<Result<>> visit_tree(Entry root, PathPatterns included) {
    SelectionCursor cursor(reader_, std::move(root), std::move(included));
    while (piece_count_ < kMaxPieceCount) {
      CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
      if (!item) break;
      if (item->entry.metadata.type == EntryType::kFile) {
        CO_RETURN_IF_ERROR(co_await visit_file(item->entry));
      }
    }
    co_return {};
  }

  uint64_t get_zero_size() const { return zero_size_; }

 private:
  // Only a piece that repeats its predecessor is worth a fetch.
  Task<Result<>> visit_file(const Entry& file) {
    LeafCursor pieces(reader_, file);
    for (Slice previous; piece_count_ < kMaxPieceCount; ++piece_count_) {
      CO_ASSIGN_OR_RETURN(const auto leaf, co_await pieces.read_next());
      if (!leaf) break;
      const Slice& piece = leaf->span.slice;
      if (piece == std::exchange(previous, piece) && !zero_piece_ &&
          fetched_keys_.size() < kMaxFetchCount && fetched_keys_.insert(piece.key).second) {
        CO_ASSIGN_OR_RETURN(const Payload bytes, co_await reader_.read_piece(piece));
        if (bytes.get_bytes().find_first_not_of('\0') != std::string_view::npos) continue;
        zero_piece_ = piece;
        zero_size_ += piece.length;
      }
      if (piece == zero_piece_) zero_size_ += piece.length;
    }
    co_return {};
  }

  ArchiveReader& reader_;
  uint64_t piece_count_ = 0;
  std::set<CipherKey> fetched_keys_;
  std::optional<Slice> zero_piece_;
  uint64_t zero_size_ = 0;
};

}  // namespace

Task<uint64_t> sum_zero_pieces(ArchiveReader& reader, Entry root, PathPatterns included) {
  ZeroCounter counter(reader);
  // The sum up to an error is a lower bound too.
  std::ignore = co_await counter.visit_tree(std::move(root), std::move(included));
  co_return counter.get_zero_size();
}

}  // namespace larkspur
