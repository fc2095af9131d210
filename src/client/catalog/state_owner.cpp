#include "client/catalog/state_owner.hpp"

#include "client/catalog/catalog_index.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

// Returns whether `database` has intact catalog records, and `kit` decrypts none of them.
Result<bool> has_foreign_catalog(const RecoveryKit& kit, sqlite::Database& database) {
  std::vector<Secret> secrets = kit.list_secrets();
  secrets.push_back({kit.secret.key});
  bool has_record = false;
  bool has_own_record = false;
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT value, address FROM catalog_records"
      " UNION ALL SELECT value, x'' FROM account_entries WHERE collection = 0",
      {}, [&](const sqlite::Row& row) {
        const std::string_view value = row.get_bytes(0);
        const std::string_view address = row.get_bytes(1);
        if (has_own_record) return;
        has_record |= address.empty() || compute_chunk_address(value).get_view() == address;
        has_own_record = std::ranges::any_of(secrets, [&](const Secret& secret) {
          return can_decrypt_record(secret.derive_catalog_key(), value);
        });
      }));
  return has_record && !has_own_record;
}

}  // namespace

Result<> claim_state(const RecoveryKit& kit, sqlite::Database& database) {
  const std::string account = kit.secret.derive_account_id().to_text();
  ASSIGN_OR_RETURN(const auto is_owner,
                   database.query_integer("SELECT account = ? FROM owner", {account}));
  if (is_owner == 1) return {};
  if (!is_owner) {
    // Versions 1 and 2 did not record the owner.
    ASSIGN_OR_RETURN(const bool is_foreign, has_foreign_catalog(kit, database));
    if (!is_foreign) {
      return database.run_transaction([&] {
        return database.execute("INSERT OR IGNORE INTO owner (rowid, account) VALUES (1, ?)",
                                {account});
      });
    }
  }
  return make_error(ErrorCode::kCorruptData,
                    "the home's state.sqlite belongs to another account than {}", account);
}

}  // namespace larkspur
