// The methods of CatalogIndex that map between projects and their versions. Each entry is a version
// with an id. A project has the id of its earliest version, and that of any later one leads to it
// too, so an id stays valid when a lost record returns or two projects get the same link.

#include <algorithm>
#include <ranges>

#include "client/catalog/catalog_index.hpp"
#include "common/core/hash.hpp"

namespace larkspur {

ProjectId ProjectVersion::compute_id() const {
  return {compute_sha256({"project", encode_big_endian(revision), link}).bytes};
}

std::optional<ProjectVersion> CatalogIndex::find_next_version(const ProjectVersion& version) const {
  const auto item = items_.find(version.link);
  const auto found = replacing_links_.find(version.link);
  if (item == items_.end() || found == replacing_links_.end()) return std::nullopt;
  const std::map<uint64_t, std::string>& replacements = found->second;
  const auto first = replacements.upper_bound(version.revision);
  if (first == replacements.end()) return std::nullopt;
  // A later listing of the link starts another project, which has the replacements after it.
  const auto relisting = item->second.listing_revisions.lower_bound(first->first);
  const bool is_relisted = relisting != item->second.listing_revisions.end();
  if (!is_relisted && !is_replaced(item->second)) return std::nullopt;
  // In a fork, the author of the last replacement has continued the project without the others.
  const auto last =
      std::prev(is_relisted ? replacements.upper_bound(*relisting) : replacements.end());
  return ProjectVersion{last->second, last->first};
}

uint64_t CatalogIndex::find_start_revision(const std::string& link, uint64_t end_revision) const {
  const std::set<uint64_t>& listings = items_.at(link).listing_revisions;
  const auto next_listing = listings.lower_bound(end_revision);
  const auto found = replacing_links_.find(link);
  if (next_listing != listings.begin() && found != replacing_links_.end()) {
    const auto next_replacement = found->second.upper_bound(*std::prev(next_listing));
    if (next_replacement != found->second.begin())
      return *listings.lower_bound(std::prev(next_replacement)->first);
  }
  return first_entries_.at(link).revision();
}

ProjectId CatalogIndex::find_first_id(std::string link) const {
  // The revisions must fall, so that no set of records makes a cycle.
  for (uint64_t end_revision = std::numeric_limits<uint64_t>::max();;) {
    // This keeps a listing of all replaced links linear.
    const std::set<uint64_t>& listings = items_.at(link).listing_revisions;
    if (const auto cached = cached_project_ids_.find(link);
        cached != cached_project_ids_.end() && listings.lower_bound(end_revision) == listings.end())
      return cached->second;
    const uint64_t start_revision = find_start_revision(link, end_revision);
    const wire::CatalogEntry* const entry = find_replacement(link, end_revision);
    if (entry == nullptr || entry->revision() < start_revision)
      return ProjectVersion{link, start_revision}.compute_id();
    const ProjectVersion version{link, entry->revision()};
    // The record of the replaced link may be lost.
    if (find_next_version({entry->replaced_link(), entry->revision() - 1}) != version ||
        first_entries_.at(entry->replaced_link()).revision() >= entry->revision())
      return version.compute_id();
    link = entry->replaced_link();
    end_revision = entry->revision();
  }
}

const wire::CatalogEntry* CatalogIndex::find_last_entry(ProjectVersion version) const {
  while (auto next = find_next_version(version)) version = *std::move(next);
  const auto item = items_.find(version.link);
  return item == items_.end() ? nullptr : &find_current_item(item->second).entry;
}

ProjectId CatalogIndex::get_project_id(const wire::CatalogEntry& upload) const {
  const ProjectId id = find_first_id(upload.link());
  cached_project_ids_[upload.link()] = id;
  return id;
}

std::optional<ProjectId> CatalogIndex::find_project_id(const std::string& link) const {
  return find_link(link).transform(std::bind_front(&CatalogIndex::get_project_id, this));
}

std::optional<wire::CatalogEntry> CatalogIndex::find_last_entry(const ProjectId& id) const {
  if (const auto cached = cached_last_links_.find(id); cached != cached_last_links_.end())
    return items_.at(cached->second).entry;
  const auto version = versions_.find(id);
  if (version == versions_.end()) return std::nullopt;
  const wire::CatalogEntry& entry = *find_last_entry(version->second);
  cached_last_links_[id] = entry.link();
  return entry;
}

std::optional<wire::CatalogEntry> CatalogIndex::find_project(const ProjectId& id) const {
  std::optional<wire::CatalogEntry> entry = find_last_entry(id);
  return entry && !entry->is_forgotten() ? entry : std::nullopt;
}

bool CatalogIndex::is_same_project(const ProjectId& left_id, const ProjectId& right_id) const {
  const std::optional<wire::CatalogEntry> left = find_last_entry(left_id);
  const std::optional<wire::CatalogEntry> right = find_last_entry(right_id);
  return left && right && left->link() == right->link();
}

Result<> CatalogIndex::check_decided(const ProjectId& id) const {
  const std::optional<wire::CatalogEntry> entry = find_last_entry(id);
  return entry ? check_decided(entry->link()) : Result<>();
}

std::optional<wire::CatalogEntry> CatalogIndex::find_continuation(std::string link,
                                                                  uint64_t revision) const {
  const wire::CatalogEntry* const entry = find_last_entry({std::move(link), revision});
  return entry != nullptr && !entry->is_forgotten() ? std::optional(*entry) : std::nullopt;
}

std::vector<wire::CatalogEntry> CatalogIndex::list_continuations(const std::string& link) const {
  std::vector<wire::CatalogEntry> uploads;
  const auto add_upload = [&](const std::optional<wire::CatalogEntry>& upload) {
    if (upload && std::ranges::count(uploads, upload->link(), &wire::CatalogEntry::link) == 0)
      uploads.push_back(*upload);
  };
  add_upload(find_link(link));
  if (const auto found = replacing_links_.find(link); found != replacing_links_.end()) {
    for (const uint64_t revision : std::views::keys(found->second))
      add_upload(find_continuation(link, revision - 1));
  }
  return uploads;
}

}  // namespace larkspur
