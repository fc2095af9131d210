#include "verify/earlier_links.hpp"

#include "core/units.hpp"
#include "verify/chunk_prober.hpp"

namespace larkspur {

Task<Result<SliceMap>> probe_earlier_links(Job& job, const CatalogIndex& index,
                                           const wire::CatalogEntry& upload) {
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
  ChunkProber prober(job);
  prober.set_collects_inconclusive(true);
  for (const auto& [key, slice] : slices) co_await prober.start_probe(key.second, {});
  CO_RETURN_IF_ERROR(co_await prober.wait_for_summary());
  const std::set<ChunkAddress> missing = prober.take_missing_addresses();
  std::erase_if(slices, [&](const auto& item) {
    const Slice& block = item.second;
    return !missing.contains(item.first.second) || !block.mirror ||
           (missing.contains(block.chunk.address) && missing.contains(block.mirror->address));
  });
  if (slices.size() < missing.size()) {
    job.log_warning(
        "no node proved possession of {} that only earlier links of '{}' need; `share` gives links "
        "that work",
        format_count(missing.size() - slices.size(), "chunk"), upload.name());
  }
  co_return slices;
}

}  // namespace larkspur
