#include "client/verify/earlier_links.hpp"

#include "client/verify/damage_search.hpp"
#include "client/verify/finding_export.hpp"
#include "client/verify/finding_import.hpp"
#include "client/verify/tree_probe.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

Task<Result<bool>> can_rebuild(Job& job, Slice slice, const std::set<ChunkAddress>& missing) {
  if (slice.mirror)
    co_return !missing.contains(slice.chunk.address) || !missing.contains(slice.mirror->address);
  if (!slice.stripe) co_return false;
  const Result<Stripe> stripe =
      co_await job.get_reader().get_chunk_loader().read_stripe(*slice.stripe);
  if (!stripe && is_missing_chunk(stripe.error().code)) co_return false;
  if (!stripe) co_return std::unexpected(stripe.error());
  const auto is_present = [&](const StripeMember& member) {
    return !missing.contains(member.chunk.address);
  };
  co_return std::cmp_greater_equal(std::ranges::count_if(stripe->members, is_present),
                                   stripe->data_count);
}

// The findings by earlier link of `upload`, and by each damaged path that no later one has cleared.
using UnclearedFindings = std::map<std::string, std::map<std::string, const Finding*>>;

UnclearedFindings list_uncleared_findings(const CatalogIndex& index,
                                          const wire::CatalogEntry& upload,
                                          const std::vector<Finding>& findings) {
  UnclearedFindings uncleared;
  for (const Finding& finding : findings) {
    const auto project = index.find_link(finding.link);
    // No other home knows a finding with a later revision.
    if (!project || project->link() != upload.link() ||
        std::cmp_greater(finding.revision, index.get_last_revision())) {
      continue;
    }
    std::erase_if(uncleared[finding.link], [&](const auto& item) {
      return item.second->revision <= finding.observed_revision &&
             std::ranges::any_of(finding.intact_paths, std::bind_front(is_within_path, item.first));
    });
    for (const std::string& link : finding.damaged_links) {
      for (const std::string& path : finding.damaged_paths) uncleared[link][path] = &finding;
    }
  }
  uncleared.erase(upload.link());
  return uncleared;
}

Task<Result<>> write_earlier_repairs(Job& job, Catalog& catalog, const wire::CatalogEntry& upload) {
  const CatalogIndex& index = catalog.get_index();
  const auto observed_revision = static_cast<int64_t>(index.get_last_revision());
  CO_ASSIGN_OR_RETURN(const std::vector<Finding> findings, co_await read_findings(job, index));
  CO_ASSIGN_OR_RETURN(AddressPrefixes known, co_await read_damaged_chunks(job));
  DamageSearch search(job, std::move(known));
  ChunkProber prober(job);
  for (const auto& [link_text, items] : list_uncleared_findings(index, upload, findings)) {
    CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(link_text));
    std::set<std::string> intact_paths;
    int64_t unix_time_s = 0;
    for (const auto& [path, finding] : items) {
      const LinkPath location{link, path};
      if (co_await search.search_location(location) != DamagedPaths()) continue;
      const Result<TreeProbe> probe =
          co_await probe_tree(job, prober, location, {.shows_progress = false});
      if (!probe && probe.error().code == ErrorCode::kNotFound) continue;
      if (!probe || probe->chunks.is_damaged()) {
        co_await defer_finding(job, prober.get_recorder(), location);
        co_return probe ? probe->check_complete() : std::unexpected(probe.error());
      }
      intact_paths.insert(path);
      unix_time_s = finding->unix_time_s;
    }
    if (intact_paths.empty()) continue;
    CO_RETURN_IF_ERROR(co_await publish_intact_paths(job, catalog, link_text, intact_paths,
                                                     observed_revision, unix_time_s));
  }
  co_return {};
}

}  // namespace

Task<> publish_earlier_repairs(Job& job, Catalog& catalog, const wire::CatalogEntry& upload) {
  if (job.get_session().get_role() < wire::TEAM_ROLE_WRITER) co_return;
  if (const Result<> result = co_await write_earlier_repairs(job, catalog, upload); !result) {
    job.log_warning(
        "other computers may still show files that were removed from '{}' as damaged: {}",
        upload.name(), result.error().message);
  }
}

Task<Result<EarlierDamage>> probe_earlier_links(Job& job, const CatalogIndex& index,
                                                const wire::CatalogEntry& upload,
                                                std::optional<uint64_t> sample_size) {
  std::vector<Link> earlier_links;
  for (const wire::CatalogEntry& entry : index.list_uploads(UploadState::kReplaced)) {
    if (const auto successor = index.find_link(entry.link());
        successor && successor->link() == upload.link()) {
      CO_ASSIGN_OR_RETURN(earlier_links.emplace_back(), Link::from_text(entry.link()));
    }
  }
  if (earlier_links.empty()) co_return EarlierDamage();
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(upload.link()));
  CO_ASSIGN_OR_RETURN(SliceMap slices, co_await list_replaced_chunks(job.get_loop(), job, link,
                                                                     std::move(earlier_links)));
  std::set<ChunkAddress> addresses;
  for (const auto& [key, slice] : slices) addresses.insert(key.second);
  CO_ASSIGN_OR_RETURN(const std::set<ChunkAddress> missing,
                      co_await find_missing_chunks(job, std::move(addresses), sample_size));
  std::erase_if(slices, [&](const auto& item) { return !missing.contains(item.first.second); });
  std::set<ChunkAddress> lost = missing;
  for (auto item = slices.begin(); item != slices.end();) {
    // If that is unknown, the attempt to rebuild it decides.
    const bool has_redundancy = co_await can_rebuild(job, item->second, missing) != false;
    if (has_redundancy) lost.erase(item->first.second);
    item = has_redundancy ? std::next(item) : slices.erase(item);
  }
  if (!lost.empty()) {
    job.log_warning(
        "no node proved possession of {} that only earlier links of '{}' need; `share` gives links "
        "that work",
        format_count(lost.size(), "chunk"), upload.name());
  }
  co_return EarlierDamage{missing, std::move(slices)};
}

}  // namespace larkspur
