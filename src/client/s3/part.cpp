#include "client/s3/part.hpp"

#include "common/core/async.hpp"

namespace larkspur::s3 {
namespace {

constexpr size_t kReadAheadPieceCount = 16;

}  // namespace

Task<Outcome<wire::SpooledPart>> write_part_file(EventLoop& loop, std::filesystem::path path,
                                                 ByteSource source) {
  // On a worker, the creation could follow the removal by a cancelled caller.
  CO_ASSIGN_OR_RETURN(File opened, File::open(path, FileAccess::kCreateNew));
  const auto file = std::make_shared<File>(std::move(opened));
  const std::shared_ptr<Hasher> crc = Hasher::create("crc32");
  wire::SpooledPart record;
  Payload bytes;
  do {
    CO_ASSIGN_OR_RETURN(bytes, co_await source());
    CO_RETURN_IF_ERROR(co_await run_offloaded(
        loop, WorkKind::kBlockingIo, [file, crc, bytes, offset = record.size()] {
          crc->add_bytes(bytes.get_bytes());
          return bytes.get_size() > 0 ? file->write_at(offset, bytes.get_bytes()) : file->sync();
        }));
    record.set_size(record.size() + bytes.get_size());
  } while (bytes.get_size() > 0);
  record.set_crc32(crc->compute_digest());
  record.set_file_name(path.filename().string());
  co_return record;
}

PartReader::PartReader(ArchiveReader& reader, const std::filesystem::path& directory,
                       const Part& part)
    : loop_(reader.get_loop()),
      path_(directory / part.record.file_name()),
      number_(part.number),
      size_(part.record.size()),
      expected_crc_(part.record.crc32()) {
  if (part.record.pieces().empty()) return;
  Entry file{.metadata = {.name = fmt::format("part {}", number_)}};
  for (const wire::SpooledPart::Piece& piece : part.record.pieces()) {
    const ChunkReference chunk{ChunkAddress::from_bytes(piece.address()).value_or(ChunkAddress()),
                               static_cast<uint8_t>(piece.variant())};
    file.spans.push_back(
        {.slice = {chunk, 0, kPieceSize, CipherKey::from_bytes(piece.key()).value_or(CipherKey())},
         .totals = {.size = kPieceSize}});
  }
  stored_bytes_.emplace(reader, std::move(file), part.record.first_offset(), size_);
}

Task<Outcome<Payload>> PartReader::read_next() {
  Result<Payload> bytes;
  if (stored_bytes_) {
    bytes = co_await stored_bytes_->read_next(kReadAheadPieceCount);
    if (!bytes && !is_missing_chunk(bytes.error().code)) co_return std::unexpected(bytes.error());
  } else if (offset_ < size_) {
    const auto read_bytes = [path = path_, offset = offset_,
                             size = std::min(size_ - offset_, kPieceSize)]() -> Result<Payload> {
      ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kRead));
      PayloadBuffer buffer(size);
      ASSIGN_OR_RETURN(const size_t count, file.read_at(offset, buffer.get_span()));
      return std::move(buffer).to_payload().get_slice(0, count);
    };
    bytes = co_await run_offloaded(loop_, WorkKind::kBlockingIo, read_bytes);
  }
  if (!bytes)
    co_return make_failure(kInvalidPart, "send part {} again: {}", number_, bytes.error().message);
  offset_ += bytes->get_size();
  crc_->add_bytes(bytes->get_bytes());
  if (bytes->get_size() == 0 && (offset_ != size_ || crc_->compute_digest() != expected_crc_))
    co_return make_failure(kInvalidPart, "send part {} again: it is damaged in the spool", number_);
  co_return *bytes;
}

}  // namespace larkspur::s3
