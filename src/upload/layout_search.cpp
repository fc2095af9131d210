#include "upload/layout_search.hpp"

#include <ranges>

#include "core/unicode.hpp"

namespace larkspur {
namespace {

// Small enough that a tree with one more clip is not taken for one with system metadata.
constexpr uint64_t kMaxMetadataSizeChange = 64 * kKiB;
// Each costs the download of a manifest chunk.
constexpr size_t kMaxCandidateCount = 4;
constexpr size_t kMaxSearchedDirectoryCount = 512;
constexpr size_t kConcurrentListingCount = 32;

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
  bool is_legacy = false;  // A release up to 0.3.0 has saved it.
};

// A tree is plausible by its size alone, or by its name if it is slightly larger than the source,
// whose metadata may be gone. A source with metadata may also have grown, or have shrunk since an
// earlier release saved it, and may have another name too. Those trees come last.
std::vector<Candidate> select_candidates(std::vector<Candidate> candidates, const Source& source) {
  const uint64_t size = source.get_size();
  const uint64_t total_size = size + sum_metadata_sizes(*source.snapshot);
  const uint64_t tolerance = get_size_tolerance(*source.snapshot);
  const auto get_distance = [&](const Candidate& candidate) {
    return compute_distance(candidate.size, total_size);
  };
  const std::string name = fold_case(source.name);
  const auto is_unrelated = [&](const Candidate& candidate) {
    const std::string other_name = fold_case(candidate.name);
    return get_distance(candidate) >= tolerance && other_name != name &&
           !other_name.starts_with(name + " (");
  };
  std::erase_if(candidates, [&](const Candidate& candidate) {
    if (get_distance(candidate) < tolerance || (candidate.is_legacy && total_size > size))
      return false;
    if (is_unrelated(candidate)) return true;
    return candidate.size == size || candidate.size > total_size + kMaxSystemMetadataSize ||
           (candidate.size < size && total_size == size);
  });
  std::set<std::string> links;
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return !links.insert(candidate.link.to_text()).second;
  });
  std::ranges::sort(candidates, {}, [&](const Candidate& candidate) {
    return std::pair(is_unrelated(candidate), get_distance(candidate));
  });
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  return candidates;
}

// Returns the last state of each upload that a release up to 0.3.0 has written, by its link.
std::map<std::string, wire::CatalogEntry> list_legacy_uploads(const CatalogIndex& index) {
  std::map<std::string, wire::CatalogEntry> uploads;
  std::vector<std::string> replaced_links;
  for (const auto& [link, entry] : index.get_first_entries()) {
    if (entry.marked_revision() == entry.revision()) continue;
    uploads[link] = entry;
    replaced_links.push_back(entry.replaced_link());
  }
  for (const std::string& link : replaced_links) uploads.erase(link);
  return uploads;
}

// A directory that cannot be read completely must not keep the source from being saved.
Task<std::vector<Entry>> list_subdirectories(ArchiveReader& reader, Link link) {
  std::vector<Entry> entries;
  const Result<Entry> directory = co_await reader.open_entry({link, ""});
  if (!directory || directory->metadata.type != EntryType::kDirectory) co_return entries;
  DirectoryCursor cursor(reader, *directory);
  for (size_t index = 0; index < kMaxSearchedDirectoryCount; ++index) {
    const auto entry = (co_await cursor.read_next()).value_or(std::nullopt);
    if (!entry) break;
    if (entry->metadata.type == EntryType::kDirectory) entries.push_back(*entry);
  }
  co_return entries;
}

// Searches breadth-first below `links`. The directories that `--into` has created have no time.
Task<> add_project_cards(ArchiveReader& reader, std::vector<Link> links,
                         std::vector<Candidate>& candidates) {
  for (size_t index = 0; index < std::min(links.size(), kMaxSearchedDirectoryCount);) {
    std::vector<Task<std::vector<Entry>>> listings;
    for (; index < links.size() && listings.size() < kConcurrentListingCount; ++index)
      listings.push_back(list_subdirectories(reader, links[index]));
    const auto results = co_await gather(reader.get_loop(), std::move(listings));
    for (const Entry& entry : results | std::views::join) {
      const Link link{entry.record};
      if (entry.metadata.modification_time) {
        candidates.push_back({entry.metadata.name, entry.get_totals().size, link, true});
      } else {
        links.push_back(link);
      }
    }
  }
}

Task<std::vector<Candidate>> list_legacy_trees(Job& job, const CatalogIndex& index,
                                               const Source& source) {
  std::vector<Candidate> candidates;
  std::vector<Link> projects;
  std::multimap<uint64_t, Link> others;  // By the difference of their sizes from the source's.
  for (const auto& [text, upload] : list_legacy_uploads(index)) {
    const auto link = Link::from_text(text);
    if (!link) continue;
    candidates.push_back({upload.name(), upload.size(), *link, true});
    if (upload.replaced_link().empty()) {
      others.emplace(compute_distance(upload.size(), source.get_size()), *link);
    } else if (upload.size() >= source.get_size() / 2) {
      projects.push_back(*link);
    }
  }
  // The entry of a project with one card looks like that of any upload.
  for (const auto& [distance, link] : others | std::views::take(kMaxCandidateCount))
    projects.push_back(link);
  co_await add_project_cards(job.get_reader(), std::move(projects), candidates);
  co_return candidates;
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
  if (sum_metadata_sizes(*source.snapshot) > 0)
    candidates = co_await list_legacy_trees(job, destination.get_catalog().get_index(), source);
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
