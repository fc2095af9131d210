#include "client/verify/earlier_links.hpp"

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

}  // namespace

Task<Result<SliceMap>> probe_earlier_links(Job& job, const CatalogIndex& index,
                                           const wire::CatalogEntry& upload,
                                           std::optional<uint64_t> sample_size) {
  std::vector<Link> earlier_links;
  for (const wire::CatalogEntry& entry : index.list_uploads(UploadState::kReplaced)) {
    if (const auto successor = index.find_link(entry.link());
        successor && successor->link() == upload.link()) {
      CO_ASSIGN_OR_RETURN(earlier_links.emplace_back(), Link::from_text(entry.link()));
    }
  }
  if (earlier_links.empty()) co_return SliceMap();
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
  co_return slices;
}

}  // namespace larkspur
