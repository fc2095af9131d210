#include "client/queue/watch_upload.hpp"

#include "client/archive/writer.hpp"
#include "client/queue/watch_listing.hpp"
#include "client/queue/watched_samples.hpp"

namespace larkspur {
namespace {

// Of an upload that has only `file`. The project's manifest needs about as many as an empty upload.
uint64_t estimate_chunk_count(const WatchedFile& file) {
  const auto entries = std::make_shared<std::vector<SourceEntry>>(1);
  entries->front().size = file.size;
  return estimate_max_chunk_count(SourceSnapshot::from_entries({}, entries, {}, {})) +
         estimate_max_chunk_count(SourceSnapshot());
}

}  // namespace

std::vector<WatchedFile> WatchUpload::list_selected_files() const {
  const auto selected = std::span(files_).first(std::min(files_.size(), max_selected_count_));
  return {selected.begin(), selected.end()};
}

uint64_t WatchUpload::get_selection_id() const {
  uint64_t sum = 0;
  for (const WatchedFile& file : files_) sum += file.fingerprint;
  return sum;
}

Task<Result<>> WatchUpload::retain_files(std::vector<WatchedFile> files) {
  CO_ASSIGN_OR_RETURN(files_,
                      co_await store_.call_offloaded(job_.get_loop(), &QueueStore::retain_files,
                                                     record_.id(), std::move(files)));
  std::ranges::sort(files_, {}, &WatchedFile::size);
  record_.set_file_count(files_.size());
  record_.clear_size();
  for (const WatchedFile& file : files_) record_.set_size(record_.size() + file.size);
  co_return {};
}

Task<Result<>> WatchUpload::release_replaced_files() {
  co_return co_await retain_files(
      co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo,
                             std::bind_front(omit_replaced_files, record_.source(), files_)));
}

Task<Result<>> WatchUpload::select_files(PutOptions& options) {
  auto listing = co_await list_watched_files(job_.get_loop(), record_.source(), record_.options());
  is_directory_absent_ = !listing;
  CO_RETURN_IF_ERROR(listing);
  volume_hash_ = listing->volume_hash;
  CO_RETURN_IF_ERROR(co_await retain_files(std::move(listing->files)));
  CO_RETURN_IF_ERROR(co_await release_replaced_files());
  options.selection = select_paths(list_selected_files());
  options.on_scanned = std::bind_front(&WatchUpload::check_scan, this);
  has_had_turn_ = false;
  options.acquire_upload_turn = [this, acquire_turn = options.acquire_upload_turn] {
    has_had_turn_ = true;
    return acquire_turn();
  };
  if (!files_.empty()) co_return {};
  co_return make_error(ErrorCode::kSourceChanged,
                       "the job's files in '{}' were changed or removed before their upload",
                       record_.source());
}

// A version that has replaced a selected one may not be stable yet.
Task<Result<>> WatchUpload::check_scan(const SourceOutcome& outcome) {
  const std::vector<uint64_t> scanned = outcome.source.snapshot->list_sorted_fingerprints();
  for (const WatchedFile& file : list_selected_files()) {
    if (std::ranges::binary_search(scanned, file.fingerprint ^ volume_hash_)) continue;
    co_return make_error(ErrorCode::kSourceChanged, "'{}' in '{}' has changed or is absent",
                         file.path, record_.source());
  }
  co_return {};
}

bool WatchUpload::is_failure_of_file(const PutOutcome& outcome) const {
  // Before its turn an upload has used only its files, of which it refuses a recovery kit.
  const ErrorCode code = outcome.result.error().code;
  return code == ErrorCode::kSourceUnreadable ||
         (code == ErrorCode::kInvalidArgument && !has_had_turn_);
}

Task<bool> WatchUpload::narrow_selection(const PutOutcome& outcome) {
  const ErrorCode code = outcome.result.error().code;
  const size_t count = std::min(files_.size(), max_selected_count_);
  size_t narrowed_count = 0;
  // Without --max-total, the limit is a member's budget.
  if (is_failure_of_file(outcome) || code == ErrorCode::kInsufficientFunds ||
      (code == ErrorCode::kSpendingLimit && !record_.options().has_max_total())) {
    narrowed_count = count / 2;
  } else if (code == ErrorCode::kSpendingLimit) {
    // Dividing files that exceed the limit only together would evade it.
    const auto price = co_await job_.get_client().estimate_cost(1, *job_.get_budget());
    if (!price) co_return false;
    const int64_t max_chunk_count =
        record_.options().max_total() / std::max<int64_t>(price->expected_amount.value, 1);
    narrowed_count = std::ranges::count_if(files_, [&](const WatchedFile& file) {
      return std::cmp_less_equal(estimate_chunk_count(file), max_chunk_count);
    });
  }
  if (narrowed_count == 0 || narrowed_count >= count) co_return false;
  max_selected_count_ = narrowed_count;
  co_return true;
}

Task<Result<>> WatchUpload::record_outcome(const PutOutcome& outcome) {
  if (!outcome.result) {
    if (!is_failure_of_file(outcome)) co_return {};
    // A failed job keeps its files.
    co_return co_await retain_files(list_selected_files());
  }
  const std::vector<uint64_t>& fingerprints = outcome.sources.front().saved_fingerprints;
  std::erase_if(files_, [&](const WatchedFile& file) {
    return !std::ranges::binary_search(fingerprints, file.fingerprint ^ volume_hash_);
  });
  // The run may have read another card than the one that it has selected its files on.
  CO_RETURN_IF_ERROR(co_await release_replaced_files());
  co_return co_await store_.call_offloaded(job_.get_loop(), &QueueStore::confirm_files,
                                           record_.id(), files_, std::vector<WatchedFile>());
}

}  // namespace larkspur
