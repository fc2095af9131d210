#include "upload/layout_search.hpp"

#include "core/unicode.hpp"

namespace larkspur {
namespace {

// Small enough that a tree with one more clip is not taken for one with system metadata.
constexpr uint64_t kMaxMetadataSizeChange = 64 * kKiB;
// Each costs the download of a manifest chunk.
constexpr size_t kMaxCandidateCount = 4;

uint64_t sum_metadata_sizes(const SourceSnapshot& source) {
  uint64_t size = 0;
  for (const Omission& item : source.get_findings().system_metadata) size += item.size;
  return size;
}

uint64_t compute_distance(uint64_t left, uint64_t right) {
  return std::max(left, right) - std::min(left, right);
}

// The system may have changed some of its metadata since `size` was recorded.
uint64_t get_size_tolerance(const SourceSnapshot& source) {
  return std::min(sum_metadata_sizes(source) / 2, kMaxMetadataSizeChange);
}

struct Candidate {
  std::string name;
  uint64_t size = 0;
  Link link;
};

// A tree is plausible by its size alone, or by its name if it is slightly larger than the source,
// whose metadata may be gone, or smaller than a source with metadata, which may have grown.
std::vector<Candidate> select_candidates(std::vector<Candidate> candidates, const Source& source) {
  const uint64_t size = source.get_size();
  const uint64_t total_size = size + sum_metadata_sizes(*source.snapshot);
  const uint64_t tolerance = get_size_tolerance(*source.snapshot);
  const auto get_distance = [&](const Candidate& candidate) {
    return compute_distance(candidate.size, total_size);
  };
  const std::string name = fold_case(source.name);
  std::erase_if(candidates, [&](const Candidate& candidate) {
    if (get_distance(candidate) < tolerance) return false;
    const std::string other_name = fold_case(candidate.name);
    return (other_name != name && !other_name.starts_with(name + " (")) || candidate.size == size ||
           candidate.size > total_size + kMaxSystemMetadataSize ||
           (candidate.size < size && total_size == size);
  });
  std::ranges::sort(candidates, {}, get_distance);
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  return candidates;
}

Task<Result<std::optional<EarlierLayout>>> match_link(ArchiveReader& reader, Link link,
                                                      const SourceSnapshot& source) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry({link, ""}));
  co_return co_await match_layout(reader, std::move(root), source);
}

}  // namespace

bool includes_system_metadata(const UnfinishedUpload& upload, const SourceSnapshot& source) {
  return upload.source == source.get_resolved_root().string() &&
         compute_distance(upload.size, source.get_size() + sum_metadata_sizes(source)) <
             get_size_tolerance(source);
}

Task<Result<std::optional<EarlierLayout>>> find_earlier_layout(Job& job, const Source& source,
                                                               UploadDestination& destination) {
  if (!source.snapshot || source.snapshot->get_entry_count() == 1) co_return std::nullopt;
  std::vector<Candidate> candidates;
  CO_ASSIGN_OR_RETURN(const auto directory, co_await destination.open_directory());
  if (directory) {
    for (const Entry& entry : directory->get_children())
      candidates.push_back({entry.metadata.name, entry.get_totals().size, {entry.record}});
  }
  for (const UploadState state : {UploadState::kListed, UploadState::kForgotten}) {
    for (const auto& upload : destination.get_catalog().get_index().list_uploads(state)) {
      if (const auto link = Link::from_text(upload.link()))
        candidates.push_back({upload.name(), upload.size(), *link});
    }
  }
  for (const Candidate& candidate : select_candidates(std::move(candidates), source)) {
    auto layout = co_await match_link(job.get_reader(), candidate.link, *source.snapshot);
    if (layout ? layout->has_value() : !is_missing_chunk(layout.error().code)) co_return layout;
  }
  co_return std::nullopt;
}

}  // namespace larkspur
