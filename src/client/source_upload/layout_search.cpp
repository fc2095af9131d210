#include "client/source_upload/layout_search.hpp"

#include <ranges>

#include "client/archive/same_content.hpp"
#include "common/core/async.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

// Small enough that a tree with one more clip is not taken for one with system metadata.
constexpr uint64_t kMaxMetadataSizeChange = 64 * kKiB;
// Each costs the download of a manifest chunk.
constexpr size_t kMaxCandidateCount = 4;
constexpr size_t kMaxSearchedDirectoryCount = 512;
constexpr size_t kConcurrentListingCount = 32;
constexpr uint64_t kSampleCount = 8;
// FAT has local times, which a computer may take for those of another zone.
constexpr Duration kMaxTimeZoneError = 26h;
// A SampleSearch ends if none of its lookups has ended for this long, as with a lost manifest.
constexpr Duration kSampleSearchIdleTimeout = 5s;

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
  // One without a time has only cards, and no frames.
  const bool is_limited = directory->metadata.modification_time.has_value();
  for (size_t index = 0; !is_limited || index < kMaxSearchedDirectoryCount; ++index) {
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

// Returns up to kSampleCount files, evenly spaced in walk order.
Task<Result<std::vector<SourceEntry>>> list_sample_files(EventLoop& loop,
                                                         const SourceSnapshot& source) {
  const uint64_t interval = source.get_file_count() / kSampleCount + 1;
  std::vector<SourceEntry> samples;
  SourceWalker walker(loop, source);
  for (uint64_t file_index = 0;;) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await walker.read_next());
    if (!entry) co_return samples;
    if (entry->metadata.type == EntryType::kFile && file_index++ % interval == 0)
      samples.push_back(*std::move(entry));
  }
}

// Finds the trees that have a file with the path and size of a sample. It reads only the
// manifest blocks on those paths.
class SampleSearch {
 public:
  SampleSearch(Job& job, std::vector<SourceEntry> samples, uint64_t min_size)
      : reader_(job.get_loop(), job),
        samples_(std::move(samples)),
        min_size_(min_size),
        slots_(job.get_loop(), kConcurrentListingCount),
        lookup_ended_(job.get_loop()),
        lookups_(job.get_loop()) {}

  // With `has_cards`, also searches its subdirectories.
  void add_tree(const Link& link, uint64_t size, bool has_cards) {
    if (size < min_size_) return;
    ++pending_count_;
    lookups_.spawn(search_tree(link, has_cards));
  }

  // Those with the most equal sizes and times are first, because a camera writes some equal files
  // to each card.
  Task<std::vector<Link>> wait_for_matches() {
    while (pending_count_ > 0) {
      if (!co_await lookup_ended_.wait_for(kSampleSearchIdleTimeout)) break;
    }
    std::vector<Link> links;
    for (const auto& [match_count, link] : matches_ | std::views::take(kMaxCandidateCount))
      links.push_back(link);
    co_return links;
  }

 private:
  Task<> search_tree(Link link, bool has_cards) {
    const Semaphore::Permit slot = co_await slots_.acquire();
    size_t match_count = 0;
    for (const SourceEntry& sample : samples_) {
      const Result<Entry> stored = co_await reader_.open_entry({link, sample.relative_path});
      if (!stored && stored.error().code != ErrorCode::kNotFound) {
        has_cards = false;
        break;
      }
      if (!stored || stored->get_totals().size != sample.size) continue;
      match_count +=
          stored->metadata.modification_time == sample.metadata.modification_time ? 2 : 1;
    }
    if (match_count > 0) matches_.emplace(match_count, link);
    if (has_cards) {
      for (const Entry& entry : co_await list_subdirectories(reader_, link))
        add_tree({entry.record}, entry.get_totals().size, !entry.metadata.modification_time);
    }
    --pending_count_;
    lookup_ended_.notify_all();
  }

  ArchiveReader reader_;  // The job's would continue the fetches of abandoned lookups.
  std::vector<SourceEntry> samples_;
  uint64_t min_size_;
  Semaphore slots_;
  Condition lookup_ended_;
  size_t pending_count_ = 0;
  std::multimap<size_t, Link, std::greater<>> matches_;
  TaskScope lookups_;
};

// Finds trees of any name and size. An upload that is older than all samples has them only if
// their times are wrong. Of those uploads it examines the nearest in size, and one for each pack
// that a match would spare.
Task<Result<std::vector<Link>>> find_sampled_trees(Job& job, const CatalogIndex& index,
                                                   const SourceSnapshot& source) {
  const auto uploads = list_legacy_uploads(index);
  if (uploads.empty()) co_return std::vector<Link>();
  CO_ASSIGN_OR_RETURN(auto samples, co_await list_sample_files(job.get_loop(), source));
  int64_t min_unix_time_s = INT64_MAX;
  for (const SourceEntry& sample : samples) {
    min_unix_time_s =
        std::min(min_unix_time_s, sample.metadata.modification_time.value_or(FileTime()).seconds);
  }
  SampleSearch search(job, std::move(samples), source.get_size() / (2 * kSampleCount));
  const uint64_t total_size = source.get_size() + sum_metadata_sizes(source);
  std::multimap<uint64_t, std::pair<Link, uint64_t>> older_uploads;  // By the difference in size.
  for (const auto& [text, upload] : uploads) {
    const auto link = Link::from_text(text);
    if (!link) continue;
    if (upload.unix_time_s() + kMaxTimeZoneError / 1s >= min_unix_time_s) {
      search.add_tree(*link, upload.size(), true);
    } else {
      older_uploads.insert({compute_distance(upload.size(), total_size), {*link, upload.size()}});
    }
  }
  const uint64_t max_count = kMaxCandidateCount + source.get_tail_size() / kMaxChunkSize;
  for (const auto& [link, size] : older_uploads | std::views::values | std::views::take(max_count))
    search.add_tree(link, size, true);
  co_return co_await search.wait_for_matches();
}

Task<Result<std::optional<EarlierLayout>>> match_link(ArchiveReader& reader, Link link,
                                                      const SourceSnapshot& source) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry({link, ""}));
  co_return co_await match_layout(reader, std::move(root), source);
}

// An unreadable tree must not keep the source from being saved.
Task<Result<std::optional<EarlierLayout>>> match_links(ArchiveReader& reader,
                                                       std::vector<Link> links,
                                                       const SourceSnapshot& source) {
  for (const Link& link : links) {
    auto layout = co_await match_link(reader, link, source);
    if (layout ? layout->has_value()
               : !is_unreadable_entry(layout.error().code) &&
                     layout.error().code != ErrorCode::kUnsupportedVersion) {
      co_return layout;
    }
  }
  co_return std::nullopt;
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
    candidates = co_await list_legacy_trees(
        job, destination.get_catalog().get_snapshot().get_index(), source);
  CO_ASSIGN_OR_RETURN(const auto directory, co_await destination.open_directory());
  if (directory) {
    for (const Entry& entry : directory->get_children())
      candidates.push_back({entry.metadata.name, entry.get_totals().size, {entry.record}});
  }
  for (const UploadState state : {UploadState::kListed, UploadState::kForgotten}) {
    for (const auto& upload :
         destination.get_catalog().get_snapshot().get_index().list_uploads(state)) {
      if (const auto link = Link::from_text(upload.link()))
        candidates.push_back({upload.name(), upload.size(), *link});
    }
  }
  std::vector<Link> links;
  std::ranges::transform(select_candidates(std::move(candidates), source),
                         std::back_inserter(links), &Candidate::link);
  CO_ASSIGN_OR_RETURN(auto layout, co_await match_links(job.get_reader(), links, *source.snapshot));
  if (layout || sum_metadata_sizes(*source.snapshot) == 0) co_return layout;
  CO_ASSIGN_OR_RETURN(
      std::vector<Link> sampled_links,
      co_await find_sampled_trees(job, destination.get_catalog().get_snapshot().get_index(),
                                  *source.snapshot));
  std::erase_if(sampled_links,
                [&](const Link& link) { return std::ranges::count(links, link) > 0; });
  co_return co_await match_links(job.get_reader(), std::move(sampled_links), *source.snapshot);
}

}  // namespace larkspur
