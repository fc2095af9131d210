#include "client/gateway/zip_sender.hpp"

#include <set>

#include "client/gateway/responses.hpp"
#include "client/gateway/zip_encoder.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::gateway {
namespace {

constexpr uint64_t kMaxArchiveCount = 8;
// In pieces, shared by all archives. It leaves 96 MiB to players.
constexpr size_t kTotalReadAhead = 128;
// The central directory stays in memory. It is about half of the bytes that are not contents.
constexpr uint64_t kMaxHeaderBytes = 256 * kMiB;
// The format's limit, less the slash after a directory.
constexpr size_t kMaxNameLength = 0xfffe;
constexpr size_t kMaxWithheldSize = 256 * kKiB;

std::string get_member_name(const Entry& root, const TreeEntry& item) {
  return ZipEncoder::get_member_name(root.metadata.name + (item.path.empty() ? "" : "/") +
                                     item.path);
}

// Reads only the manifest. Refuses a tree that an archive cannot hold.
Task<Result<uint64_t>> compute_archive_size(ArchiveReader& reader, const Entry& root) {
  ZipEncoder encoder;
  TreeCursor cursor(reader, root);
  const std::string replacement = ZipEncoder::get_member_name("\\");
  std::set<std::string> ambiguous_names;
  for (uint64_t header_bytes = 0;;) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) break;
    const std::string name = get_member_name(root, *item);
    if (name.contains(replacement) && !ambiguous_names.insert(name).second) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "two entries would be named '{}' in a ZIP archive, which cannot have a "
                           "backslash in a name; download them one by one, or with `larkspur get`",
                           name);
    }
    header_bytes += 2 * encoder.start_member(name, item->entry).size();
    encoder.finish_member();
    if (header_bytes > kMaxHeaderBytes || name.size() > kMaxNameLength) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "the directory has too many files or too long paths for one ZIP archive; "
          "download its subdirectories");
    }
  }
  encoder.finish_archive();
  co_return encoder.get_size();
}

// Withholds the start of a response, so that a failure of the first reads can have a status code.
class DeferredResponse {
 public:
  DeferredResponse(http::Connection& connection, http::Response header)
      : connection_(connection), header_(std::move(header)) {}

  Task<Result<>> write_body(std::string bytes) {
    if (!header_) co_return co_await connection_.write_body(bytes);
    withheld_bytes_ += bytes;
    if (withheld_bytes_.size() < std::min<uint64_t>(kMaxWithheldSize, *header_->content_length))
      co_return {};
    CO_RETURN_IF_ERROR(co_await connection_.write_header(*std::exchange(header_, std::nullopt)));
    co_return co_await connection_.write_body(std::exchange(withheld_bytes_, {}));
  }

  Task<Result<>> report_error(Error error) {
    if (header_) co_return co_await send_error(connection_, error);
    co_return std::unexpected(std::move(error));
  }

 private:
  http::Connection& connection_;
  std::optional<http::Response> header_;  // Until it is sent.
  std::string withheld_bytes_;
};

}  // namespace

ZipSender::ZipSender(ArchiveReader& reader, playback::FileReader& files)
    : reader_(reader), files_(files), slots_(reader.get_loop(), kMaxArchiveCount) {}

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
  if (request.method == "HEAD") co_return co_await connection.write_header(std::move(response));
  co_return co_await send_members(connection, std::move(response), directory);
}

Task<Result<>> ZipSender::send_members(http::Connection& connection, http::Response response,
                                       const Entry& root) {
  DeferredResponse output(connection, std::move(response));
  ZipEncoder encoder;
  const auto stream = streams_.emplace(streams_.end(), reader_, root);
  const ScopeExit remove_stream([&] {
    streams_.erase(stream);
    if (streams_.empty()) files_.set_reserved_bytes(0);
  });
  while (true) {
    const auto next = co_await stream->read_entry();
    if (!next) co_return co_await output.report_error(next.error());
    if (!*next) co_return co_await output.write_body(encoder.finish_archive());
    const Entry& entry = (*next)->entry;
    CO_RETURN_IF_ERROR(
        co_await output.write_body(encoder.start_member(get_member_name(root, **next), entry)));
    const uint64_t size = entry.metadata.type == EntryType::kFile ? entry.get_totals().size : 0;
    for (uint64_t offset = 0; offset < size;) {
      assign_windows();
      const Result<Payload> piece = co_await stream->read_piece();
      if (!piece) co_return co_await output.report_error(piece.error());
      CO_RETURN_IF_ERROR(co_await output.write_body(encoder.encode_content(piece->get_bytes())));
      offset += piece->get_size();
    }
    CO_RETURN_IF_ERROR(co_await output.write_body(encoder.finish_member()));
  }
}

// It also shrinks the window of a download that is paused.
void ZipSender::assign_windows() {
  size_t total_window = 0;
  for (PieceStream& stream : streams_) {
    const size_t window = std::min(stream.get_window_demand(), kTotalReadAhead / streams_.size());
    stream.set_window(window);
    total_window += window;
  }
  files_.set_reserved_bytes(total_window * kPieceSize);
}

}  // namespace larkspur::gateway
