#include "client/archive/read_log.hpp"

#include <xxhash.h>

#include <algorithm>

#include "common/core/async.hpp"
#include "common/core/semaphore.hpp"

namespace larkspur {
namespace {

// As many as in the first reading, which keeps a card or hard disk nearly sequential.
constexpr size_t kConcurrentCheckCount = 3;
constexpr size_t kMaxSampleCount = 64;

Result<> check_range(const SourceEntry& file, const ReadLog::Record& record) {
  PayloadBuffer buffer(record.size);
  RETURN_IF_ERROR(read_source_range(file, record.offset, buffer.get_span()));
  const auto current = ReadLog::make_record(record.entry_index, record.offset, buffer.get_span());
  return current.checksum == record.checksum ? Result<>() : make_changed_error(file);
}

// Stores the first error in `outcome`.
Task<> run_check(EventLoop& loop, SourceEntry file, ReadLog::Record record,
                 Semaphore::Permit /*slot*/, Result<>& outcome) {
  auto check = [file = std::move(file), record] { return check_range(file, record); };
  Result<> result = co_await run_offloaded(loop, WorkKind::kBlockingIo, std::move(check));
  if (outcome) outcome = std::move(result);
}

}  // namespace

ReadLog::Record ReadLog::make_record(size_t entry_index, uint64_t offset,
                                     std::span<const char> bytes) {
  return {static_cast<uint32_t>(entry_index), static_cast<uint32_t>(bytes.size()), offset,
          XXH3_64bits(bytes.data(), bytes.size())};
}

Task<Result<>> ReadLog::check_unchanged(EventLoop& loop, const SourceSnapshot& snapshot) {
  std::ranges::sort(records_, {}, [](const Record& record) {
    return std::pair(record.entry_index, record.offset);
  });
  const size_t sample_distance = records_.size() / kMaxSampleCount + 1;
  size_t record_count = 0;
  Result<> outcome;
  Semaphore slots(loop, kConcurrentCheckCount);
  TaskScope checks(loop);
  SourceWalker walker(loop, snapshot, WalkMode::kTrackWrites);
  for (uint32_t index = 0;; ++index) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (!entry) break;
    CO_RETURN_IF_ERROR(snapshot.check_entry(index, *entry));
    const SourceFindings& findings = snapshot.get_findings();
    const bool is_reliable = entry->has_reliable_times && findings.has_reliable_times;
    if (is_reliable && (findings.has_change_times || snapshot.is_recorded())) continue;
    for (const Record& record :
         std::ranges::equal_range(records_, index, {}, &Record::entry_index)) {
      if (is_reliable && record_count++ % sample_distance != 0) continue;
      Semaphore::Permit slot = co_await slots.acquire();
      CO_RETURN_IF_ERROR(outcome);
      checks.spawn(run_check(loop, *entry, record, std::move(slot), outcome));
    }
  }
  co_await checks.wait_for_all();
  CO_RETURN_IF_ERROR(outcome);
  // That walk may itself have made the system update a file's times.
  co_return co_await snapshot.check_unchanged(loop);
}

}  // namespace larkspur
