#include "client/verify/verification_report.hpp"

#include "client/verify/file_hashes.hpp"
#include "common/core/csv.hpp"
#include "common/core/file.hpp"
#include "common/core/scope_exit.hpp"
#include "common/core/unicode.hpp"
#include "common/core/units.hpp"
#include "common/core/utf8.hpp"

namespace larkspur {
namespace {

constexpr size_t kRowBatchSize = 4096;
// Without the byte-order mark, Excel does not read the file as UTF-8.
constexpr std::string_view kHeader =
    "\xEF\xBB\xBF"
    "checked_at,upload,path,bytes,result,min_copy_count,chunk_count,checked_chunk_count,"
    "file_hash,chunk_list_hash\r\n";
// The programs for these would report the file as damaged.
constexpr auto kOtherExtensions = std::to_array<std::string_view>(
    {".doc", ".docx", ".htm", ".html", ".json", ".mhl", ".numbers", ".ods", ".odt", ".pages",
     ".pdf", ".rtf", ".tsv", ".xls", ".xlsx", ".xml", ".zip"});

std::string format_count_fields(uint64_t size, const ChunkCounts& counts) {
  return fmt::format("{},{},{},{},{}", size, counts.get_result(),
                     counts.min_copy_count ? std::to_string(*counts.min_copy_count) : "",
                     counts.chunk_count, counts.checked_count);
}

}  // namespace

Result<> VerificationReport::check_path() const {
  if (!path_) return {};
  if (std::ranges::count(kOtherExtensions, fold_case(path_->extension().string())) > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--report writes only CSV; name the file '{}', which a spreadsheet program "
                      "can print or convert",
                      std::filesystem::path(*path_).replace_extension(".csv").string());
  }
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

void VerificationReport::add_upload(std::string name, std::shared_ptr<const TreeProbe> probe) {
  if (path_)
    uploads_[std::move(name)] = {to_unix_seconds(job_.get_loop().get_unix_time()),
                                 std::move(probe)};
}

Task<Result<>> VerificationReport::write_rows(const File& output, uint64_t& offset,
                                              const std::string& name, const Upload& upload) const {
  const auto append_text = [&](const std::string& text) {
    return output.write_at(std::exchange(offset, offset + text.size()), text);
  };
  const ProbedFiles& files = upload.probe->files;
  uint64_t size = 0;
  for (const ProbedFile& file : files.list_files()) size += file.size;
  const std::string prefix = format_utc_time(upload.unix_time_s) + "," + format_csv_text(name);
  CO_RETURN_IF_ERROR(append_text(
      fmt::format("{},,{},,\r\n", prefix, format_count_fields(size, upload.probe->chunks))));
  for (size_t index = 0; index < files.get_count();) {
    std::vector<ProbedFile> batch;
    std::vector<Digest> fingerprints;
    while (index < files.get_count() && batch.size() < kRowBatchSize)
      fingerprints.push_back(batch.emplace_back(files.get_file(index++)).fingerprint);
    FileHashes hashes;
    if (job_.get_session().has_secret()) {
      CO_ASSIGN_OR_RETURN(hashes,
                          co_await read_file_hashes(job_.get_state(), std::move(fingerprints)));
    }
    std::string rows;
    for (const ProbedFile& file : batch) {
      // The name of the algorithm also keeps a spreadsheet from reading a hash as a number.
      const std::string& hash = hashes[file.fingerprint];
      rows += fmt::format("{},{},{},{},sha256:{}\r\n", prefix, format_csv_text(file.path),
                          format_count_fields(file.size, file.chunks),
                          hash.empty() ? "" : "xxh64:" + hash, file.fingerprint.to_hex());
    }
    CO_RETURN_IF_ERROR(append_text(rows));
  }
  co_return {};
}

Task<Result<>> VerificationReport::write_file() const {
  if (!path_) co_return {};
  const std::filesystem::path temporary_path =
      fmt::format("{}.{:08x}", path_->string(), static_cast<uint32_t>(job_.get_random()()));
  CO_ASSIGN_OR_RETURN(File output, File::open(temporary_path, FileAccess::kCreateNew));
  const ScopeExit remove_temporary([&] { std::ignore = platform::remove_tree(temporary_path); });
  CO_RETURN_IF_ERROR(output.write_at(0, kHeader));
  uint64_t offset = kHeader.size();
  for (const auto& [name, upload] : uploads_)
    CO_RETURN_IF_ERROR(co_await write_rows(output, offset, name, upload));
  CO_RETURN_IF_ERROR(output.sync());
  CO_RETURN_IF_ERROR(output.close());
  co_return rename_sibling(temporary_path.filename().string(), *path_, Overwrite::kYes);
}

}  // namespace larkspur
