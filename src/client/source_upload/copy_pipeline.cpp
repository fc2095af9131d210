#include "client/source_upload/copy_pipeline.hpp"

namespace larkspur {
namespace {

// A batch is one call on a worker thread, so each device has one sequential reader or writer.
constexpr uint64_t kMaxBatchSize = 8 * kPieceSize;
constexpr size_t kMaxBatchRangeCount = 256;

using Batch = std::vector<EntryRange>;

std::vector<Batch> plan_batches(const std::vector<SourceEntry>& entries) {
  std::vector<Batch> batches(1);
  uint64_t batch_size = 0;
  for (size_t index = 0; index < entries.size(); ++index) {
    const uint64_t file_size = entries[index].size;
    for (uint64_t offset = 0; offset == 0 || offset < file_size; offset += kMaxBatchSize) {
      const uint64_t size = std::min(kMaxBatchSize, file_size - offset);
      if (batch_size + size > kMaxBatchSize || batches.back().size() == kMaxBatchRangeCount) {
        batches.emplace_back();
        batch_size = 0;
      }
      batches.back().push_back({index, offset, size});
      batch_size += size;
    }
  }
  return batches;
}

uint64_t sum_sizes(const Batch& batch) {
  uint64_t size = 0;
  for (const EntryRange& range : batch) size += range.size;
  return size;
}

std::unexpected<Error> make_unstable_error(const SourceEntry& entry) {
  return make_error(ErrorCode::kSourceChanged,
                    "two reads of '{}' have returned different bytes; it is being written, or "
                    "its card, reader or cable is faulty",
                    entry.path);
}

// Adds the checksums that `record` lacks, and compares those of an earlier attempt.
Result<std::vector<Payload>> read_batch(const std::shared_ptr<SourceRecord>& record,
                                        const Batch& batch) {
  std::vector<Payload> contents;
  for (const EntryRange& range : batch) {
    Payload& content = contents.emplace_back();
    if (range.size == 0) continue;
    PayloadBuffer buffer(range.size);
    RETURN_IF_ERROR(
        read_source_range(record->entries[range.entry_index], range.offset, buffer.get_span()));
    content = std::move(buffer).to_payload();
    std::vector<uint64_t>& checksums = record->checksums[range.entry_index];
    for (size_t offset = 0; offset < range.size; offset += kPieceSize) {
      const uint64_t checksum = mhl::compute_xxh3(content.get_bytes().substr(offset, kPieceSize));
      const size_t index = (range.offset + offset) / kPieceSize;
      if (index == checksums.size()) checksums.push_back(checksum);
      if (checksums[index] != checksum)
        return make_unstable_error(record->entries[range.entry_index]);
    }
  }
  return contents;
}

Result<> check_card_batch(const SourceRecord& record, RangeChecker& checker, const Batch& batch) {
  for (const EntryRange& range : batch) {
    const SourceEntry& entry = record.entries[range.entry_index];
    ASSIGN_OR_RETURN(const bool is_equal, checker.compare_range(record, range, entry));
    if (!is_equal) return make_unstable_error(entry);
  }
  return {};
}

class CopyPipeline {
 public:
  CopyPipeline(Job& job, std::shared_ptr<SourceRecord> record, std::vector<RunningCopy*> copies,
               mhl::TreeHasher& hasher)
      : loop_(job.get_loop()),
        progress_(job.get_progress()),
        record_(std::move(record)),
        copies_(std::move(copies)),
        hasher_(hasher),
        batches_(plan_batches(record_->entries)) {
    for (const SourceEntry& entry : record_->entries) total_size_ += entry.size;
  }

  Task<Result<>> write_copies() {
    progress_.start_phase("copying", total_size_);
    const bool is_first_attempt = record_->checksums.empty();
    record_->checksums.resize(record_->entries.size());
    TaskScope consumers(loop_);
    for (const Batch& batch : batches_) {
      // The previous batch is written meanwhile.
      CO_ASSIGN_OR_RETURN(const auto contents,
                          co_await run_blocking(std::bind_front(read_batch, record_, batch)));
      co_await consumers.wait_for_all();
      if (!drop_failed_copies()) {
        if (is_first_attempt) record_->checksums.clear();
        co_return {};
      }
      for (RunningCopy* copy : copies_) consumers.spawn(write_batch(*copy, batch, contents));
      for (size_t index = 0; index < batch.size(); ++index) {
        const SourceEntry& entry = record_->entries[batch[index].entry_index];
        if (is_first_attempt && entry.metadata.type == EntryType::kFile)
          consumers.spawn(hasher_.add_piece(entry, batch[index].offset, contents[index]));
      }
      progress_.add_completed(sum_sizes(batch));
    }
    co_await consumers.wait_for_all();
    co_return {};
  }

  Task<Result<>> check_copies(bool trusts_cache) {
    if (!drop_failed_copies()) co_return {};
    progress_.start_phase("rereading", total_size_ * (copies_.size() + 1));
    TaskScope checks(loop_);
    for (RunningCopy* copy : copies_) checks.spawn(check_copy(*copy));
    const auto checker = std::make_shared<RangeChecker>(trusts_cache);
    for (const Batch& batch : batches_) {
      CO_RETURN_IF_ERROR(co_await run_blocking([record = record_, checker, batch] {
        return check_card_batch(*record, *checker, batch);
      }));
      progress_.add_completed(sum_sizes(batch));
    }
    co_await checks.wait_for_all();
    if (checker->get_cached_path()) record_->findings.cached_path = checker->get_cached_path();
    drop_failed_copies();
    for (RunningCopy* copy : copies_) copy->result = copy->target->check_complete();
    co_return {};
  }

 private:
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run_blocking(Function function) {
    return run_offloaded(loop_, WorkKind::kBlockingIo, std::move(function));
  }

  // Returns whether a copy remains.
  bool drop_failed_copies() {
    std::erase_if(copies_, [](const RunningCopy* copy) { return !copy->result; });
    return !copies_.empty();
  }

  Task<> run_write(RunningCopy& copy, std::function<Result<>()> write) {
    copy.result = co_await run_blocking([target = copy.target, write = std::move(write)] {
      Result<> result = write();
      if (!result) target->remove_staging();
      return result;
    });
  }

  Task<> write_batch(RunningCopy& copy, const Batch& batch, std::vector<Payload> contents) {
    co_await run_write(copy, [target = copy.target, batch, contents]() -> Result<> {
      for (size_t index = 0; index < batch.size(); ++index)
        RETURN_IF_ERROR(target->write_range(batch[index], contents[index].get_bytes()));
      return {};
    });
  }

  Task<> check_copy(RunningCopy& copy) {
    co_await run_write(copy, std::bind_front(&CopyTarget::sync_entries, copy.target));
    for (const Batch& batch : batches_) {
      if (!copy.result) co_return;
      copy.result = co_await run_blocking([target = copy.target, batch]() -> Result<> {
        for (const EntryRange& range : batch) RETURN_IF_ERROR(target->check_range(range));
        return {};
      });
      progress_.add_completed(sum_sizes(batch));
    }
  }

  EventLoop& loop_;
  Progress& progress_;
  std::shared_ptr<SourceRecord> record_;
  std::vector<RunningCopy*> copies_;
  mhl::TreeHasher& hasher_;
  std::vector<Batch> batches_;
  uint64_t total_size_ = 0;
};

}  // namespace

Task<Result<>> run_copy_pipeline(Job& job, std::shared_ptr<SourceRecord> record,
                                 std::vector<RunningCopy*> copies, mhl::TreeHasher& hasher,
                                 bool trusts_cache) {
  CopyPipeline pipeline(job, std::move(record), std::move(copies), hasher);
  CO_RETURN_IF_ERROR(co_await pipeline.write_copies());
  co_return co_await pipeline.check_copies(trusts_cache);
}

}  // namespace larkspur
