#include "apps/client/catalog.hpp"

#include <algorithm>

namespace larkspur::client_app {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::string compute_entry_key(const Secret& secret, std::string_view link) {
  return derive_key(derive_key(secret.derive_catalog_key(), "index"), link).to_bytes();
}

// The tag authenticates the plaintext and selects its key, as in SIV mode.
std::string compute_tag(const Secret& secret, std::string_view plaintext) {
  return derive_key(derive_key(secret.derive_catalog_key(), "tag"), plaintext).to_bytes();
}

std::string apply_entry_keystream(const Secret& secret, std::string_view tag,
                                  std::string_view bytes) {
  const CipherKey key = derive_key(derive_key(secret.derive_catalog_key(), "cipher"), tag);
  return std::string(apply_keystream(key, bytes).get_bytes());
}

Result<wire::CatalogEntry> decrypt_catalog_entry(const Secret& secret, std::string_view value) {
  const std::string_view tag = value.substr(0, CipherKey::kSize);
  const std::string plaintext = apply_entry_keystream(secret, tag, value.substr(tag.size()));
  if (compute_tag(secret, plaintext) != tag) {
    return make_error(ErrorCode::kCorruptData, "a catalog entry fails its authentication");
  }
  ASSIGN_OR_RETURN(auto entry, parse_message<wire::CatalogEntry>(plaintext));
  if (entry.format_version() == kFormatVersion) return entry;
  return make_error(ErrorCode::kUnsupportedVersion,
                    "a catalog entry has version {}, but this program reads version {}",
                    entry.format_version(), kFormatVersion);
}

}  // namespace

Task<Result<>> add_to_catalog(Session& session, wire::CatalogEntry entry) {
  const Secret& secret = session.get_secret();
  entry.set_format_version(kFormatVersion);
  const std::string plaintext = entry.SerializeAsString();
  const std::string tag = compute_tag(secret, plaintext);
  return append_entry(session, wire::COLLECTION_CATALOG, compute_entry_key(secret, entry.link()),
                      tag + apply_entry_keystream(secret, tag, plaintext));
}

Task<Result<bool>> is_in_catalog(Session& session, Link link) {
  CO_ASSIGN_OR_RETURN(const AccountEntries entries,
                      co_await synchronize_entries(session, wire::COLLECTION_CATALOG));
  co_return entries.contains(compute_entry_key(session.get_secret(), link.to_text()));
}

Result<std::vector<wire::CatalogEntry>> decrypt_catalog(const Secret& secret,
                                                        const AccountEntries& entries) {
  std::vector<wire::CatalogEntry> catalog;
  for (const auto& [key, value] : entries) {
    ASSIGN_OR_RETURN(catalog.emplace_back(), decrypt_catalog_entry(secret, value));
  }
  std::ranges::sort(catalog, {}, [](const wire::CatalogEntry& entry) {
    return std::pair(entry.unix_time_s(), std::string_view(entry.name()));
  });
  return catalog;
}

}  // namespace larkspur::client_app
