#include "apps/client/location.hpp"

#include "apps/client/pasted_text.hpp"

namespace larkspur::client_app {
namespace {

// A longer word may be a damaged link, whose key no message may quote.
constexpr size_t kMaxQuotedWordLength = 40;

std::string_view get_first_component(std::string_view text) {
  return text.substr(0, text.find('/'));
}

bool resembles_link(std::string_view text) {
  const std::string_view word = get_first_component(text);
  return text.contains("://") || (word.size() > kMaxQuotedWordLength && word.contains("lark"));
}

}  // namespace

Access choose_access(const SessionOptions& options, std::string_view text) {
  const auto home = Home::locate(options.home);
  return !parse_pasted_link(text) && home && home->has_secret() ? Access::kAccount
                                                                : Access::kReader;
}

Task<Result<LinkPath>> resolve_location(Session& session, std::string text) {
  auto location = parse_pasted_link(text);
  if (location || !session.has_account()) co_return location;
  const Result<Catalog> catalog = co_await Catalog::open_synchronized(session);
  if (catalog) co_return resolve_location(catalog->get_index(), text);
  if (resembles_link(text)) co_return location;
  Error error = catalog.error();
  if (error.code == ErrorCode::kLedgerUnavailable)
    error.message += "; a name needs the ledger, but a link that `larkspur ls` lists does not";
  co_return std::unexpected(std::move(error));
}

Result<LinkPath> resolve_location(const CatalogIndex& index, std::string_view text) {
  auto location = parse_pasted_link(text);
  if (location) return location;
  const std::string_view name = get_first_component(text);
  ASSIGN_OR_RETURN(const auto upload, index.find_name(name));
  if (upload) return LinkPath::from_text(upload->link() + std::string(text.substr(name.size())));
  if (resembles_link(text)) return location;
  return make_error(ErrorCode::kInvalidLink,
                    "'{}' is neither a link nor a name that `larkspur ls` lists",
                    name.substr(0, kMaxQuotedWordLength));
}

Task<Result<Entry>> open_location(Session& session, std::string text) {
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await resolve_location(session, std::move(text)));
  co_return co_await session.get_reader().open_entry(std::move(location));
}

}  // namespace larkspur::client_app
