#include "gateway/zip_sender.hpp"

#include <zlib.h>

#include <deque>

#include "archive/range_reader.hpp"
#include "gateway/responses.hpp"
#include "gateway/zip_encoder.hpp"

namespace larkspur::gateway {
namespace {

constexpr uint64_t kMaxArchiveCount = 8;
// In pieces, shared by all archives.
constexpr size_t kTotalReadAhead = 224;
// The central directory stays in memory. It is about half of the bytes that are not contents.
constexpr uint64_t kMaxHeaderBytes = 256 * kMiB;
// A third of the format's limit, because a backslash becomes three bytes.
constexpr size_t kMaxPathSize = 21'000;

uint32_t update_crc32(uint32_t crc, std::string_view bytes) {
  return static_cast<uint32_t>(crc32_z(crc, get_unsigned_data(bytes), bytes.size()));
}

std::string start_member(ZipEncoder& encoder, const Entry& root, const TreeEntry& item) {
  const Metadata& metadata = item.entry.metadata;
  const uint64_t size = metadata.type == EntryType::kFile           ? item.entry.get_totals().size
                        : metadata.type == EntryType::kSymbolicLink ? metadata.link_target.size()
                                                                    : 0;
  return encoder.start_member(root.metadata.name + (item.path.empty() ? "" : "/") + item.path,
                              metadata, size);
}

// Reads only the manifest.
Task<Result<uint64_t>> compute_archive_size(ArchiveReader& reader, const Entry& root) {
  ZipEncoder encoder;
  TreeCursor cursor(reader, root);
  for (uint64_t header_bytes = 0;;) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) break;
    header_bytes += 2 * start_member(encoder, root, *item).size();
    encoder.finish_member(0);
    if (header_bytes > kMaxHeaderBytes || item->path.size() > kMaxPathSize) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "the directory has too many files or too long paths for one ZIP archive; "
          "download its subdirectories");
    }
  }
  encoder.finish_archive();
  co_return encoder.get_size();
}

// Reads the pieces of all files of a tree in order, with a read-ahead that crosses files.
class PieceStream {
 public:
  PieceStream(ArchiveReader& reader, const Entry& root)
      : reader_(reader), tree_(reader, root), reads_(reader.get_loop()) {}

  // The tree must have a further piece.
  Task<Result<Payload>> read_next(size_t read_ahead) {
    while (pieces_.size() < read_ahead) {
      CO_ASSIGN_OR_RETURN(const auto leaf, co_await find_next_leaf());
      if (!leaf) break;
      reads_.spawn(forward_result(reader_.read_piece(leaf->span.slice),
                                  pieces_.emplace_back(reader_.get_loop())));
    }
    const SharedResult<Payload> piece = pieces_.front();
    pieces_.pop_front();
    co_return co_await piece.wait_for_result();
  }

 private:
  Task<Result<std::optional<Leaf>>> find_next_leaf() {
    while (true) {
      if (file_) {
        CO_ASSIGN_OR_RETURN(auto leaf, co_await file_->read_next());
        if (leaf) co_return leaf;
      }
      CO_ASSIGN_OR_RETURN(const auto item, co_await tree_.read_next());
      if (!item) co_return std::nullopt;
      if (item->entry.metadata.type == EntryType::kFile) file_.emplace(reader_, item->entry);
    }
  }

  ArchiveReader& reader_;
  TreeCursor tree_;
  std::optional<LeafCursor> file_;
  std::deque<SharedResult<Payload>> pieces_;
  TaskScope reads_;
};

Task<Result<>> send_members(http::Connection& connection, ArchiveReader& reader, const Entry& root,
                            const Semaphore& slots) {
  ZipEncoder encoder;
  TreeCursor cursor(reader, root);
  PieceStream pieces(reader, root);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) co_return co_await connection.write_body(encoder.finish_archive());
    const Metadata& metadata = item->entry.metadata;
    const std::string target =
        metadata.type == EntryType::kSymbolicLink ? metadata.link_target : "";
    CO_RETURN_IF_ERROR(co_await connection.write_body(start_member(encoder, root, *item) + target));
    uint32_t crc = update_crc32(0, target);
    const uint64_t size = metadata.type == EntryType::kFile ? item->entry.get_totals().size : 0;
    for (uint64_t offset = 0; offset < size;) {
      auto next = co_await pieces.read_next(kTotalReadAhead / slots.get_used_count());
      CO_ASSIGN_OR_RETURN(const Payload piece, name_file_in_error(std::move(next), item->path));
      CO_RETURN_IF_ERROR(co_await connection.write_body(piece.get_bytes()));
      crc = update_crc32(crc, piece.get_bytes());
      offset += piece.get_size();
    }
    CO_RETURN_IF_ERROR(co_await connection.write_body(encoder.finish_member(crc)));
  }
}

}  // namespace

ZipSender::ZipSender(ArchiveReader& reader)
    : reader_(reader), slots_(reader.get_loop(), kMaxArchiveCount) {}

Task<Result<>> ZipSender::send_archive(http::Connection& connection, const http::Request& request,
                                       const Entry& directory) {
  const auto slot = slots_.try_acquire();
  if (!slot) {
    co_return co_await send_status(
        connection, 429,
        fmt::format("the gateway is sending {} other ZIP archives; try again later",
                    kMaxArchiveCount));
  }
  // The length lets a browser show its progress, and notice a download that is cut short.
  const auto size = co_await compute_archive_size(reader_, directory);
  if (!size) co_return co_await send_error(connection, size.error());
  http::Response response = make_response(200, "application/zip");
  response.headers.push_back(
      make_disposition_header("attachment", directory.metadata.name + ".zip"));
  response.content_length = *size;
  CO_RETURN_IF_ERROR(co_await connection.write_header(std::move(response)));
  if (request.method == "HEAD") co_return {};
  co_return co_await send_members(connection, reader_, directory, slots_);
}

}  // namespace larkspur::gateway
