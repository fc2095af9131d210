#include "undo_log.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <ranges>
#include <vector>

namespace testbed {
namespace {

enum class RecordType : std::uint8_t { kWrite, kWriteOverZeros, kSync };

struct Header {
  std::uint64_t type = 0;
  std::uint64_t time_ns = 0;
  std::uint64_t file_size = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  [[nodiscard]] bool has_type(RecordType expected) const {
    return type == static_cast<std::uint64_t>(expected);
  }
};

using HeaderBytes = std::array<char, sizeof(Header)>;

struct Record {
  Header header;
  std::string previous_bytes;
};

void append_record(const std::filesystem::path& path, RecordType type, Header header,
                   std::string_view payload) {
  header.type = static_cast<std::uint64_t>(type);
  const auto bytes = std::bit_cast<HeaderBytes>(header);
  std::ofstream log;
  log.exceptions(std::ios::failbit | std::ios::badbit);
  log.open(path, std::ios::binary | std::ios::app);
  log << std::string_view(bytes.data(), bytes.size()) << payload << std::flush;
}

// A truncated last record is skipped: the process was killed before the write that it describes.
std::vector<Record> read_unsynced_records(const std::filesystem::path& path) {
  std::vector<Record> records;
  std::ifstream log(path, std::ios::binary);
  for (HeaderBytes bytes{}; log.read(bytes.data(), bytes.size());) {
    const auto header = std::bit_cast<Header>(bytes);
    if (header.has_type(RecordType::kSync)) {
      std::erase_if(records,
                    [&](const Record& record) { return record.header.time_ns < header.time_ns; });
      continue;
    }
    std::string previous_bytes(header.length, '\0');
    if (header.has_type(RecordType::kWriteOverZeros) ||
        log.read(previous_bytes.data(), std::ssize(previous_bytes))) {
      records.push_back({.header = header, .previous_bytes = std::move(previous_bytes)});
    }
  }
  return records;
}

}  // namespace

UndoLog::UndoLog(const std::filesystem::path& log_directory, const struct statx& file)
    : path_(log_directory /
            (std::to_string(file.stx_ino) + "-" + std::to_string(file.stx_btime.tv_sec) + "-" +
             std::to_string(file.stx_btime.tv_nsec))) {}

void UndoLog::record_write(std::uint64_t time_ns, std::uint64_t file_size, std::uint64_t offset,
                           std::string_view previous_bytes) const {
  const Header header{.time_ns = time_ns,
                      .file_size = file_size,
                      .offset = offset,
                      .length = previous_bytes.size()};
  // Writes into preallocated space would otherwise double the disk traffic.
  if (std::ranges::all_of(previous_bytes, [](char byte) { return byte == 0; })) {
    append_record(path_, RecordType::kWriteOverZeros, header, {});
  } else {
    append_record(path_, RecordType::kWrite, header, previous_bytes);
  }
}

void UndoLog::record_sync(std::uint64_t start_time_ns) const {
  append_record(path_, RecordType::kSync, {.time_ns = start_time_ns}, {});
}

void UndoLog::clear() const { std::filesystem::remove(path_); }

std::size_t UndoLog::revert_writes(const std::filesystem::path& file) const {
  const std::vector<Record> records = read_unsynced_records(path_);
  for (const Record& record : std::views::reverse(records)) {
    std::fstream stream;
    stream.exceptions(std::ios::failbit | std::ios::badbit);
    stream.open(file, std::ios::binary | std::ios::in | std::ios::out);
    stream.seekp(static_cast<std::streamoff>(record.header.offset));
    stream << record.previous_bytes << std::flush;
    std::filesystem::resize_file(file, record.header.file_size);
  }
  clear();
  return records.size();
}

}  // namespace testbed
