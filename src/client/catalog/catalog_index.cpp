#include "client/catalog/catalog_index.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "client/home/record_cipher.hpp"
#include "common/core/hash.hpp"
#include "common/core/unicode.hpp"
#include "common/core/units.hpp"
#include "common/protocol/signing.hpp"

namespace larkspur {
namespace {

constexpr uint32_t kFormatVersion = 2;
constexpr uint32_t kRecordVariantCount = 8;
// With an accepted loss and a variant, a key record has 104 bytes. A link alone is longer.
constexpr size_t kMaxKeyRecordSize = 112;
constexpr size_t kUploadIdLength = 8;
constexpr size_t kMaxSuggestionCount = 5;

Result<wire::CatalogEntry> parse_entry(std::string_view plaintext) {
  ASSIGN_OR_RETURN(auto entry, parse_message<wire::CatalogEntry>(plaintext));
  if (entry.format_version() <= kFormatVersion) return entry;
  return make_error(ErrorCode::kUnsupportedVersion,
                    "a catalog entry has version {}, but this program reads version {}",
                    entry.format_version(), kFormatVersion);
}

std::unexpected<Error> make_ambiguity_error(std::string_view name,
                                            std::span<const wire::CatalogEntry> matches) {
  std::vector<std::string> suggestions;
  for (const wire::CatalogEntry& entry :
       matches.last(std::min(matches.size(), kMaxSuggestionCount))) {
    suggestions.push_back(fmt::format("'{}@{}' ({}, {})", entry.name(), compute_upload_id(entry),
                                      format_local_time(entry.unix_time_s()),
                                      format_size(entry.size())));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the name '{}' is ambiguous: {} uploads have it; use one that `larkspur ls` "
                    "shows, such as {}",
                    name, matches.size(), fmt::join(suggestions, ", "));
}

std::unexpected<Error> make_undecided_error(std::string_view name) {
  return make_error(
      ErrorCode::kUnavailable,
      "'{}' depends on a writer's version of a project that no node supplies now; if this persists "
      "while the nodes answer, an owner runs `larkspur repair --all --accept-lost-records`; links "
      "still work",
      name);
}

}  // namespace

std::string fold_name(std::string_view name) { return fold_case(clean_pasted_text(name)); }

std::string_view remove_name_suffixes(std::string_view name) {
  while (name.ends_with(')') && name.contains(" (")) name = name.substr(0, name.rfind(" ("));
  return name;
}

const wire::CatalogEdit* find_edit(const wire::CatalogEntry& entry) {
  return entry.has_edit() && entry.edit().upload_id() == compute_upload_id(entry) ? &entry.edit()
                                                                                  : nullptr;
}

OperationId derive_edit_id(std::string_view link) {
  return static_cast<OperationId>(compute_sha256({"edit", link}).get_prefix());
}

std::string encrypt_catalog_entry(const CipherKey& catalog_key, wire::CatalogEntry entry) {
  entry.set_format_version(kFormatVersion);
  return RecordCipher(catalog_key).encrypt_record(entry.SerializeAsString());
}

std::string encrypt_key_record(const Secret& secret, const Secret& earlier_secret) {
  wire::CatalogEntry entry;
  entry.set_previous_catalog_key(earlier_secret.derive_catalog_key().to_bytes());
  return encrypt_catalog_entry(secret.derive_catalog_key(), entry);
}

std::string encrypt_loss_record(const CipherKey& catalog_key, const ChunkAddress& lost_address,
                                LossKind kind) {
  wire::CatalogEntry entry;
  entry.set_is_forgotten(kind != LossKind::kPlain);
  entry.set_is_record_unread(kind == LossKind::kTeamRecord);
  entry.set_previous_catalog_key(catalog_key.to_bytes());
  entry.set_lost_record_address(lost_address.to_bytes());
  return encrypt_catalog_entry(catalog_key, entry);
}

Result<wire::CatalogEntry> decrypt_catalog_entry(const CipherKey& catalog_key,
                                                 std::string_view record) {
  if (const auto plaintext = RecordCipher(catalog_key).decrypt_record(record))
    return parse_entry(*plaintext);
  return make_error(ErrorCode::kCorruptData, "the catalog key does not decrypt the record");
}

bool can_decrypt_record(const CipherKey& catalog_key, std::string_view record) {
  return RecordCipher(catalog_key).decrypt_record(record).has_value();
}

std::vector<std::string> list_record_variants(std::span<const CipherKey> catalog_keys,
                                              const std::string& record) {
  std::vector<std::string> variants{record};
  for (const CipherKey& key : catalog_keys) {
    const RecordCipher cipher(key);
    const auto plaintext = cipher.decrypt_record(record);
    wire::CatalogEntry entry;
    if (!plaintext || !entry.ParseFromString(*plaintext)) continue;
    while (variants.size() < kRecordVariantCount) {
      entry.set_variant((entry.variant() + 1) % kRecordVariantCount);
      variants.push_back(cipher.encrypt_record(entry.SerializeAsString()));
    }
  }
  return variants;
}

std::string compute_upload_id(const wire::CatalogEntry& entry) {
  return compute_sha256({entry.link()}).to_hex().substr(0, kUploadIdLength);
}

bool has_upload_id(std::string_view name) {
  const std::string_view id = name.substr(name.rfind('@') + 1);
  return name.contains('@') && id.size() == kUploadIdLength && decode_hex(id);
}

std::vector<std::string> list_unique_names(const std::vector<wire::CatalogEntry>& uploads) {
  std::map<std::string_view, size_t> name_counts;
  for (const wire::CatalogEntry& entry : uploads) ++name_counts[entry.name()];
  std::vector<std::string> names;
  for (const wire::CatalogEntry& entry : uploads) {
    names.push_back(entry.name());
    if (name_counts[entry.name()] > 1) names.back() += "@" + compute_upload_id(entry);
  }
  return names;
}

CatalogIndex::CatalogIndex(const Secret& secret)
    : generation_(secret.get_generation()), catalog_keys_{secret.derive_catalog_key()} {
  if (secret.rotated_key) catalog_keys_.push_back(Secret{secret.key}.derive_catalog_key());
}

Result<> CatalogIndex::add_records(std::map<ChunkAddress, std::string> records) {
  undecrypted_records_.merge(records);
  // The record of a rotation adds the previous key while the keys are being tried.
  for (size_t key_index = 0; key_index < catalog_keys_.size(); ++key_index) {
    const RecordCipher cipher(catalog_keys_[key_index]);
    for (auto& [address, record] : std::exchange(undecrypted_records_, {})) {
      const auto plaintext = cipher.decrypt_record(record);
      if (!plaintext || (key_index > 0 && !parse_entry(*plaintext))) {
        undecrypted_records_.emplace(address, std::move(record));
        continue;
      }
      ASSIGN_OR_RETURN(wire::CatalogEntry entry, parse_entry(*plaintext));
      add_decrypted_record(address, std::move(entry));
    }
  }
  return {};
}

void CatalogIndex::add_decrypted_record(const ChunkAddress& address, wire::CatalogEntry entry) {
  // A removal marker means nothing to this release, so the nodes need not have it.
  if (entry.removal_revision() != 0 && entry.removal_revision() == entry.revision()) {
    last_revision_ = std::max(last_revision_, entry.revision());
    return;
  }
  decrypted_addresses_.insert(address);
  if (const auto lost_address = ChunkAddress::from_bytes(entry.lost_record_address()))
    lost_addresses_.insert(*lost_address);
  if (const auto key = CipherKey::from_bytes(entry.previous_catalog_key())) {
    key_record_addresses_.insert(address);
    if (std::ranges::count(catalog_keys_, *key) == 0) catalog_keys_.push_back(*key);
  } else {
    add_entry(address, std::move(entry));
  }
}

void CatalogIndex::mark_undecided_name(std::string_view name) {
  undecided_names_.insert(fold_name(name));
}

size_t CatalogIndex::count_unknown_team_entries() const {
  return std::ranges::count_if(unknown_team_entries_, [&](const ChunkAddress& address) {
    return !is_loss_accepted(address);
  });
}

Result<> CatalogIndex::check_decided(const std::string& link) const {
  if (undecided_links_.empty()) return {};
  const auto item = items_.find(link);
  if (item == items_.end())
    return undecided_links_.contains(link) ? make_undecided_error("the link") : Result<>();
  const wire::CatalogEntry& current = find_current_item(item->second).entry;
  if (!undecided_links_.contains(link) && !undecided_links_.contains(current.link())) return {};
  return make_undecided_error(current.name());
}

Result<> CatalogIndex::check_name_decided(std::string_view name, bool has_match) const {
  std::string key = fold_name(name);
  if (!has_match && has_upload_id(key) && !undecided_names_.contains(key))
    key.resize(key.rfind('@'));
  // The decision can list a version under the name of its project with a suffix.
  const auto may_match = [&](const std::string& undecided_name) {
    return has_match ? undecided_name == key
                     : remove_name_suffixes(undecided_name) == remove_name_suffixes(key);
  };
  if (std::ranges::none_of(undecided_names_, may_match)) return {};
  return make_undecided_error(name);
}

Result<> CatalogIndex::check_all_decided() const {
  for (const std::string& link : undecided_links_) {
    if (items_.contains(link)) return check_decided(link);
  }
  return {};
}

bool CatalogIndex::is_key_missing(const CipherKey& key) const {
  const auto is_decrypted = [&](const auto& item) { return can_decrypt_record(key, item.second); };
  return std::ranges::count(catalog_keys_, key) == 0 &&
         std::ranges::any_of(undecrypted_records_, is_decrypted);
}

Result<> CatalogIndex::add_key(const CipherKey& key) {
  catalog_keys_.push_back(key);
  return add_records({});
}

void CatalogIndex::add_entry(const ChunkAddress& address, wire::CatalogEntry entry) {
  cached_project_ids_.clear();
  cached_last_links_.clear();
  const ProjectVersion version{entry.link(), entry.revision()};
  versions_.try_emplace(version.compute_id(), version);
  if (entry.operation_id() != 0) add_operation(OperationId{entry.operation_id()}, address, entry);
  if (find_edit(entry) != nullptr) add_operation(derive_edit_id(entry.link()), address, entry);
  entry.clear_operation_id();
  entry.clear_variant();
  last_revision_ = std::max(last_revision_, entry.revision());
  wire::CatalogEntry& first_entry = first_entries_.try_emplace(entry.link(), entry).first->second;
  if (entry.revision() < first_entry.revision()) first_entry = entry;
  Item& item = items_[entry.link()];
  item.names[entry.revision()] = entry.is_forgotten() ? "" : entry.name();
  if (entry.amendment_revision() != entry.revision() || !entry.replaced_link().empty())
    item.listing_revisions.insert(entry.revision());
  entry.clear_amendment_revision();
  if (!entry.replaced_link().empty()) {
    replacements_.try_emplace({entry.link(), entry.revision()}, entry);
    std::string& replacing_link = replacing_links_[entry.replaced_link()][entry.revision()];
    replacing_link = std::max(replacing_link, entry.link());
    auto& successor = successors_[entry.replaced_link()];
    successor = std::max(successor, {entry.revision(), entry.link()});
    entry.clear_replaced_link();
  }
  if (entry.has_charge()) *entry.add_further_charges() = entry.charge();
  for (const wire::UploadCharge& charge : entry.further_charges()) {
    Amount& amount = counted_charges_[charge.token()];
    amount = std::max(amount, Amount{charge.amount()});
    const std::pair listing(entry.revision(), entry.link());
    auto& first_listing = charged_links_.try_emplace(charge.token(), listing).first->second;
    first_listing = std::min(first_listing, listing);
  }
  entry.clear_charge();
  entry.clear_further_charges();
  entry.clear_edit();
  entry.clear_source_fingerprint();
  if (const std::string& result = entry.verdict().result();
      result == "safe_to_erase" || result == "writer_reports_safe_to_erase") {
    verified_links_[entry.verdict().path()].insert(entry.link());
  }
  if (std::pair(entry.revision(), address) > std::pair(item.entry.revision(), item.address)) {
    item.address = address;
    item.entry = std::move(entry);
  }
}

void CatalogIndex::add_operation(OperationId id, const ChunkAddress& address,
                                 const wire::CatalogEntry& entry) {
  const AppliedOperation operation{{entry.link(), entry.revision()}, address};
  AppliedOperation& first = operations_.try_emplace(id, operation).first->second;
  if (std::pair(entry.revision(), address) < std::pair(first.version.revision, first.address))
    first = operation;
}

std::optional<AppliedOperation> CatalogIndex::find_operation(OperationId id) const {
  const auto found = operations_.find(id);
  return found == operations_.end() ? std::nullopt : std::optional(found->second);
}

const wire::CatalogEntry* CatalogIndex::find_replacement(const std::string& link,
                                                         uint64_t revision) const {
  const auto next = replacements_.lower_bound({link, revision});
  if (next == replacements_.begin() || std::prev(next)->first.first != link) return nullptr;
  return &std::prev(next)->second;
}

uint64_t CatalogIndex::find_naming_revision(const std::string& link) const {
  const std::string& name = items_.at(link).entry.name();
  // The revisions must fall, so that no set of records makes a cycle.
  uint64_t revision = std::numeric_limits<uint64_t>::max();
  for (auto item = items_.find(link); item != items_.end();) {
    const wire::CatalogEntry* const replacement = find_replacement(item->first, revision);
    for (const auto& [earlier_revision, earlier_name] : item->second.names | std::views::reverse) {
      if (earlier_revision >= revision) continue;
      if (earlier_name != name) return revision;
      revision = earlier_revision;
      if (replacement != nullptr && replacement->revision() == revision) break;
    }
    if (replacement == nullptr) break;
    item = items_.find(replacement->replaced_link());
  }
  return 0;
}

std::optional<ProjectVersion> CatalogIndex::find_charged_version(int64_t token) const {
  const auto listing = charged_links_.find(token);
  if (listing == charged_links_.end()) return std::nullopt;
  return ProjectVersion{listing->second.second, listing->second.first};
}

bool CatalogIndex::has_removal_before(const std::string& link, uint64_t revision) const {
  for (const Item* item = &items_.at(link); const Item* successor = find_successor(*item);
       item = successor) {
    const uint64_t replacement_revision = successors_.at(item->entry.link()).first;
    if (replacement_revision >= revision) break;
    const wire::CatalogEdit* edit =
        find_edit(replacements_.at({successor->entry.link(), replacement_revision}));
    if (edit != nullptr && edit->kind() == wire::CatalogEdit::KIND_REMOVAL) return true;
  }
  return false;
}

const CatalogIndex::Item* CatalogIndex::find_successor(const Item& item) const {
  const auto found = successors_.find(item.entry.link());
  if (found == successors_.end()) return nullptr;
  const auto& [revision, link] = found->second;
  const uint64_t listing_revision =
      item.listing_revisions.empty() ? 0 : *item.listing_revisions.rbegin();
  return revision > listing_revision ? &items_.at(link) : nullptr;
}

const CatalogIndex::Item& CatalogIndex::find_current_item(const Item& item) const {
  std::vector<const Item*> chain{&item};
  while (const Item* successor = find_successor(*chain.back())) {
    // An entry is later than the replacement of its link only if its author did not know that. A
    // removal must not take the content that such an entry has confirmed.
    if (has_removal_before(chain.back()->entry.link(), chain.back()->entry.revision())) break;
    chain.push_back(successor);
  }
  const Item* current = chain.back();
  // A `forget` does not hide an earlier link that has had a verdict since.
  for (const Item* earlier : chain | std::views::reverse) {
    if (current->entry.is_forgotten() && earlier->entry.revision() > current->entry.revision())
      current = earlier;
  }
  return *current;
}

bool CatalogIndex::is_replaced(const Item& item) const {
  if (find_successor(item) == nullptr) return false;
  // The first case keeps a listing linear in the number of a project's links.
  return successors_.at(item.entry.link()).first > item.entry.revision() ||
         &find_current_item(item) != &item;
}

std::set<ChunkAddress> CatalogIndex::list_undecrypted_entries() const {
  std::set<ChunkAddress> addresses = unknown_team_entries_;
  for (const auto& [address, record] : undecrypted_records_) {
    if (record.size() > kMaxKeyRecordSize) addresses.insert(address);
  }
  return addresses;
}

std::vector<wire::CatalogEntry> CatalogIndex::list_uploads(UploadState state) const {
  std::vector<wire::CatalogEntry> uploads;
  for (const auto& [link, item] : items_) {
    auto item_state = item.entry.is_forgotten() ? UploadState::kForgotten : UploadState::kListed;
    if (is_replaced(item)) item_state = UploadState::kReplaced;
    if (item_state == state) uploads.push_back(item.entry);
  }
  std::ranges::sort(uploads, {}, [](const wire::CatalogEntry& entry) {
    return std::tuple(entry.unix_time_s(), std::string_view(entry.name()),
                      std::string_view(entry.link()));
  });
  return uploads;
}

std::optional<wire::CatalogEntry> CatalogIndex::find_entry(const std::string& link) const {
  const auto found = items_.find(link);
  return found == items_.end() ? std::nullopt : std::optional(found->second.entry);
}

std::optional<wire::CatalogEntry> CatalogIndex::find_link(const std::string& link) const {
  const auto found = items_.find(link);
  if (found == items_.end()) return std::nullopt;
  const wire::CatalogEntry& entry = find_current_item(found->second).entry;
  if (entry.is_forgotten()) return std::nullopt;
  return entry;
}

size_t CatalogIndex::count_replacements(const std::string& link) const {
  const auto found = replacing_links_.find(link);
  return found == replacing_links_.end() ? 0 : found->second.size();
}

bool CatalogIndex::was_safe_to_erase(const std::string& link, const std::string& path) const {
  std::set later_links{link};
  auto next = successors_.find(link);
  while (next != successors_.end() && later_links.insert(next->second.second).second)
    next = successors_.find(next->second.second);
  for (const auto& [directory, verified_links] : verified_links_) {
    if (!directory.empty() && !path.starts_with(directory + "/")) continue;
    for (const std::string& verified_link : verified_links) {
      if (later_links.contains(verified_link)) return true;
    }
  }
  const auto upload = find_link(link);
  const auto links = verified_links_.find(path);
  return upload && links != verified_links_.end() &&
         std::ranges::any_of(links->second, [&](const std::string& verified_link) {
           const auto successor = find_link(verified_link);
           return successor && successor->link() == upload->link();
         });
}

Result<std::optional<wire::CatalogEntry>> CatalogIndex::find_name(std::string_view name) const {
  const std::string folded_name = fold_name(name);
  std::vector<wire::CatalogEntry> matches = list_uploads();
  const bool has_exact_match =
      std::ranges::find(matches, name, &wire::CatalogEntry::name) != matches.end();
  // Each addition gives a project a new link, but a repeated command has the ID of an earlier one.
  const std::string id =
      folded_name.contains('@') ? folded_name.substr(folded_name.rfind('@') + 1) : "";
  std::set<std::string> identified_links;
  for (const auto& [link, item] : items_) {
    if (id.empty() || compute_upload_id(item.entry) != id) continue;
    const std::vector<wire::CatalogEntry> uploads = list_continuations(link);
    const auto upload = std::ranges::find_if(uploads, [&](const wire::CatalogEntry& entry) {
      return folded_name == fold_name(entry.name()) + "@" + id;
    });
    if (upload != uploads.end()) identified_links.insert(upload->link());
  }
  std::erase_if(matches, [&](const wire::CatalogEntry& entry) {
    if (has_exact_match) return entry.name() != name;
    const std::string candidate = fold_name(entry.name());
    return folded_name != candidate &&
           (folded_name != candidate + "@" + id || !identified_links.contains(entry.link()));
  });
  for (const wire::CatalogEntry& match : matches) RETURN_IF_ERROR(check_decided(match.link()));
  RETURN_IF_ERROR(check_name_decided(name, !matches.empty()));
  if (matches.size() > 1) return make_ambiguity_error(name, matches);
  if (matches.empty()) return std::nullopt;
  return matches.front();
}

}  // namespace larkspur
