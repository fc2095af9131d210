#include "client/verify/tree_probe.hpp"

#include <random>

#include "client/archive/chunk_list.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

constexpr int kMaxListingCount = 5;
constexpr size_t kMaxNamedFileCount = 20;  // In the message of an error.

Task<> visit_file(const FileVisitor& visitor, const TreeEntry& file,
                  const std::vector<Slice>& pieces) {
  if (visitor) co_await visitor(file, pieces);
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
std::string describe_affected_files(const ChunkProber& prober, const ProbedFiles& files) {
  std::string text;
  for (size_t index = 0, named_count = 0;
       index < files.get_count() && named_count < kMaxNamedFileCount; ++index) {
    const ProbedFile file = files.get_file(index);
    if (file.chunks.is_damaged() || files.has_chunk(index, prober.get_failed_address())) {
      text += fmt::format("; '{}' {}", file.path,
                          file.chunks.is_damaged() ? "is DAMAGED" : "was not checked");
      ++named_count;
    }
  }
  return text;
}

std::vector<ChunkAddress> select_sample(Job& job, const auto& addresses,
                                        std::optional<uint64_t> sample_size) {
  std::vector<ChunkAddress> sample;
  std::ranges::sample(addresses, std::back_inserter(sample),
                      static_cast<int64_t>(sample_size.value_or(addresses.size())),
                      std::mt19937_64(job.get_random()()));
  return sample;
}

}  // namespace

Task<Result<std::set<ChunkAddress>>> find_missing_chunks(Job& job, std::set<ChunkAddress> addresses,
                                                         std::optional<uint64_t> sample_size) {
  if (addresses.empty()) co_return addresses;
  ChunkProber prober(job);
  prober.set_collects_inconclusive(true);
  for (const ChunkAddress& address : select_sample(job, addresses, sample_size))
    co_await prober.start_probe(address, {});
  CO_RETURN_IF_ERROR(co_await prober.wait_for_summary());
  co_return prober.take_missing_addresses();
}

Result<> TreeProbe::check_complete() const {
  if (manifest_error) {
    return make_error(
        manifest_error->code,
        "a part of the manifest is missing, so the chunks below it were not checked: {}",
        manifest_error->message);
  }
  if (chunks.missing_count == 0 && missing_siblings.empty()) return {};
  if (chunks.missing_count == 0) {
    return make_error(ErrorCode::kUnderReplicated,
                      "the files are complete, but their parity also covers {} of other files that "
                      "no node has, so it replaces fewer losses; `larkspur repair` rebuilds those",
                      format_count(missing_siblings.size(), "chunk"));
  }
  return make_error(
      ErrorCode::kUnavailable,
      "no node proved possession of {} of {}; `larkspur repair` rebuilds lost chunks from parity",
      chunks.missing_count, format_count(chunks.checked_count, "chunk"));
}

Result<> TreeProbe::check_replicated(size_t group_size) const {
  RETURN_IF_ERROR(check_complete());
  if (chunks.under_replicated_count == 0) return {};
  return make_error(ErrorCode::kUnderReplicated,
                    "fewer than {} holders proved possession of {}; verify again later", group_size,
                    format_count(chunks.under_replicated_count, "chunk"));
}

Task<Result<TreeProbe>> probe_tree(Job& job, ChunkProber& prober, LinkPath location,
                                   TreeProbeOptions options) {
  TreeProbe probe{.has_parity = location.link.record.mirror.has_value()};
  bool has_dropped_files = false;
  const auto add_file = [&](const TreeEntry& item, const std::vector<Slice>& pieces) -> Task<> {
    probe.has_parity &= std::ranges::count(pieces, nullptr, &Slice::stripe) == 0;
    probe.is_single_file = item.path.empty();
    if (!has_dropped_files) probe.files.add_file(item, pieces);
    if (probe.files.get_count() > options.max_file_count) {
      has_dropped_files = true;
      probe.files = {};
    }
    return visit_file(options.on_file, item, pieces);
  };
  // A failed fetch may be an outage. Only the holders' answers show that the manifest is damaged.
  ChunkList list;
  for (int listing_count = 1;; ++listing_count) {
    CO_ASSIGN_OR_RETURN(
        list, co_await list_chunks(job.get_loop(), job, location, add_file, options.selection));
    if (!list.manifest_error) break;
    if (options.shows_progress) job.get_progress().start_phase("probing");
    CO_ASSIGN_OR_RETURN(const bool has_returned, co_await has_returned_chunk(prober, list));
    if (!has_returned) break;
    if (listing_count == kMaxListingCount) co_return std::unexpected(*list.manifest_error);
    probe.files = {};
  }

  const std::vector<ChunkAddress> sample = select_sample(job, list.addresses, options.sample_size);
  if (options.shows_progress) {
    job.get_progress().start_phase("probing", sample.size(), ProgressUnit::kChunks);
    job.get_progress().add_completed(prober.get_summary().chunk_count);
    prober.enable_progress();
  }
  if (options.uses_stored_challenges)
    CO_RETURN_IF_ERROR(co_await prober.start_stored_probes(sample));
  for (const ChunkAddress& address : sample) co_await prober.start_probe(address, {});
  Result<ProbeSummary> summary = co_await prober.wait_for_summary();
  probe.files.copy_results(prober);
  if (!summary) summary.error().message += describe_affected_files(prober, probe.files);
  CO_ASSIGN_OR_RETURN(probe.summary, summary);

  probe.manifest_error = list.manifest_error;
  probe.chunks.is_complete = !list.manifest_error;
  for (const ChunkAddress& address : list.addresses)
    probe.chunks.add_chunk(prober.find_result(address));
  if (options.probes_siblings) {
    CO_ASSIGN_OR_RETURN(
        probe.missing_siblings,
        co_await find_missing_chunks(job, std::move(list.sibling_addresses), options.sample_size));
    probe.chunks.under_replicated_count += probe.missing_siblings.size();
  }
  if (!has_dropped_files || !probe.chunks.is_damaged()) co_return probe;
  // Only a second listing can name the damaged files. The prober keeps its results.
  options.on_file = {};
  options.max_file_count = SIZE_MAX;
  options.sample_size = 0;
  co_return co_await probe_tree(job, prober, std::move(location), std::move(options));
}

}  // namespace larkspur
