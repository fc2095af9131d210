#include "verify/tree_probe.hpp"

#include <random>

#include "archive/chunk_list.hpp"
#include "core/units.hpp"

namespace larkspur {
namespace {

constexpr int kMaxListingCount = 5;
constexpr size_t kMaxNamedFileCount = 20;  // In the message of an error.

Digest compute_fingerprint(const std::vector<Slice>& pieces) {
  std::string ranges;
  for (const Slice& piece : pieces) {
    ranges += piece.chunk.address.to_bytes() + encode_big_endian(piece.offset) +
              encode_big_endian(piece.length);
  }
  return compute_sha256({ranges});
}

void count_results(const ChunkProber& prober, const std::vector<ChunkAddress>& addresses,
                   ChunkCounts& counts) {
  counts.chunk_count = addresses.size();
  for (const ChunkAddress& address : addresses) {
    const std::optional<ChunkCopies> copies = prober.find_result(address);
    if (!copies) continue;
    counts += {.checked_count = 1, .min_copy_count = copies->count};
    if (!copies->is_replicated)
      ++(copies->count == 0 ? counts.missing_count : counts.under_replicated_count);
  }
}

// Returns whether the holders prove a manifest chunk that could not be fetched a moment ago.
Task<Result<bool>> has_returned_chunk(ChunkProber& prober, const ChunkList& list) {
  for (const ChunkAddress& address : list.unfetched_addresses)
    co_await prober.start_probe(address, {});
  CO_RETURN_IF_ERROR(co_await prober.wait_for_summary());
  co_return std::ranges::any_of(list.unfetched_addresses, [&](const ChunkAddress& address) {
    const std::optional<ChunkCopies> copies = prober.find_result(address);
    return copies && copies->count > 0;
  });
}

// For a probe that has failed: names the files of its undecided chunk, and those known to be
// damaged.
std::string describe_affected_files(const ChunkProber& prober, const std::vector<ProbedFile>& files,
                                    const std::vector<std::vector<ChunkAddress>>& file_addresses) {
  std::string text;
  for (size_t index = 0, named_count = 0; index < files.size() && named_count < kMaxNamedFileCount;
       ++index) {
    ChunkCounts counts = files[index].chunks;
    count_results(prober, file_addresses[index], counts);
    if (counts.is_damaged() ||
        std::ranges::binary_search(file_addresses[index], prober.get_failed_address())) {
      text += fmt::format("; '{}' {}", files[index].get_shown_path(),
                          counts.is_damaged() ? "is DAMAGED" : "was not checked");
      ++named_count;
    }
  }
  return text;
}

}  // namespace

ChunkCounts& ChunkCounts::operator+=(const ChunkCounts& other) {
  chunk_count += other.chunk_count;
  checked_count += other.checked_count;
  under_replicated_count += other.under_replicated_count;
  missing_count += other.missing_count;
  if (other.min_copy_count)
    min_copy_count = std::min(*other.min_copy_count, min_copy_count.value_or(SIZE_MAX));
  is_complete = is_complete && other.is_complete;
  return *this;
}

std::string_view ChunkCounts::get_result() const {
  if (is_damaged()) return "damaged";
  if (under_replicated_count > 0) return "under_replicated";
  return checked_count > 0 || chunk_count == 0 ? "intact" : "not_checked";
}

Result<> TreeProbe::check_complete() const {
  if (manifest_error) {
    return make_error(
        manifest_error->code,
        "a part of the manifest is missing, so the chunks below it were not checked: {}",
        manifest_error->message);
  }
  if (chunks.missing_count == 0) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "no node proved possession of {} of {}; `larkspur repair` rebuilds lost chunks from parity",
      chunks.missing_count, format_count(chunks.checked_count, "chunk"));
}

Task<Result<TreeProbe>> probe_tree(Job& job, ChunkProber& prober, LinkPath location,
                                   TreeProbeOptions options) {
  TreeProbe probe{.has_parity = location.link.record.mirror.has_value()};
  std::vector<std::vector<ChunkAddress>> file_addresses;
  const auto add_file = [&](const TreeEntry& item, const std::vector<Slice>& pieces) {
    std::set<ChunkAddress> addresses;
    uint64_t listed_size = 0;
    for (const Slice& piece : pieces) {
      addresses.insert(piece.chunk.address);
      listed_size += piece.length;
      if (!piece.stripe) probe.has_parity = false;
    }
    const uint64_t size = item.entry.get_totals().size;
    probe.files.push_back({item.path,
                           item.entry.metadata.name,
                           size,
                           compute_fingerprint(pieces),
                           {.is_complete = listed_size == size}});
    file_addresses.emplace_back(addresses.begin(), addresses.end());
  };
  // A failed fetch may be an outage. Only the holders' answers show that the manifest is damaged.
  ChunkList list;
  for (int listing_count = 1;; ++listing_count) {
    CO_ASSIGN_OR_RETURN(list, co_await list_chunks(job.get_loop(), job, location, add_file));
    if (!list.manifest_error) break;
    if (options.shows_progress) job.get_progress().start_phase("probing");
    CO_ASSIGN_OR_RETURN(const bool has_returned, co_await has_returned_chunk(prober, list));
    if (!has_returned) break;
    if (listing_count == kMaxListingCount) co_return std::unexpected(*list.manifest_error);
    probe.files.clear();
    file_addresses.clear();
  }

  std::vector<ChunkAddress> sample;
  std::ranges::sample(list.addresses, std::back_inserter(sample),
                      static_cast<int64_t>(options.sample_size.value_or(list.addresses.size())),
                      std::mt19937_64(job.get_random()()));
  if (options.shows_progress) {
    job.get_progress().start_phase("probing", sample.size(), ProgressUnit::kChunks);
    job.get_progress().add_completed(prober.get_summary().chunk_count);
    prober.enable_progress();
  }
  for (const ChunkAddress& address : sample) co_await prober.start_probe(address, {});
  Result<ProbeSummary> summary = co_await prober.wait_for_summary();
  if (!summary)
    summary.error().message += describe_affected_files(prober, probe.files, file_addresses);
  CO_ASSIGN_OR_RETURN(probe.summary, summary);

  probe.manifest_error = list.manifest_error;
  probe.chunks.is_complete = !list.manifest_error;
  count_results(prober, list.addresses, probe.chunks);
  for (size_t index = 0; index < probe.files.size(); ++index) {
    count_results(prober, file_addresses[index], probe.files[index].chunks);
  }
  co_return probe;
}

}  // namespace larkspur
