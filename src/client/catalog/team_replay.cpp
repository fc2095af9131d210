#include "client/catalog/team_replay.hpp"

#include <ranges>

#include "client/archive/link.hpp"

namespace larkspur {
namespace {

// Later entries copy and add to these values, and must still fit into a record and an integer.
constexpr size_t kMaxVerdictSize = 600;
constexpr int64_t kMaxTotal = int64_t{1} << 60;
constexpr int64_t kMaxUnixTime = int64_t{1} << 34;

bool is_link(const std::string& text) {
  const auto link = Link::from_text(text);
  return link && link->to_text() == text;
}

int64_t clamp_time(int64_t unix_time_s) {
  return std::clamp<int64_t>(unix_time_s, 0, kMaxUnixTime);
}

// Returns the fields that a writer may set. A refusal of a value would let one writer leave a
// project just below the limit, and so block the others.
wire::CatalogEntry sanitize_entry(const wire::CatalogEntry& original) {
  wire::CatalogEntry entry;
  entry.set_format_version(original.format_version());
  entry.set_link(original.link());
  entry.set_replaced_link(original.replaced_link());
  entry.set_name(original.name());
  entry.set_revision(original.revision());
  entry.set_marked_revision(original.revision());
  entry.set_unix_time_s(clamp_time(original.unix_time_s()));
  entry.set_size(std::min<uint64_t>(original.size(), kMaxTotal));
  entry.set_chunk_count(std::min<uint64_t>(original.chunk_count(), kMaxTotal));
  entry.set_cost(std::clamp<int64_t>(original.cost(), 0, kMaxTotal));
  entry.set_operation_id(original.operation_id());
  entry.set_source_fingerprint(original.source_fingerprint());
  if (original.has_charge()) *entry.mutable_charge() = original.charge();
  *entry.mutable_further_charges() = original.further_charges();
  if (original.has_verdict() && original.verdict().ByteSizeLong() <= kMaxVerdictSize) {
    *entry.mutable_verdict() = original.verdict();
    entry.mutable_verdict()->set_unix_time_s(clamp_time(original.verdict().unix_time_s()));
  }
  return entry;
}

// Only the home that has made a verdict knows that it is true, and that home keeps its own copy.
void attribute_verdict(wire::CatalogEntry& entry, const std::optional<wire::CatalogEntry>& base) {
  constexpr std::string_view kPrefix = "writer_reports_";
  const std::string& result = entry.verdict().result();
  if (!entry.has_verdict() || result == "damaged" || result == "not_safe_to_erase" ||
      result.starts_with(kPrefix))
    return;
  if (!base || base->verdict().SerializeAsString() != entry.verdict().SerializeAsString())
    entry.mutable_verdict()->mutable_result()->insert(0, kPrefix);
}

Result<> refuse_action(std::string_view action) {
  return check_role(wire::TEAM_ROLE_WRITER, wire::TEAM_ROLE_OWNER, action);
}

std::string get_name_stem(std::string_view name) { return fold_name(remove_name_suffixes(name)); }

}  // namespace

Result<wire::CatalogEntry> decrypt_team_entry(const CipherKey& catalog_key,
                                              const wire::TeamRecord& record) {
  ASSIGN_OR_RETURN(auto entry, decrypt_catalog_entry(catalog_key, record.ciphertext()));
  const auto revision = static_cast<uint64_t>(record.sequence());
  entry.set_amendment_revision(entry.amendment_revision() == entry.revision() ? revision : 0);
  entry.set_marked_revision(revision);
  entry.set_revision(revision);
  return entry;
}

TeamReplay::TeamReplay(const Secret& secret, const TeamEntries& entries,
                       const ExtensionResults& results)
    : index(secret), results_(results) {
  collect_objections(entries);
  collect_returns(entries);
  collect_continued_versions(entries);
  for (const auto& [key, item] : entries) {
    const int64_t sequence = key.first;
    for (const ChunkAddress& address : item.addresses) index.add_address(address);
    while (auto detached = detached_entries_.extract(sequence))
      list_detached_entry(detached.mapped().first, std::move(detached.mapped().second), sequence);
    if (item.role == wire::TEAM_ROLE_NONE) continue;
    const ChunkAddress& address = *item.addresses.begin();
    RecordCounts& counts = record_counts[item.member_number];
    if (!item.entry) {
      ++(item.is_unknown ? counts.undecided_count : counts.rejected_count);
      if (item.is_unknown) index.add_unknown_entry(address);
      continue;
    }
    wire::CatalogEntry entry = *item.entry;
    if (!bypass_detached_version(entry, item.role)) continue;
    if (item.role == wire::TEAM_ROLE_OWNER) {
      add_owner_entry(address, std::move(entry));
    } else if (!add_writer_entry(address, std::move(entry))) {
      ++counts.rejected_count;
    }
    counts.undecided_count += undecided_records.count(address);
    counts.detached_count += detached_addresses_.count(address);
  }
}

void TeamReplay::add_owner_entry(const ChunkAddress& address, wire::CatalogEntry entry) {
  if (defer_entry(entry, wire::TEAM_ROLE_OWNER)) return;
  if (const auto return_sequence = find_late_return(entry))
    return detach_version(address, std::move(entry), *return_sequence, true);
  const std::optional<wire::CatalogEntry> base = find_base(entry);
  const bool is_listing = !entry.is_forgotten() && !entry.link().empty();
  if (const auto sequence = find_accepted_loss(entry);
      sequence && base && base->link() != entry.link() && !is_continued(entry))
    return detach_version(address, std::move(entry), *sequence, true);
  if (is_listing && has_lost_name(entry)) {
    if (!base) return add_upload(address, std::move(entry));
    // The members have continued with the earlier name.
    used_names_.insert(get_name_stem(entry.name()));
    entry.set_name(base->name());
  }
  accept_entry(address, std::move(entry));
}

// The entries between a version and its objection were written while that version counted.
bool TeamReplay::bypass_detached_version(wire::CatalogEntry& entry, wire::TeamRole role) const {
  const auto find_base_link = [&](const std::string& link) -> const std::string* {
    const auto bypass = bypassed_links_.find(link);
    if (bypass == bypassed_links_.end() ||
        (bypass->second.is_only_for_returned_records &&
         !return_sequences_.contains(static_cast<int64_t>(entry.revision()))))
      return nullptr;
    return &bypass->second.base_link;
  };
  if (const std::string* link = find_base_link(entry.replaced_link()))
    entry.set_replaced_link(*link);
  const std::string* const base_link = find_base_link(entry.link());
  if (base_link == nullptr || !entry.replaced_link().empty()) return true;
  // A verdict is about the detached version, but a name or a `forget` is about the project.
  std::optional<wire::CatalogEntry> project = find_listed(*base_link);
  if (role != wire::TEAM_ROLE_OWNER || !project) return false;
  project->set_name(entry.name());
  project->set_is_forgotten(entry.is_forgotten());
  project->set_revision(entry.revision());
  project->set_marked_revision(entry.revision());
  entry = *std::move(project);
  return true;
}

// An objection also holds if the manifest returns, so a writer gains nothing by withholding it.
void TeamReplay::collect_objections(const TeamEntries& entries) {
  std::map<std::string, int64_t> sequences;  // By address.
  for (const auto& [key, item] : entries) {
    const int64_t sequence = key.first;
    const auto get_objection = [&](int64_t record_sequence) -> Objection& {
      return objections_.try_emplace(record_sequence, sequence).first->second;
    };
    for (const std::string& bytes : item.absence.addresses()) {
      if (const auto address = ChunkAddress::from_bytes(bytes))
        get_objection(item.absence.sequence()).absent_addresses.insert(*address);
    }
    for (const ChunkAddress& address : item.addresses) sequences[address.to_bytes()] = sequence;
    if (item.role == wire::TEAM_ROLE_OWNER && item.entry && item.entry->is_forgotten()) {
      const auto discarded = sequences.find(item.entry->lost_record_address());
      if (discarded == sequences.end()) continue;
      Objection& objection = get_objection(discarded->second);
      objection.is_discarded = true;
      objection.is_record_unread = item.entry->is_record_unread();
    }
  }
}

void TeamReplay::collect_returns(const TeamEntries& entries) {
  for (const auto& [key, item] : entries) {
    for (const int64_t sequence : item.returned_sequences)
      return_sequences_.try_emplace(sequence, key.first);
  }
  if (return_sequences_.empty()) return;
  for (const auto& [key, item] : entries) {
    if (!item.entry) continue;
    if (!item.entry->replaced_link().empty())
      replacement_sequences_[item.entry->replaced_link()].insert(key.first);
    if (!return_sequences_.contains(key.first))
      name_sequences_[get_name_stem(item.entry->name())].insert(key.first);
  }
}

// Only a successor from before the acceptance counts, since a later one may continue the version
// as the detached upload.
void TeamReplay::collect_continued_versions(const TeamEntries& entries) {
  if (objections_.empty()) return;
  // By link: the first later record that was not lost and descends from it.
  std::map<std::string, int64_t> descendant_sequences;
  std::set<std::string> replaced_links;  // Directly, by such a record.
  for (const auto& [key, item] : entries | std::views::reverse) {
    if (!item.entry || item.entry->replaced_link().empty()) continue;
    const wire::CatalogEntry& entry = *item.entry;
    if (!was_lost(entry)) {
      descendant_sequences[entry.replaced_link()] = key.first;
      replaced_links.insert(entry.replaced_link());
      continue;
    }
    const auto descendant = descendant_sequences.find(entry.link());
    if (descendant == descendant_sequences.end() || replaced_links.contains(entry.replaced_link()))
      continue;
    descendant_sequences[entry.replaced_link()] = descendant->second;
    if (descendant->second < find_accepted_loss(entry).value_or(0))
      continued_sequences_.insert(key.first);
  }
}

std::optional<int64_t> TeamReplay::find_late_return(const wire::CatalogEntry& entry) const {
  return find_rival_return(replacement_sequences_, entry.replaced_link(),
                           static_cast<int64_t>(entry.revision()));
}

// Only the records before the return count, so no later one can undo the returned one.
std::optional<int64_t> TeamReplay::find_rival_return(const SequenceSets& sets,
                                                     const std::string& key,
                                                     int64_t sequence) const {
  const auto returned = return_sequences_.find(sequence);
  const auto rivals = sets.find(key);
  if (returned == return_sequences_.end() || rivals == sets.end()) return std::nullopt;
  const auto rival = rivals->second.upper_bound(sequence);
  if (rival == rivals->second.end() || *rival > returned->second) return std::nullopt;
  return returned->second;
}

std::optional<int64_t> TeamReplay::find_accepted_loss(const wire::CatalogEntry& entry) const {
  const auto objection = objections_.find(static_cast<int64_t>(entry.revision()));
  if (objection == objections_.end() || !objection->second.is_record_unread) return std::nullopt;
  return objection->second.first_sequence;
}

bool TeamReplay::was_lost(const wire::CatalogEntry& entry) const {
  return find_accepted_loss(entry) ||
         return_sequences_.contains(static_cast<int64_t>(entry.revision()));
}

bool TeamReplay::has_lost_name(const wire::CatalogEntry& entry) const {
  return find_accepted_loss(entry) ||
         find_rival_return(name_sequences_, get_name_stem(entry.name()),
                           static_cast<int64_t>(entry.revision()));
}

std::string TeamReplay::choose_inherited_name(const wire::CatalogEntry& upload,
                                              const wire::CatalogEntry& entry) {
  if (!provisional_links_.contains(upload.link()) || was_lost(entry) ||
      entry.name() == upload.name())
    return upload.name();
  return choose_free_name(entry.name());
}

void TeamReplay::detach_version(const ChunkAddress& address, wire::CatalogEntry entry,
                                int64_t sequence, bool was_lost) {
  if (!index.find_entry(entry.link()))
    bypassed_links_[entry.link()] = {entry.replaced_link(), was_lost};
  detached_entries_.emplace(sequence, std::pair(address, std::move(entry)));
}

std::optional<bool> TeamReplay::evaluate_replacement(const ChunkAddress& address,
                                                     const wire::CatalogEntry& entry) {
  const auto sequence = static_cast<int64_t>(entry.revision());
  Replacement replacement{entry.replaced_link(), entry.link()};
  if (const auto objection = objections_.find(sequence); objection != objections_.end()) {
    if (objection->second.is_discarded && !is_continued(entry)) return false;
    replacement.absent_addresses = objection->second.absent_addresses;
  }
  const auto result = results_.find(replacement);
  if (result == results_.end()) {
    assumptions.push_back(std::move(replacement));
    return true;
  }
  if (!result->second.is_undecided) return result->second.is_extension;
  undecided_records[address] = {sequence, result->second,
                                !index.check_decided(entry.replaced_link())};
  return std::nullopt;
}

void TeamReplay::list_detached_entry(const ChunkAddress& address, wire::CatalogEntry entry,
                                     int64_t sequence) {
  bypassed_links_.erase(entry.link());
  if (index.find_entry(entry.link())) return;
  entry.set_name(choose_free_name(entry.name() + " (detached)"));
  entry.set_revision(sequence);
  entry.set_marked_revision(sequence);
  entry.clear_replaced_link();
  entry.clear_edit();
  // The project lacks its change, so a repetition must make that again.
  entry.clear_operation_id();
  entry.clear_verdict();
  // It includes the cost of all earlier versions.
  entry.clear_cost();
  accept_entry(address, entry);
  detached_links_.insert(entry.link());
}

bool TeamReplay::defer_entry(const wire::CatalogEntry& entry, wire::TeamRole role) {
  if (index.check_decided(entry.link()) && index.check_decided(entry.replaced_link())) return false;
  // A writer must not block a second project by naming its link or its name.
  if (!find_listed(entry.link())) index.mark_undecided(entry.link());
  if (role == wire::TEAM_ROLE_OWNER) index.mark_undecided_name(entry.name());
  return true;
}

void TeamReplay::accept_entry(const ChunkAddress& address, wire::CatalogEntry entry) {
  std::set<std::string>& links = links_[fold_name(entry.name())];
  const bool is_provisional =
      provisional_links_.erase(entry.link()) + provisional_links_.erase(entry.replaced_link()) > 0;
  if (is_provisional && was_lost(entry)) provisional_links_.insert(entry.link());
  links.erase(entry.replaced_link());
  links.insert(entry.link());
  bypassed_links_.erase(entry.link());
  detached_links_.erase(entry.link());
  used_names_.insert(get_name_stem(entry.name()));
  index.add_decrypted_record(address, std::move(entry));
}

std::optional<wire::CatalogEntry> TeamReplay::find_base(const wire::CatalogEntry& entry) const {
  return find_listed(entry.replaced_link().empty() ? entry.link() : entry.replaced_link());
}

Result<> TeamReplay::check_unlisted(const wire::CatalogEntry& entry) const {
  const auto successor = index.find_link(entry.link());
  const auto base = find_base(entry);
  if (!successor || (base && successor->link() == base->link())) return {};
  // The same card gives the same link again.
  if (base && successor->link() == entry.link() && detached_links_.contains(entry.link()))
    return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the source is a version of '{}', which only an owner can list again; `put "
                    "--update` adds its missing files",
                    successor->name());
}

Result<> TeamReplay::add_new_writer_entry(const wire::CatalogEntry& entry) {
  RETURN_IF_ERROR(check_unlisted(entry));
  // A repeated `put --name` asks again for the name to which its first run added a number.
  if (const auto base = find_base(entry);
      base && base->name() != entry.name() && !base->name().starts_with(entry.name() + " ("))
    return refuse_action("renaming an upload");
  return add_writer_entry({}, entry);
}

Result<> TeamReplay::add_writer_entry(const ChunkAddress& address, wire::CatalogEntry entry) {
  if (entry.is_forgotten()) return refuse_action("forgetting an upload");
  if (!entry.lost_record_address().empty()) return refuse_action("discarding a record");
  // TeamValidator has used the key.
  if (!entry.previous_catalog_key().empty()) return {};
  if (!is_link(entry.link()) || !is_valid_name(entry.name(), kMaxNameSize))
    return make_error(ErrorCode::kInvalidArgument, "the catalog entry has an invalid link or name");
  const bool has_base = entry.amendment_revision() != 0 || !entry.replaced_link().empty();
  entry = sanitize_entry(entry);
  if (defer_entry(entry, wire::TEAM_ROLE_WRITER)) {
    // Otherwise a series of withheld manifests would cost one timeout after the other.
    if (!entry.replaced_link().empty()) evaluate_replacement(address, entry);
    return {};
  }

  std::optional<wire::CatalogEntry> base = find_base(entry);
  if (const Result<> unlisted = check_unlisted(entry); !unlisted) {
    // A record that has returned after a restore has listed or replaced the link. If the content
    // is still there, this entry adds nothing but its name.
    if (!index.has_removal_before(entry.link(), entry.revision())) {
      wire::CatalogEntry upload = index.find_link(entry.link()).value();
      if (!provisional_links_.contains(upload.link())) return has_base ? Result<>() : unlisted;
      upload.set_name(choose_inherited_name(upload, entry));
      upload.set_revision(entry.revision());
      upload.set_marked_revision(entry.revision());
      upload.set_amendment_revision(entry.revision());
      accept_entry(address, std::move(upload));
      return {};
    }
    base.reset();
  }
  const bool is_amendment = base && base->link() == entry.link();
  // Such a record may also have changed the name of the base.
  if (is_amendment && !used_names_.contains(get_name_stem(entry.name())) &&
      !provisional_links_.contains(entry.link()))
    return refuse_action("renaming an upload");
  attribute_verdict(entry, base);
  entry.set_amendment_revision(is_amendment ? entry.revision() : 0);
  if (!base) {
    add_upload(address, std::move(entry));
    return {};
  }
  entry.set_name(choose_inherited_name(*base, entry));
  if (!is_amendment) return add_writer_version(address, std::move(entry));
  entry.clear_replaced_link();
  accept_entry(address, std::move(entry));
  return {};
}

// An addition to a version whose record is lost also becomes an upload of its own. A repeated name
// would make that of the earlier upload ambiguous.
void TeamReplay::add_upload(const ChunkAddress& address, wire::CatalogEntry entry) {
  entry.clear_replaced_link();
  const bool is_provisional = has_lost_name(entry);
  entry.set_name(choose_free_name(entry.name() + (is_provisional ? " (detached)" : "")));
  if (is_provisional) provisional_links_.insert(entry.link());
  // A deferred record may free or take a name, and so change the number.
  if (!index.check_name_decided(entry.name(), false)) index.mark_undecided(entry.link());
  accept_entry(address, std::move(entry));
}

Result<> TeamReplay::add_writer_version(const ChunkAddress& address, wire::CatalogEntry entry) {
  if (const auto return_sequence = find_late_return(entry)) {
    detach_version(address, std::move(entry), *return_sequence, true);
    return {};
  }
  const std::optional<bool> is_extension = evaluate_replacement(address, entry);
  if (!is_extension) {
    index.mark_undecided(entry.replaced_link());
    index.mark_undecided(entry.link());
    index.mark_undecided_name(entry.name());
    return {};
  }
  if (*is_extension) {
    accept_entry(address, std::move(entry));
    return {};
  }
  const auto objection = objections_.find(static_cast<int64_t>(entry.revision()));
  if (objection == objections_.end())
    return refuse_action("moving, changing or removing an entry of a project");
  // An honest writer's chunks may return.
  detached_addresses_.insert(address);
  detach_version(address, std::move(entry), objection->second.first_sequence,
                 objection->second.is_record_unread);
  return {};
}

std::optional<wire::CatalogEntry> TeamReplay::find_listed(const std::string& link) const {
  auto entry = index.find_link(link);
  return entry && entry->link() == link ? entry : std::nullopt;
}

bool TeamReplay::is_name_taken(std::string_view name) {
  const auto has_listed_link = [&](const std::string& key) {
    return std::ranges::any_of(links_[key], [&](const std::string& link) {
      const auto entry = find_listed(link);
      return entry && fold_name(entry->name()) == key;
    });
  };
  const std::string key = fold_name(name);
  return has_listed_link(key) ||
         (has_upload_id(key) && has_listed_link(key.substr(0, key.rfind('@'))));
}

std::string TeamReplay::choose_free_name(const std::string& name) {
  std::string candidate = name;
  while (is_name_taken(candidate))
    candidate = fmt::format("{} ({})", name, ++last_numbers_.try_emplace(name, 1).first->second);
  return candidate;
}

}  // namespace larkspur
