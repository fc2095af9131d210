#include "apps/client/catalog.hpp"

#include <spdlog/spdlog.h>

#include "core/units.hpp"

namespace larkspur::client_app {
namespace {

constexpr Duration kReadRequestTimeout = 5s;
// Each conflict is the success of another writer.
constexpr int kMaxConflictCount = 100;

}  // namespace

Task<Result<Catalog>> Catalog::open_synchronized(Session& session) { return open(session, true); }

Task<Result<Catalog>> Catalog::open_for_listing(Session& session) { return open(session, false); }

Task<Result<Catalog>> Catalog::open(Session& session, bool needs_ledger) {
  CO_ASSIGN_OR_RETURN(CatalogLog log, co_await CatalogLog::load(session));
  Catalog catalog(session, std::move(log));
  const Result<> synchronized = co_await catalog.log_.synchronize(
      needs_ledger ? std::nullopt : std::optional(kReadRequestTimeout));
  CO_RETURN_IF_ERROR(catalog.index_.add_records(catalog.log_.take_new_records()));
  catalog.is_synchronized_ = synchronized.has_value();
  session.get_progress().clear_line();
  if (!synchronized) {
    if (needs_ledger || synchronized.error().code == ErrorCode::kPermissionDenied) {
      co_return std::unexpected(synchronized.error());
    }
    spdlog::warn(
        "uploads from other computers may be missing: the ledger's catalog was not read: {}",
        synchronized.error().message);
  }
  if (const size_t count = catalog.get_unreadable_count(); count > 0) {
    spdlog::warn("uploads may be missing: {} of the catalog cannot be read",
                 format_count(count, "record"));
  }
  co_return catalog;
}

Result<> Catalog::check_complete() const {
  if (log_.get_absent_count() == 0) return {};
  return make_error(ErrorCode::kUnavailable,
                    "--all may have omitted uploads: no node supplies {} of the catalog",
                    format_count(log_.get_absent_count(), "record"));
}

Task<Result<>> Catalog::apply_change(std::function<Task<Change>()> compute_change) {
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await compute_change());
    if (!entry) co_return {};
    entry->set_revision(index_.get_last_revision() + 1);
    CO_ASSIGN_OR_RETURN(const bool is_appended,
                        co_await log_.append_if_current(encrypt_catalog_entry(
                            session_->get_secret().derive_catalog_key(), std::move(*entry))));
    CO_RETURN_IF_ERROR(index_.add_records(log_.take_new_records()));
    if (is_appended) co_return {};
  }
  co_return make_error(ErrorCode::kBusy, "other computers changed the catalog {} times in a row",
                       kMaxConflictCount);
}

Task<Result<>> Catalog::modify_upload(std::string link, Modifier modify) {
  co_return co_await apply_change([&] { return compute_modification(link, modify); });
}

Task<Catalog::Change> Catalog::compute_modification(const std::string& link,
                                                    const Modifier& modify) const {
  CO_ASSIGN_OR_RETURN(wire::CatalogEntry entry, get_upload(link));
  CO_RETURN_IF_ERROR(modify(entry));
  co_return entry;
}

Task<Result<>> Catalog::replicate_link(Link link) {
  CO_ASSIGN_OR_RETURN(const wire::CatalogEntry entry, get_upload(link.to_text()));
  CO_RETURN_IF_ERROR(co_await log_.replicate_record(index_.get_record_address(entry.link())));
  // Another computer may have forgotten the upload since the previous request.
  CO_RETURN_IF_ERROR(index_.add_records(log_.take_new_records()));
  CO_RETURN_IF_ERROR(get_upload(link.to_text()));
  co_return {};
}

Result<wire::CatalogEntry> Catalog::get_upload(const std::string& link) const {
  if (auto entry = index_.find_link(link)) return std::move(*entry);
  return make_error(ErrorCode::kNotFound,
                    "the link is not in this account's catalog, so the recovery key would not "
                    "restore it; `larkspur put` of the source adds it");
}

}  // namespace larkspur::client_app
