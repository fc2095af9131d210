#include "node/storage/damage_analyzer.hpp"

namespace larkspur::storage {
namespace {

// Bounds the reads of a scan, and the queries of `leave`, if a whole disk returns wrong bytes.
constexpr size_t kMaxGuessCount = 64;

}  // namespace

DamageAnalyzer::DamageAnalyzer(const SegmentDirectory& segments, const DamageLog& log, SegmentId id,
                               Range range)
    : segments_(segments),
      log_(log),
      id_(id),
      range_(range),
      max_zero_size_(2 * segments.get_hole_margin(id).value_or(0)),
      record_end_(range.start_offset) {}

void DamageAnalyzer::add_record(const RecordLocation& location) {
  record_end_ = location.get_end_offset();
  zero_size_ = 0;
}

void DamageAnalyzer::add_rejected_block(uint64_t offset, const Result<std::string_view>& block) {
  if (const auto location = log_.find_record(id_, offset)) return add_record(*location);
  if (block && has_record_magic(*block)) return guess_record(offset, *block);
  if (offset < record_end_ || has_unidentified_block_) return;
  const bool is_zero = block && is_zero_filled(*block);
  const bool may_be_header =
      block ? offset == record_end_ && !is_zero : offset >= range_.indexed_size;
  if (!may_be_header && !is_unaccounted(offset)) return;
  if (is_zero) zero_size_ += kBlockSize;
  if (!is_zero || zero_size_ > max_zero_size_) guess_record(offset, block.value_or(""));
}

bool DamageAnalyzer::is_unaccounted(uint64_t offset) const {
  if ((range_.indexed_size == 0 && !range_.is_new_segment) || !log_.is_complete()) return true;
  return offset >= range_.indexed_size && !may_be_torn(offset, range_.file_size);
}

void DamageAnalyzer::guess_record(uint64_t offset, std::string_view block) {
  std::optional<RecordLocation> location;
  if (!has_unidentified_block_ && guessed_addresses_.size() < kMaxGuessCount)
    location = segments_.guess_record(id_, offset, block);
  has_unidentified_block_ = !location;
  if (!location) return;
  guessed_addresses_.push_back(location->address);
  add_record(*location);
}

}  // namespace larkspur::storage
