#include "catalog/catalog.hpp"

#include <spdlog/spdlog.h>

#include "core/units.hpp"
#include "session/secret_status.hpp"

namespace larkspur {
namespace {

constexpr Duration kReadRequestTimeout = 5s;
// Each conflict is the success of another writer.
constexpr int kMaxConflictCount = 100;
constexpr Duration kLeasePollInterval = 250ms;
// A writer continues without the lease if its holder changes nothing for this long.
constexpr Duration kLeaseWaitTimeout = 2min;

Task<> renew_lease(EventLoop& loop, const CatalogLog& log, uint64_t lease_id) {
  while (true) {
    co_await sleep_for(loop, kCatalogLeaseDuration / 3);
    co_await log.update_lease(lease_id, false);
  }
}

// A secret that was assigned and then replaced before its first use has no key record.
bool has_all_earlier_generations(const Session& session) {
  const int generation = session.get_secret().get_generation();
  for (int earlier = 1; earlier < generation; ++earlier) {
    if (std::ranges::count(session.get_other_secrets(), earlier, &Secret::get_generation) == 0)
      return false;
  }
  return generation > 0;
}

}  // namespace

Task<Result<Catalog>> Catalog::open_synchronized(Session& session) { return open(session, true); }

Task<Result<Catalog>> Catalog::open_for_listing(Session& session) { return open(session, false); }

Task<Result<Catalog>> Catalog::open(Session& session, bool needs_ledger) {
  CO_ASSIGN_OR_RETURN(CatalogLog log, co_await CatalogLog::load(session));
  Catalog catalog(session, std::move(log));
  const bool is_retried = needs_ledger || session.get_options().retry_duration;
  catalog.synchronization_ = co_await catalog.log_.synchronize(
      is_retried ? std::nullopt : std::optional(kReadRequestTimeout));
  CO_RETURN_IF_ERROR(catalog.index_.add_records(catalog.log_.take_new_records()));
  CO_RETURN_IF_ERROR(co_await catalog.add_missing_keys());
  catalog.log_.set_catalog_keys(catalog.index_.get_catalog_keys());
  if (catalog.synchronization_) {
    const Result<> replication =
        co_await catalog.log_.replicate_backlog(catalog.index_.get_decrypted_addresses());
    if (catalog.replication_) catalog.replication_ = replication;
  } else if (needs_ledger ||
             catalog.synchronization_.error().code == ErrorCode::kPermissionDenied) {
    co_return std::unexpected(catalog.synchronization_.error());
  }
  session.get_progress().clear_line();
  if (!catalog.replication_) {
    Error& error = catalog.replication_.error();
    error = {ErrorCode::kUnavailable,
             "the nodes may lack records of the catalog, which a later command stores: " +
                 error.message};
    spdlog::warn("{}", error.message);
  }
  if (const size_t count = catalog.get_unreadable_count(); count > 0) {
    spdlog::warn("uploads may be missing: {} of the catalog cannot be read",
                 format_count(count, "record"));
  }
  co_return catalog;
}

Task<Result<>> Catalog::add_missing_keys() {
  for (const Secret& secret : session_->get_other_secrets()) {
    CO_ASSIGN_OR_RETURN(const bool is_added, index_.add_missing_key(secret.derive_catalog_key()));
    if (is_added && synchronization_ && replication_)
      replication_ = co_await append_key_record(secret);
  }
  co_return index_.add_records(log_.take_new_records());
}

Task<Result<>> Catalog::append_key_record(Secret other_secret) {
  const Secret& secret = session_->get_secret();
  // A rotation that a restore has lost may be repeated, and no secret may lead to a later one.
  if (other_secret.get_generation() > secret.get_generation()) {
    CO_ASSIGN_OR_RETURN(const auto status, co_await fetch_secret_status(*session_, other_secret));
    if (status != SecretStatus::kReplaced) co_return {};
  }
  co_return co_await log_.append_record(encrypt_key_record(secret, other_secret));
}

Task<Result<>> Catalog::replicate_key_records() {
  for (const ChunkAddress& address : index_.get_key_record_addresses())
    CO_RETURN_IF_ERROR(co_await log_.replicate_record(address));
  co_return {};
}

Task<Result<>> Catalog::replicate_all_records() {
  log_.clear_replicated_addresses();
  const Result<> result = co_await log_.replicate_backlog(index_.get_decrypted_addresses());
  if (result) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "a catalog record was not stored again: {}",
                       result.error().message);
}

Task<Result<>> Catalog::fetch_missing_records() {
  if (list_missing_records().empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await log_.synchronize());
  co_return index_.add_records(log_.take_new_records());
}

std::set<ChunkAddress> Catalog::list_missing_records() const {
  std::set<ChunkAddress> addresses = log_.get_absent_addresses();
  std::erase_if(addresses, std::bind_front(&CatalogIndex::is_loss_accepted, &index_));
  return addresses;
}

Task<Result<size_t>> Catalog::accept_lost_records() {
  const std::set<ChunkAddress> addresses = list_missing_records();
  for (const ChunkAddress& address : addresses) {
    const auto probe_record = [&] { return session_->get_client().probe_chunk(address); };
    CO_ASSIGN_OR_RETURN(const ChunkProbe probe,
                        co_await session_->get_retry_policy().run_with_retries(probe_record));
    if (!probe.holders.empty()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "catalog record {} is not lost, but on {}; repeat the command",
                           address.to_hex(), format_count(probe.holders.size(), "node"));
    }
  }
  const CipherKey catalog_key = session_->get_secret().derive_catalog_key();
  for (const ChunkAddress& address : addresses)
    CO_RETURN_IF_ERROR(co_await log_.append_record(encrypt_loss_record(catalog_key, address)));
  CO_RETURN_IF_ERROR(index_.add_records(log_.take_new_records()));
  CO_RETURN_IF_ERROR(co_await log_.replicate_appended_records());
  co_return addresses.size();
}

Result<> Catalog::check_listing() const {
  if (!synchronization_) {
    const Error& error = synchronization_.error();
    return make_error(
        error.code == ErrorCode::kTimeout ? ErrorCode::kLedgerUnavailable : error.code,
        "uploads from other computers may be missing: the ledger's catalog was not read: {}",
        error.message);
  }
  if (const size_t missing_count = list_missing_records().size(); missing_count > 0) {
    return make_error(
        ErrorCode::kUnavailable,
        "uploads may be missing: no node supplies {} of the catalog; run `larkspur repair --all` "
        "on the account's other computers, and if this persists, add --accept-lost-records",
        format_count(missing_count, "record"));
  }
  if (index_.get_undecrypted_count() == 0 || index_.has_all_replaced_keys() ||
      has_all_earlier_generations(*session_)) {
    return {};
  }
  return make_error(
      ErrorCode::kCorruptData,
      "uploads may be missing: this secret does not decrypt {} of the catalog; use the newest "
      "recovery kit, or run `larkspur key rotate` if somebody else may have the secret",
      format_count(index_.get_undecrypted_count(), "record"));
}

Result<> Catalog::check_complete() const {
  RETURN_IF_ERROR(check_listing());
  return replication_;
}

Task<Result<>> Catalog::wait_for_lease(uint64_t lease_id) {
  EventLoop& loop = session_->get_loop();
  for (TimePoint change_time = loop.get_time();
       loop.get_time() - change_time < kLeaseWaitTimeout;) {
    const uint64_t revision = index_.get_last_revision();
    CO_ASSIGN_OR_RETURN(const bool has_lease, co_await log_.try_acquire_lease(lease_id));
    CO_RETURN_IF_ERROR(index_.add_records(log_.take_new_records()));
    if (has_lease) break;
    if (index_.get_last_revision() != revision) change_time = loop.get_time();
    co_await sleep_for(loop, kLeasePollInterval);
  }
  co_return {};
}

Task<Result<>> Catalog::apply_paid_change(std::function<Task<Change>()> compute_change) {
  const uint64_t lease_id = SystemRandom()();
  CO_RETURN_IF_ERROR(co_await wait_for_lease(lease_id));
  TaskScope renewal(session_->get_loop());
  renewal.spawn(renew_lease(session_->get_loop(), log_, lease_id));
  const Result<> result = co_await apply_change(std::move(compute_change));
  renewal.cancel_all();
  co_await log_.update_lease(lease_id, true);
  co_return result;
}

Task<Result<>> Catalog::apply_change(std::function<Task<Change>()> compute_change) {
  CO_RETURN_IF_ERROR(co_await fetch_missing_records());
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await compute_change());
    if (!entry) co_return {};
    // Each absent record may have used a revision, and must not override `entry` if it returns.
    entry->set_revision(index_.get_last_revision() + log_.get_absent_addresses().size() + 1);
    const std::string link = entry->link();
    CO_ASSIGN_OR_RETURN(const bool is_appended,
                        co_await log_.append_if_current(encrypt_catalog_entry(
                            session_->get_secret().derive_catalog_key(), std::move(*entry))));
    CO_RETURN_IF_ERROR(index_.add_records(log_.take_new_records()));
    if (!is_appended) continue;
    written_links_.insert(link);
    co_return {};
  }
  co_return make_error(ErrorCode::kBusy, "other computers changed the catalog {} times in a row",
                       kMaxConflictCount);
}

Task<Result<>> Catalog::apply_replicated_change(std::function<Task<Change>()> compute_change) {
  CO_RETURN_IF_ERROR(co_await apply_change(std::move(compute_change)));
  Result<> result = co_await log_.replicate_appended_records();
  if (!result)
    result.error().message.insert(
        0, "the ledger has the change, and a later command stores it on the nodes: ");
  co_return result;
}

Task<Result<>> Catalog::modify_upload(std::string link, Modifier modify) {
  co_return co_await apply_replicated_change([&] { return compute_modification(link, modify); });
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
  CO_ASSIGN_OR_RETURN(const Home home, Home::locate(session_->get_options().home));
  // The link depends on the secret, not on the home's copy of the kit.
  if (const Result<> result = home.ensure_recovery_kit(); !result) {
    session_->get_progress().clear_line();
    spdlog::warn(
        "cannot check the recovery kit: {}; make sure that your copy has the key that "
        "`larkspur key export` prints",
        result.error().message);
  }
  co_return {};
}

Task<Result<>> Catalog::confirm_link(Link link) {
  // The revision of a written entry exceeds those of the missing records.
  if (written_links_.contains(link.to_text())) co_return co_await replicate_link(link);
  CO_RETURN_IF_ERROR(co_await fetch_missing_records());
  CO_RETURN_IF_ERROR(co_await replicate_link(link));
  if (list_missing_records().empty()) co_return {};
  co_return check_listing();
}

Result<wire::CatalogEntry> Catalog::get_upload(const std::string& link) const {
  if (auto entry = index_.find_link(link)) return std::move(*entry);
  return make_error(ErrorCode::kNotFound,
                    "the link is not in this account's catalog, so the recovery key would not "
                    "restore it; `larkspur put` of the source adds it");
}

}  // namespace larkspur
