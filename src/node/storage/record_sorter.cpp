#include "node/storage/record_sorter.hpp"

#include <algorithm>

#include "common/platform/server_file.hpp"

namespace larkspur::storage {
namespace {

constexpr const char* kFileName = "sorted-records";
constexpr uint64_t kReadSize = 256 * kKiB;
static_assert(std::has_unique_object_representations_v<RecordLocation>);
static_assert(kReadSize % sizeof(RecordLocation) == 0);

std::span<char> get_bytes(std::span<RecordLocation> records) {
  return {reinterpret_cast<char*>(records.data()), records.size_bytes()};
}

}  // namespace

Result<> RecordSorter::add_record(const RecordLocation& location) {
  records_.push_back(location);
  return records_.size() < run_size_ ? Result<>() : finish_run();
}

Result<> RecordSorter::merge_runs() {
  if (runs_.empty()) {
    std::ranges::sort(records_, {}, &RecordLocation::address);
    return visit_(records_);
  }
  if (!records_.empty()) RETURN_IF_ERROR(finish_run());
  for (Run& run : runs_) RETURN_IF_ERROR(fill_buffer(run));
  const auto get_next = [](const Run& run) -> const ChunkAddress& {
    return run.buffer.back().address;
  };
  std::ranges::make_heap(runs_, std::greater(), get_next);
  while (!runs_.empty()) {
    std::ranges::pop_heap(runs_, std::greater(), get_next);
    Run& run = runs_.back();
    records_.push_back(run.buffer.back());
    run.buffer.pop_back();
    if (run.buffer.empty()) RETURN_IF_ERROR(fill_buffer(run));
    if (run.buffer.empty()) {
      runs_.pop_back();
    } else {
      std::ranges::push_heap(runs_, std::greater(), get_next);
    }
    if (records_.size() < run_size_ && !runs_.empty()) continue;
    RETURN_IF_ERROR(visit_(records_));
    records_.clear();
  }
  if (unread_checksum_ == 0) return {};
  return make_error(ErrorCode::kIoError, "a temporary file in '{}' has a wrong checksum",
                    directory_.get_path().string());
}

Result<> RecordSorter::finish_run() {
  std::ranges::sort(records_, {}, &RecordLocation::address);
  if (!write_run()) RETURN_IF_ERROR(visit_(records_));
  records_.clear();
  return {};
}

Result<> RecordSorter::write_run() {
  if (!file_) {
    ASSIGN_OR_RETURN(file_, directory_.open_file(kFileName, FileAccess::kCreate));
    RETURN_IF_ERROR(directory_.remove_file(kFileName));
  }
  const uint64_t offset = runs_.empty() ? 0 : runs_.back().end_offset;
  const std::span<char> bytes = get_bytes(records_);
  RETURN_IF_ERROR(file_->write_at(offset, {bytes.data(), bytes.size()}));
  for (const RecordLocation& record : records_) unread_checksum_ += compute_row_checksum(record);
  runs_.push_back({offset, offset + bytes.size(), {}});
  return {};
}

Result<> RecordSorter::fill_buffer(Run& run) {
  const uint64_t size = std::min(kReadSize, run.end_offset - run.offset);
  if (size == 0) return {};
  run.buffer.resize(size / sizeof(RecordLocation));
  RETURN_IF_ERROR(file_->read_at(run.offset, get_bytes(run.buffer)));
  // The index grows into this space on a nearly full disk.
  std::ignore = platform::punch_hole(file_->get_handle(), run.offset, size);
  run.offset += size;
  for (const RecordLocation& record : run.buffer) unread_checksum_ -= compute_row_checksum(record);
  std::ranges::reverse(run.buffer);
  return {};
}

}  // namespace larkspur::storage
