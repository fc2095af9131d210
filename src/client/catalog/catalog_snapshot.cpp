#include "client/catalog/catalog_snapshot.hpp"

#include <algorithm>
#include <functional>

#include "common/core/units.hpp"

namespace larkspur {

CatalogIndex& CatalogSnapshot::get_mutable_index() {
  if (index_.use_count() > 1) index_ = std::make_shared<CatalogIndex>(*index_);
  return *index_;
}

CatalogStatus CatalogSnapshot::get_status() const {
  if (exchange_) {
    const Result<> completeness = check_listing();
    return {true, count_unreadable_records(),
            completeness ? index_->check_all_decided() : completeness};
  }
  const Error& error = exchange_.error();
  return {false, count_unreadable_records(),
          make_error(
              error.code == ErrorCode::kTimeout ? ErrorCode::kLedgerUnavailable : error.code,
              "uploads from other computers may be missing: the ledger's catalog was not read: {}",
              error.message)};
}

size_t CatalogSnapshot::count_unreadable_records() const {
  return list_missing_records().size() + index_->get_undecrypted_count() +
         index_->count_unknown_team_entries();
}

std::set<ChunkAddress> CatalogSnapshot::list_missing_records() const {
  std::set<ChunkAddress> addresses = absent_addresses_;
  std::erase_if(addresses, std::bind_front(&CatalogIndex::is_loss_accepted, index_.get()));
  return addresses;
}

std::set<ChunkAddress> CatalogSnapshot::list_unknown_entries() const {
  std::set<ChunkAddress> addresses = absent_addresses_;
  addresses.merge(index_->list_undecrypted_entries());
  return addresses;
}

std::set<ChunkAddress> CatalogSnapshot::list_blocking_records() const {
  std::set<ChunkAddress> addresses = list_unknown_entries();
  std::erase_if(addresses, std::bind_front(&CatalogIndex::is_loss_accepted, index_.get()));
  return addresses;
}

Result<> CatalogSnapshot::check_listing() const {
  RETURN_IF_ERROR(indexing_);
  if (untraced_address_ && !index_->is_loss_accepted(*untraced_address_)) {
    return make_error(
        ErrorCode::kUnavailable,
        "uploads may be missing or outdated: the ledger was restored while many nodes were absent, "
        "and only those may have the latest records of the catalog; wait for them, or run "
        "`larkspur ls` on the account's other computers and then `larkspur repair --all "
        "--accept-lost-records`; links still work");
  }
  if (const size_t missing_count = list_missing_records().size(); missing_count > 0) {
    return make_error(
        ErrorCode::kUnavailable,
        "uploads may be missing: no node supplies {} of the catalog; run `larkspur repair --all` "
        "on the account's other computers, and if this persists, add --accept-lost-records",
        format_count(missing_count, "record"));
  }
  if (const size_t unknown_count = index_->count_unknown_team_entries(); unknown_count > 0) {
    return make_error(
        ErrorCode::kUnavailable,
        "uploads may be missing: this home lacks the secret of {} of the team, which a restore of "
        "the ledger has lost; a writer or owner who used the team before that restore must run "
        "`larkspur ls` for it, and if no such home exists, an owner runs `larkspur repair --all "
        "--accept-lost-records`",
        format_count(unknown_count, "record"));
  }
  if (index_->get_undecrypted_count() == 0 || index_->has_all_replaced_keys() ||
      has_all_earlier_generations_) {
    return {};
  }
  return make_error(
      ErrorCode::kCorruptData,
      "uploads may be missing: this secret does not decrypt {} of the catalog; use the newest "
      "recovery kit, or run `larkspur key rotate` if somebody else may have the secret",
      format_count(index_->get_undecrypted_count(), "record"));
}

Result<> CatalogSnapshot::check_current() const {
  RETURN_IF_ERROR(check_listing());
  const size_t count = list_blocking_records().size();
  if (count == 0) return {};
  return make_error(
      ErrorCode::kCorruptData,
      "uploads may be missing or outdated: no secret of this home decrypts {} of the catalog; run "
      "`larkspur init --recovery-key` with the kit of the computer that has made them, or, if that "
      "was an attacker's or is gone, `larkspur repair --all --accept-lost-records`; links still "
      "work",
      format_count(count, "record"));
}

Result<> CatalogSnapshot::check_complete() const {
  RETURN_IF_ERROR(check_current());
  RETURN_IF_ERROR(index_->check_all_decided());
  return replication_;
}

bool CatalogSnapshot::may_be_overridden(const std::string& link) const {
  const std::set<ChunkAddress> blocking = list_blocking_records();
  const auto superseded = superseded_records_.find(link);
  if (superseded == superseded_records_.end()) return !blocking.empty();
  return !std::ranges::includes(superseded->second, blocking);
}

Result<wire::CatalogEntry> CatalogSnapshot::get_upload(const std::string& link) const {
  RETURN_IF_ERROR(index_->check_decided(link));
  if (auto entry = index_->find_link(link)) return std::move(*entry);
  return make_error(ErrorCode::kNotFound,
                    "the link is not in this account's catalog, so the recovery key would not "
                    "restore it; `larkspur put` of the source adds it");
}

}  // namespace larkspur
