#include "client/s3/spool_directory.hpp"

#include <set>

#include "client/s3/request.hpp"
#include "common/core/file.hpp"
#include "common/core/hash.hpp"

namespace larkspur::s3 {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMaxRecordSize = kMiB;
constexpr const char* kUploadFileName = "upload";

Result<> write_record(const std::filesystem::path& path,
                      const google::protobuf::MessageLite& message) {
  const std::string bytes = message.SerializeAsString();
  return write_file(path, compute_sha256({bytes}).to_bytes() + bytes, Overwrite::kYes);
}

Result<> read_record(const std::filesystem::path& path, google::protobuf::MessageLite& message) {
  ASSIGN_OR_RETURN(const std::string content, read_file(path, kMaxRecordSize));
  const std::string bytes = content.substr(std::min(Digest::kSize, content.size()));
  if (content.starts_with(compute_sha256({bytes}).get_view()) && message.ParseFromString(bytes))
    return {};
  return make_error(ErrorCode::kCorruptData, "'{}' is damaged", path.string());
}

Result<> remove_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  return error ? make_file_error(error, "remove", path) : Result<>();
}

}  // namespace

Result<> SpoolDirectory::create_upload(wire::SpooledUpload upload) const {
  upload.set_format_version(kFormatVersion);
  RETURN_IF_ERROR(ensure_directory(path));
  return write_record(path / kUploadFileName, upload);
}

Result<SpoolDirectory::Content> SpoolDirectory::load_content() const {
  Content content;
  RETURN_IF_ERROR(read_record(path / kUploadFileName, content.upload));
  if (content.upload.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "'{}' has version {}, but this program reads version {}", path.string(),
                      content.upload.format_version(), kFormatVersion);
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(path));
  std::set<std::string> kept_names{kUploadFileName};
  for (const std::string& name : names) {
    const auto number = parse_number(name);
    if (!number) continue;
    wire::SpooledPart part;
    const Result<> result = read_record(path / name, part);
    if (!result && result.error().code == ErrorCode::kCorruptData) continue;
    RETURN_IF_ERROR(result);
    kept_names.insert({name, part.file_name()});
    content.parts[*number] = std::move(part);
  }
  for (const std::string& name : names) {
    if (!kept_names.contains(name)) RETURN_IF_ERROR(remove_tree(path / name));
  }
  return content;
}

Result<> SpoolDirectory::write_part(uint32_t number, const wire::SpooledPart& part,
                                    const std::string& obsolete_name) const {
  RETURN_IF_ERROR(write_record(path / std::to_string(number), part));
  return obsolete_name.empty() ? Result<>() : remove_tree(path / obsolete_name);
}

Result<> SpoolDirectory::remove_upload() const {
  RETURN_IF_ERROR(remove_tree(path / kUploadFileName));
  RETURN_IF_ERROR(remove_tree(path));
  return sync_directory(path.parent_path());
}

Result<std::vector<std::string>> list_file_names(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error))
    names.push_back(entry->path().filename().string());
  if (error) return make_file_error(error, "list", directory);
  return names;
}

}  // namespace larkspur::s3
