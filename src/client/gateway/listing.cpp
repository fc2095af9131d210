#include "client/gateway/listing.hpp"

#include "client/gateway/responses.hpp"

namespace larkspur::gateway {
namespace {

constexpr size_t kBufferSize = 64 * kKiB;
// The reader's cache holds the manifest of about this many entries, so none is fetched twice.
constexpr size_t kMaxCheckedEntryCount = 50'000;

Task<Result<>> check_entries(ArchiveReader& reader, const Entry& directory) {
  DirectoryCursor cursor(reader, directory);
  for (size_t count = 0; count < kMaxCheckedEntryCount; ++count) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await cursor.read_next());
    if (!entry) break;
  }
  co_return {};
}

}  // namespace

Task<Result<>> send_listing(http::Connection& connection, http::Response response,
                            ArchiveReader& reader, const Entry& directory,
                            ListingRenderer& renderer) {
  if (const Result<> result = co_await check_entries(reader, directory); !result) {
    co_return co_await send_error(connection, result.error());
  }
  CO_RETURN_IF_ERROR(co_await connection.write_header(std::move(response)));
  std::string text = renderer.render_start();
  for (DirectoryCursor cursor(reader, directory);;) {
    const auto entry = co_await cursor.read_next();
    if (!entry) {
      CO_RETURN_IF_ERROR(
          co_await connection.write_body(text + renderer.render_failure(entry.error())));
      co_return std::unexpected(entry.error());
    }
    if (!*entry) break;
    text += renderer.render_item(**entry);
    if (text.size() >= kBufferSize) {
      CO_RETURN_IF_ERROR(co_await connection.write_body(std::exchange(text, {})));
    }
  }
  CO_RETURN_IF_ERROR(co_await connection.write_body(text + renderer.render_end()));
  co_return co_await connection.finish_body();
}

}  // namespace larkspur::gateway
