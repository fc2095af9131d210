#include "node/storage/table_directory.hpp"

#include <algorithm>

namespace larkspur::storage {
namespace {

std::string get_table_name(SegmentId id) {
  return fmt::format("{:016x}{}", std::to_underlying(id), kTableExtension);
}

Result<> append_bytes(const File& file, std::string_view bytes) {
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  return file.write_at(status.size, bytes);
}

}  // namespace

bool TableDirectory::has_table(SegmentId id) const {
  return !is_absent(directory_.get_path() / get_table_name(id));
}

Result<SegmentTable> TableDirectory::read_table(SegmentId id) const {
  ASSIGN_OR_RETURN(const File file, directory_.open_file(get_table_name(id), FileAccess::kRead));
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  // One call, and so one request to the disk.
  std::string bytes(std::min<uint64_t>(status.size, kMaxTableSize + 1), '\0');
  ASSIGN_OR_RETURN(const size_t size, file.read_at(0, bytes));
  Result<SegmentTable> table = decode_table(id, {bytes.data(), size});
  if (!table && table.error().code == ErrorCode::kCorruptData) remove_table(id);
  return table;
}

Result<> TableDirectory::write_table(SegmentId id, uint64_t segment_size,
                                     std::vector<RecordLocation> records) const {
  RETURN_IF_ERROR(directory_.check_attached());
  return write_file(directory_.get_path() / get_table_name(id),
                    encode_table(id, segment_size, std::move(records)), Overwrite::kYes);
}

void TableDirectory::mark_removed(const RecordLocation& location) const {
  const auto file = directory_.open_file(get_table_name(location.segment_id), FileAccess::kUpdate);
  if (!file && file.error().code == ErrorCode::kNotFound) return;
  if (!file || !append_bytes(*file, encode_tombstone(location.offset)))
    remove_table(location.segment_id);
}

void TableDirectory::remove_table(SegmentId id) const {
  std::ignore = directory_.remove_file(get_table_name(id));
}

}  // namespace larkspur::storage
