#include "client/catalog/team_decryption.hpp"

#include <ranges>

namespace larkspur {
namespace {

CipherKey derive_roster_key(const Team& team, uint32_t generation) {
  const RecoveryKit& secrets = team.get_secrets();
  return (generation < secrets.other_secrets.size() ? secrets.other_secrets[generation]
                                                    : secrets.secret)
      .derive_catalog_key();
}

}  // namespace

Result<bool> TeamDecryption::decrypt_records(const Team& team) {
  bool has_changed = !pending_records_.empty();
  // A key record follows the records that it decrypts.
  for (bool has_new_key = true; has_new_key;) {
    const size_t key_count = published_keys_.size();
    pending_records_.merge(undecrypted_records_);
    for (; !pending_records_.empty(); pending_records_.erase(pending_records_.begin())) {
      const auto& [key, record] = *pending_records_.begin();
      ASSIGN_OR_RETURN(const bool is_changed, decrypt_record(team, key.second, record));
      has_changed |= is_changed;
    }
    has_new_key = published_keys_.size() > key_count;
  }
  return has_changed;
}

Result<bool> TeamDecryption::decrypt_record(const Team& team, const ChunkAddress& address,
                                            const wire::TeamRecord& record) {
  if (record.generation() > get_generation(team.get_roster()) &&
      record.sequence() > team.get_roster().version())
    return make_error(ErrorCode::kLedgerUnavailable,
                      "the home lacks the team's current roster; after a restore of the ledger, a "
                      "member who has used the team before must run `larkspur team list`, or an "
                      "owner must repeat the last removal");
  auto entry = decrypt_team_entry(derive_roster_key(team, record.generation()), record);
  const auto is_undecrypted = [&] {
    return !entry && entry.error().code == ErrorCode::kCorruptData;
  };
  if (!is_undecrypted()) {
    int64_t& first =
        first_sequences_.try_emplace(record.generation(), record.sequence()).first->second;
    first = std::min(first, record.sequence());
  }
  const bool has_other_secret = is_undecrypted() && may_have_lost_secret(record);
  if (has_other_secret) {
    std::set<CipherKey> keys = published_keys_;
    for (const Secret& secret : team.get_retired_secrets())
      keys.insert(secret.derive_catalog_key());
    for (const CipherKey& key : keys) {
      if (!can_decrypt_record(key, record.ciphertext())) continue;
      entry = decrypt_team_entry(key, record);
      used_keys_.insert(key);
    }
  }
  if (!entry && entry.error().code == ErrorCode::kUnsupportedVersion &&
      record.role() == wire::TEAM_ROLE_OWNER)
    return std::unexpected(entry.error());
  if (entry) {
    if (const auto key = CipherKey::from_bytes(entry->previous_catalog_key()))
      published_keys_.insert(*key);
  }
  const bool is_unknown = has_other_secret && is_undecrypted();
  if (is_unknown) undecrypted_records_.emplace(std::pair(record.sequence(), address), record);

  TeamEntry& item = entries_[{record.sequence(), record.signature()}];
  const bool is_changed = item.addresses.insert(address).second || item.is_unknown != is_unknown;
  item.role = record.role();
  item.member_number = record.member_number();
  item.entry = std::move(entry);
  item.absence = record.absence();
  item.is_unknown = is_unknown;
  item.returned_sequences.assign(record.returned_sequences().begin(),
                                 record.returned_sequences().end());
  return is_changed;
}

bool TeamDecryption::may_have_lost_secret(const wire::TeamRecord& record) const {
  if (record.role() != wire::TEAM_ROLE_WRITER) return record.role() == wire::TEAM_ROLE_OWNER;
  return record.generation() > 0 && std::ranges::none_of(first_sequences_, [&](const auto& item) {
           return item.first >= record.generation() && item.second < record.sequence();
         });
}

std::vector<Secret> TeamDecryption::list_unpublished_secrets(const Team& team) const {
  std::vector<Secret> secrets = team.get_retired_secrets();
  std::erase_if(secrets, [&](const Secret& secret) {
    const CipherKey key = secret.derive_catalog_key();
    return !used_keys_.contains(key) || published_keys_.contains(key);
  });
  return secrets;
}

}  // namespace larkspur
