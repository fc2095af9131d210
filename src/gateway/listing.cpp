#include "gateway/listing.hpp"

#include "gateway/responses.hpp"

namespace larkspur::gateway {
namespace {

constexpr size_t kBufferSize = 64 * kKiB;

}  // namespace

Task<Result<>> send_listing(http::Connection& connection, http::Response response,
                            ArchiveReader& reader, const Entry& directory,
                            ListingRenderer& renderer) {
  DirectoryCursor cursor(reader, directory);
  auto first_entry = co_await cursor.read_next();
  if (!first_entry) co_return co_await send_error(connection, first_entry.error());

  CO_RETURN_IF_ERROR(co_await connection.write_header(std::move(response)));
  std::string text = renderer.render_start();
  for (std::optional<Entry> entry = std::move(*first_entry); entry;) {
    text += renderer.render_item(*entry);
    if (text.size() >= kBufferSize) {
      CO_RETURN_IF_ERROR(co_await connection.write_body(std::exchange(text, {})));
    }
    CO_ASSIGN_OR_RETURN(entry, co_await cursor.read_next());
  }
  CO_RETURN_IF_ERROR(co_await connection.write_body(text + renderer.render_end()));
  co_return co_await connection.finish_body();
}

}  // namespace larkspur::gateway
