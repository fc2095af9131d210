#include "archive/output_tree.hpp"

#include <algorithm>
#include <ranges>

#include "archive/output_name.hpp"
#include "core/unicode.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// Shorter runs of zeros, such as the padding of video frames, would fragment the file.
constexpr size_t kMinHoleSize = 64 * kKiB;

bool is_all_zeros(std::string_view bytes) {
  return bytes.empty() || (bytes.front() == '\0' && bytes.starts_with(bytes.substr(1)));
}

Result<> write_sparsely(const File& file, uint64_t offset, std::string_view bytes) {
  size_t data_start = 0;
  for (size_t start = 0; start + kMinHoleSize <= bytes.size(); start += kMinHoleSize) {
    if (!is_all_zeros(bytes.substr(start, kMinHoleSize))) continue;
    if (data_start == 0) platform::allow_holes(file.get_handle());
    RETURN_IF_ERROR(
        file.write_at(offset + data_start, bytes.substr(data_start, start - data_start)));
    data_start = start + kMinHoleSize;
  }
  return file.write_at(offset + data_start, bytes.substr(data_start));
}

// The caller has found no entry of exactly this name.
Result<> check_creation(const platform::SystemResult<>& result, const fs::path& path) {
  if (result || result.error() != std::errc::file_exists) {
    return describe_failure(result, "create", path);
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "'{}' already exists, and is never overwritten; this drive may ignore letter "
                    "case or Unicode normalization, and `larkspur get LINK/PATH NEW_PATH` fetches "
                    "the entry under another name",
                    path.string());
}

}  // namespace

Result<std::shared_ptr<OutputTree>> OutputTree::open(StagingArea staging) {
  auto tree = std::make_shared<OutputTree>(std::move(staging));
  if (tree->staging_.is_tree()) RETURN_IF_ERROR(tree->journal_.load_records(tree->staging_.lock));
  return tree;
}

OutputTree::OutputTree(StagingArea staging)
    : staging_(std::move(staging)),
      traits_(platform::get_file_system_traits(staging_.base.get_handle())),
      decomposes_names_(platform::decomposes_names(staging_.base.get_handle())) {
  // One file is not worth waiting for the writes of other programs.
  if (!staging_.is_tree()) traits_.can_sync_at_once = false;
}

std::string OutputTree::get_stored_name(std::string_view manifest_name) const {
  std::string name = get_output_name(manifest_name, traits_.name_rules);
  return decomposes_names_ ? normalize_unicode(name) : name;
}

Result<OutputTree::Location> OutputTree::locate_path(const std::string& path) const {
  const auto descend = [](const File& parent, const std::string& name) -> Result<File> {
    fs::path child_path = name == "." ? parent.get_path() : parent.get_path() / name;
    ASSIGN_OR_RETURN(
        auto handle,
        describe_failure(platform::open_for_lookup(parent.get_handle(), name), "open", child_path));
    return File(std::move(handle), std::move(child_path));
  };
  ASSIGN_OR_RETURN(File base, descend(staging_.base, "."));
  Location location{std::move(base), staging_.is_tree() ? "." : staging_.root_name};
  for (const auto component : std::views::split(path, '/')) {
    if (location.name != ".") {
      ASSIGN_OR_RETURN(location.directory, descend(location.directory, location.name));
    }
    location.name = get_stored_name({component.begin(), component.end()});
  }
  return location;
}

Result<File> OutputTree::open_published(const std::string& path, FileAccess access) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return open_child(location.directory, location.name, access);
}

Result<File> OutputTree::open_partial(const std::string& path) const {
  return open_writable(staging_.base, staging_.get_partial_name(path), is_resumed());
}

Result<> OutputTree::check_published_size(const std::string& path, uint64_t size) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  const fs::path full_path = location.get_path();
  ASSIGN_OR_RETURN(const auto status,
                   describe_failure(platform::get_status(full_path, platform::FollowLink::kNo),
                                    "examine", full_path));
  if (status.type == platform::FileType::kRegular && status.size == size) return {};
  return make_conflict_error(path);
}

std::unexpected<Error> OutputTree::make_conflict_error(const std::string& path) const {
  return make_error(ErrorCode::kAlreadyExists,
                    "'{}' already exists with other content, and is never overwritten; move it "
                    "away and repeat the command",
                    (staging_.base.get_path() / (staging_.root_name + path)).string());
}

Result<OutputTree::ExistingBytes> OutputTree::read_existing(const std::string& path,
                                                            Version version, uint64_t offset,
                                                            const Slice& slice) const {
  ASSIGN_OR_RETURN(const File file, version == Version::kPartial
                                        ? open_partial(path)
                                        : open_published(path, FileAccess::kReadRegular));
  // After a failed write-back the page cache holds bytes that no later sync writes to the disk.
  std::ignore = platform::evict_cached_pages(file.get_handle(), offset, slice.length);
  PayloadBuffer buffer(slice.length);
  ASSIGN_OR_RETURN(const size_t count, file.read_at(offset, buffer.get_span()));
  const Payload bytes = std::move(buffer).to_payload().get_slice(0, count);
  return ExistingBytes{bytes, journal_.contains(slice, bytes.get_bytes()),
                       !is_all_zeros(bytes.get_bytes())};
}

Result<> OutputTree::write_piece(const File& file, const Piece& piece) {
  const std::string_view bytes = piece.bytes.get_bytes();
  if (staging_.is_tree()) journal_.add_piece(piece.slice, bytes);
  return piece.replaces_data ? file.write_at(piece.offset, bytes)
                             : write_sparsely(file, piece.offset, bytes);
}

Result<> OutputTree::write_partial(const std::string& path, const Piece& piece) {
  ASSIGN_OR_RETURN(File file, open_partial(path));
  RETURN_IF_ERROR(write_piece(file, piece));
  // Starting the writeback now overlaps it with the download. The final sync reports any failure.
  if (piece.slice.length == kPieceSize) {
    platform::start_writeback(file.get_handle(), piece.offset, kPieceSize);
  }
  return file.close();
}

Result<> OutputTree::finish_partial(const std::string& path, const Metadata& metadata,
                                    uint64_t size, const Piece& last_piece) {
  ASSIGN_OR_RETURN(File file, open_partial(path));
  RETURN_IF_ERROR(write_piece(file, last_piece));
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  if (status.size != size) RETURN_IF_ERROR(file.set_size(size));
  RETURN_IF_ERROR(metadata_writer_.set_file_metadata(file, metadata));
  RETURN_IF_ERROR(sync_entry(file));
  return file.close();
}

Result<> OutputTree::sync_entry(const File& file) const {
  return traits_.can_sync_at_once ? Result<>() : file.sync();
}

Result<> OutputTree::publish_partial(const std::string& path) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return check_creation(
      platform::rename_child(staging_.base.get_handle(), staging_.get_partial_name(path),
                             location.directory.get_handle(), location.name, Overwrite::kNo),
      location.get_path());
}

Result<> OutputTree::create_directory(const std::string& path, const Metadata& metadata) const {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return check_creation(platform::create_child_directory(location.directory.get_handle(),
                                                         location.name, metadata.mode | 0700),
                        location.get_path());
}

Result<OutputTree::NameSet> OutputTree::list_names(const std::string& path) const {
  ASSIGN_OR_RETURN(const File directory, open_published(path, FileAccess::kDirectory));
  ASSIGN_OR_RETURN(const auto names, describe_failure(platform::list_names(directory.get_handle()),
                                                      "list", directory.get_path()));
  NameSet stored_names;
  for (const std::string& name : names) {
    stored_names.insert(decomposes_names_ ? normalize_unicode(name) : name);
  }
  return stored_names;
}

Result<> OutputTree::create_symbolic_link(const std::string& path, const Metadata& metadata,
                                          bool is_listed) {
  ASSIGN_OR_RETURN(const Location location, locate_path(path));
  return metadata_writer_.create_symbolic_link(location.directory, location.name, metadata,
                                               is_listed);
}

Result<> OutputTree::finish_directory(const std::string& path, const Metadata& metadata) {
  ASSIGN_OR_RETURN(const File directory, open_published(path, FileAccess::kDirectory));
  RETURN_IF_ERROR(metadata_writer_.set_directory_metadata(directory, metadata));
  return sync_entry(directory);
}

Result<> OutputTree::sync_all() {
  RETURN_IF_ERROR(journal_.write_records(staging_.lock));
  const File& base = staging_.base;
  if (!traits_.can_sync_at_once) return base.sync();
  return describe_failure(platform::sync_file_system(base.get_handle()), "sync", base.get_path());
}

Result<> OutputTree::remove_staging() {
  // NFS, FUSE and Windows keep a removed file in its directory while it is open.
  std::ignore = staging_.lock.close();
  const fs::path path = staging_.base.get_path() / staging_.name;
  return describe_failure(platform::remove_tree(path), "remove", path);
}

}  // namespace larkspur
