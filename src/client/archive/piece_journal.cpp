#include "client/archive/piece_journal.hpp"

#include <algorithm>

namespace larkspur {
namespace {

// A record guards against accidents only, and SHA-256 of the content would add a third to the CPU
// time for small files. If another build hashes differently, its records just match nothing.
Digest compute_record(const Slice& piece, std::string_view bytes) {
  return compute_sha256({piece.chunk.address.get_view(), encode_big_endian(piece.offset),
                         piece.key.get_view(),
                         encode_big_endian<uint64_t>(std::hash<std::string_view>()(bytes))});
}

}  // namespace

Result<> PieceJournal::load_records(const File& file) {
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  loaded_records_.resize(status.size / sizeof(Digest));
  file_size_ = loaded_records_.size() * sizeof(Digest);
  RETURN_IF_ERROR(file.read_at(0, {reinterpret_cast<char*>(loaded_records_.data()), file_size_}));
  std::ranges::sort(loaded_records_);
  return {};
}

bool PieceJournal::contains(const Slice& piece, std::string_view bytes) const {
  return piece.length < kPieceSize && !loaded_records_.empty() &&
         std::ranges::binary_search(loaded_records_, compute_record(piece, bytes));
}

void PieceJournal::add_piece(const Slice& piece, std::string_view bytes) {
  if (piece.length == 0 || piece.length == kPieceSize) return;
  const Digest record = compute_record(piece, bytes);
  const std::scoped_lock lock(mutex_);
  unwritten_records_ += record.get_view();
}

Result<> PieceJournal::write_records(const File& file) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(file.write_at(file_size_, unwritten_records_));
  file_size_ += std::exchange(unwritten_records_, {}).size();
  return {};
}

}  // namespace larkspur
