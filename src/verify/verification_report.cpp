#include "verify/verification_report.hpp"

#include "core/file.hpp"
#include "core/units.hpp"
#include "core/utf8.hpp"
#include "verify/verdict_log.hpp"

namespace larkspur {
namespace {

// Without the byte-order mark, Excel does not read the file as UTF-8.
constexpr std::string_view kHeader =
    "\xEF\xBB\xBF"
    "checked_at,upload,path,bytes,result,min_copy_count,chunk_count,checked_chunk_count,"
    "file_hash,chunk_list_hash\r\n";

std::string format_text_field(std::string_view bytes) {
  // A spreadsheet runs a cell that starts with one of these characters as a formula.
  std::string field = bytes.find_first_of("=+-@ ") == 0 ? "\"'" : "\"";
  for (const char character : escape_text(bytes)) field.append(character == '"' ? 2 : 1, character);
  return field + '"';
}

std::string format_count_fields(uint64_t size, const ChunkCounts& counts) {
  return fmt::format("{},{},{},{},{}", size, counts.get_result(),
                     counts.min_copy_count ? std::to_string(*counts.min_copy_count) : "",
                     counts.chunk_count, counts.checked_count);
}

}  // namespace

Result<> VerificationReport::check_path() const {
  if (!path_) return {};
  if (is_absent(*path_)) {
    std::error_code ignored;
    if (std::filesystem::is_directory(get_parent_directory(*path_), ignored)) return {};
    return make_error(ErrorCode::kNotFound, "the directory of --report '{}' does not exist",
                      path_->string());
  }
  ASSIGN_OR_RETURN(const File file, File::open(*path_, FileAccess::kRead));
  std::string start(kHeader.size(), '\0');
  ASSIGN_OR_RETURN(const size_t size, file.read_at(0, start));
  if (start == kHeader || (size == 0 && std::filesystem::is_regular_file(*path_))) return {};
  return make_error(ErrorCode::kAlreadyExists, "--report '{}' exists and is not an earlier report",
                    path_->string());
}

Task<Result<>> VerificationReport::add_upload(std::string name, const TreeProbe& probe) {
  if (!path_) co_return {};
  uint64_t size = 0;
  std::vector<Digest> fingerprints;
  for (const ProbedFile& file : probe.files) {
    size += file.size;
    fingerprints.push_back(file.fingerprint);
  }
  FileHashes hashes;
  if (job_.get_session().has_secret()) {
    CO_ASSIGN_OR_RETURN(hashes,
                        co_await read_file_hashes(job_.get_state(), std::move(fingerprints)));
  }
  const std::string prefix = format_utc_time(to_unix_seconds(job_.get_loop().get_unix_time())) +
                             "," + format_text_field(name);
  std::string& rows = rows_[name];
  rows += fmt::format("{},,{},,\r\n", prefix, format_count_fields(size, probe.chunks));
  for (const ProbedFile& file : probe.files) {
    // The name of the algorithm also keeps a spreadsheet from reading a hash as a number.
    const std::string& hash = hashes[file.fingerprint];
    rows +=
        fmt::format("{},{},{},{},sha256:{}\r\n", prefix, format_text_field(file.get_shown_path()),
                    format_count_fields(file.size, file.chunks),
                    hash.empty() ? "" : "xxh64:" + hash, file.fingerprint.to_hex());
  }
  co_return {};
}

Result<> VerificationReport::write_file() const {
  if (!path_) return {};
  std::string text(kHeader);
  for (const auto& [name, rows] : rows_) text += rows;
  return larkspur::write_file(*path_, text, Overwrite::kYes);
}

}  // namespace larkspur
