#include "client/catalog/location.hpp"

#include "client/archive/pasted_path.hpp"
#include "client/home/pasted_text.hpp"

namespace larkspur {
namespace {

// A longer word may be a damaged link, whose key no message may quote.
constexpr size_t kMaxQuotedWordLength = 40;

std::string_view get_first_component(std::string_view text) {
  return text.substr(0, text.find('/'));
}

}  // namespace

bool resembles_link(std::string_view text) {
  const std::string_view word = get_first_component(text);
  return text.contains("://") || (word.size() > kMaxQuotedWordLength && word.contains("lark"));
}

Task<Result<LinkPath>> resolve_link(ArchiveReader& reader, std::string text) {
  CO_ASSIGN_OR_RETURN(const LinkPath trimmed, parse_pasted_link(text));
  CO_ASSIGN_OR_RETURN(LinkPath untrimmed, parse_untrimmed_link(text));
  co_return co_await trim_absent_path(reader, std::move(untrimmed), trimmed.path.size());
}

Task<Result<LinkPath>> resolve_location(Job& job, Catalog* catalog, std::string text) {
  auto location = parse_pasted_link(text);
  if (location || catalog == nullptr) co_return co_await resolve_link(job.get_reader(), text);
  const Result<CatalogSnapshot> synchronized = co_await catalog->load_snapshot(job);
  if (synchronized) co_return co_await resolve_in_catalog(job, *catalog, text);
  if (resembles_link(text)) co_return location;
  Error error = synchronized.error();
  if (error.code == ErrorCode::kLedgerUnavailable)
    error.message += "; a name needs the ledger, but a link that `larkspur ls` lists does not";
  co_return std::unexpected(std::move(error));
}

Task<Result<LinkPath>> resolve_in_catalog(Job& job, Catalog& catalog, std::string text) {
  auto location = parse_pasted_link(text);
  if (location) co_return co_await resolve_link(job.get_reader(), text);
  const std::string_view name = get_first_component(text);
  const auto match = catalog.get_snapshot().get_index().find_name(name);
  if (match && !match->has_value() && resembles_link(text)) co_return location;
  // A missing record can be the cause of an ambiguous name, so its error takes precedence.
  const auto check_name = [&](const CatalogSnapshot& snapshot) -> Result<> {
    RETURN_IF_ERROR(snapshot.get_index().find_name(name));
    return {};
  };
  // A server resolves names without JobOptions::retry_duration, and must answer at once.
  const SnapshotOptions options{CatalogSource::kLoaded, MissingRecords::kFail, check_name, 0s};
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot, co_await catalog.load_snapshot(job, options));
  CO_ASSIGN_OR_RETURN(const auto upload, snapshot.get_index().find_name(name));
  if (upload) co_return LinkPath::from_text(upload->link() + text.substr(name.size()));
  co_return make_error(ErrorCode::kInvalidLink,
                       "'{}' is neither a link nor a name that `larkspur ls` lists",
                       name.substr(0, kMaxQuotedWordLength));
}

Task<Result<CatalogSnapshot>> load_decided_snapshot(Job& job, Catalog& catalog, Link link,
                                                    CatalogSource source) {
  const auto check_link = [text = link.to_text()](const CatalogSnapshot& snapshot) {
    return snapshot.get_index().check_decided(text);
  };
  return catalog.load_snapshot(
      job, {.source = source, .check = check_link, .default_check_duration = 0s});
}

}  // namespace larkspur
