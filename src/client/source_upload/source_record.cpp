#include "client/source_upload/source_record.hpp"

#include "common/core/hash.hpp"
#include "common/sqlite/writer_lock.hpp"
#include "wire/source_record.pb.h"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormatVersion = 1;
// About ten million files.
constexpr size_t kMaxRecordSize = kGiB;
// A queue that was killed as a job ended repeats that job.
constexpr auto kFinishedRecordLifetime = 30 * 24h;
constexpr Duration kLockTimeout = 60s;
constexpr size_t kMaxDamageSize = kMiB;
constexpr std::string_view kUnfinishedSuffix = ".unfinished";
constexpr std::string_view kFinishedSuffix = ".finished";

std::unexpected<Error> make_malformed_error() {
  return make_error(ErrorCode::kCorruptData, "the record of a copied source is malformed");
}

void encode_findings(const SourceFindings& findings, wire::SourceRecord& message) {
  for (const auto* omissions : {&findings.omissions, &findings.system_metadata}) {
    for (const Omission& omission : *omissions) {
      wire::SourceRecord::Omission& item = *message.add_omissions();
      item.set_path(omission.path);
      item.set_reason(std::to_underlying(omission.reason));
      item.set_link_target(omission.link_target);
      item.set_file_count(omission.file_count);
      item.set_size(omission.size);
      item.set_is_lower_bound(omission.is_lower_bound);
    }
  }
  for (const std::string& path : findings.empty_directories) message.add_empty_directories(path);
  for (const std::string& path : findings.dangling_links) message.add_dangling_links(path);
  if (findings.cached_path) message.set_cached_path(*findings.cached_path);
}

Result<SourceFindings> decode_findings(const wire::SourceRecord& message) {
  SourceFindings findings;
  for (const wire::SourceRecord::Omission& item : message.omissions()) {
    if (item.reason() > std::to_underlying(OmissionReason::kSystemMetadata))
      return make_malformed_error();
    const auto reason = static_cast<OmissionReason>(item.reason());
    (reason == OmissionReason::kSystemMetadata ? findings.system_metadata : findings.omissions)
        .push_back({item.path(), reason, item.link_target(), item.file_count(), item.size(),
                    item.is_lower_bound()});
  }
  findings.empty_directories = {message.empty_directories().begin(),
                                message.empty_directories().end()};
  findings.dangling_links = {message.dangling_links().begin(), message.dangling_links().end()};
  if (message.has_cached_path()) findings.cached_path = message.cached_path();
  return findings;
}

Result<> decode_entries(const wire::SourceRecord& message, SourceRecord& record) {
  std::vector<std::string> prefixes;  // Of the entries of each open directory.
  for (const wire::SourceRecord::Entry& item : message.entries()) {
    if (item.depth() > prefixes.size() || (item.depth() == 0) != record.entries.empty() ||
        item.type() > std::to_underlying(EntryType::kSymbolicLink) ||
        std::cmp_not_equal(item.checksums_size(),
                           item.size() / kPieceSize + (item.size() % kPieceSize > 0 ? 1 : 0)) ||
        (item.has_content() && item.content().size() != item.size())) {
      return make_malformed_error();
    }
    prefixes.resize(item.depth());
    SourceEntry entry{.relative_path = prefixes.empty() ? "" : prefixes.back() + item.name(),
                      .depth = item.depth(),
                      .metadata = {item.name(), static_cast<EntryType>(item.type()), item.mode(),
                                   FileTime{item.time_s(), item.time_ns()}, item.link_target()},
                      .size = item.size(),
                      .fingerprint = item.fingerprint()};
    if (!check_metadata(entry.metadata) || entry.depth > kMaxSourceDepth)
      return make_malformed_error();
    entry.path = get_copy_path(record.root, entry).string();
    if (entry.metadata.type == EntryType::kDirectory)
      prefixes.push_back(prefixes.empty() ? "" : entry.relative_path + "/");
    if (item.has_content()) record.chain_files[record.entries.size()] = item.content();
    record.checksums.emplace_back(item.checksums().begin(), item.checksums().end());
    record.entries.push_back(std::move(entry));
  }
  if (record.entries.empty()) return make_malformed_error();
  return {};
}

// The file is the SHA-256 of the record, followed by the record.
Result<SourceRecord> read_record(const fs::path& path) {
  constexpr size_t kDigestSize = sizeof(Digest);
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path, kDigestSize + kMaxRecordSize));
  const auto body = std::string_view(bytes).substr(std::min(kDigestSize, bytes.size()));
  if (bytes.starts_with(compute_sha256({body}).get_view())) return decode_source_record(body);
  return make_error(ErrorCode::kCorruptData,
                    "'{}' fails its checksum; delete it, and repeat the command with the card",
                    path.string());
}

}  // namespace

fs::path get_copy_path(const fs::path& root, const SourceEntry& entry) {
  return entry.depth == 0 ? root : (root / entry.relative_path).make_preferred();
}

bool contains_record(const SourceRecord& record, const SourceRecord& earlier) {
  std::map<std::string_view, size_t> indexes;
  for (size_t index = 0; index < record.entries.size(); ++index)
    indexes[record.entries[index].relative_path] = index;
  for (size_t index = 0; index < earlier.entries.size(); ++index) {
    if (earlier.entries[index].size == 0) continue;
    const auto item = indexes.find(earlier.entries[index].relative_path);
    if (item == indexes.end() || record.checksums[item->second] != earlier.checksums[index])
      return false;
  }
  return true;
}

std::string encode_source_record(const SourceRecord& record) {
  wire::SourceRecord message;
  message.set_format_version(kFormatVersion);
  message.set_root(record.root.string());
  message.set_volume_id(record.identity.volume_id);
  message.set_fingerprint(record.identity.fingerprint);
  message.set_read_unix_time_s(record.read_unix_time_s);
  for (size_t index = 0; index < record.entries.size(); ++index) {
    const SourceEntry& entry = record.entries[index];
    const FileTime time = entry.metadata.modification_time.value_or(FileTime());
    wire::SourceRecord::Entry& item = *message.add_entries();
    item.set_name(entry.metadata.name);
    item.set_depth(entry.depth);
    item.set_type(std::to_underlying(entry.metadata.type));
    item.set_mode(entry.metadata.mode);
    item.set_time_s(time.seconds);
    item.set_time_ns(time.nanoseconds);
    item.set_link_target(entry.metadata.link_target);
    item.set_size(entry.size);
    item.set_fingerprint(entry.fingerprint);
    item.mutable_checksums()->Add(record.checksums[index].begin(), record.checksums[index].end());
    if (record.chain_files.contains(index)) item.set_content(record.chain_files.at(index));
  }
  message.mutable_excluded()->Assign(record.excluded.begin(), record.excluded.end());
  message.set_has_selection(record.has_selection);
  encode_findings(record.findings, message);
  if (record.mhl_counts) {
    message.set_mhl_verified_count(record.mhl_counts->verified_count);
    message.set_mhl_size_only_count(record.mhl_counts->size_only_count);
  }
  if (!record.mhl_result) {
    message.set_mhl_error_code(std::to_underlying(record.mhl_result.error().code));
    message.set_mhl_error_message(record.mhl_result.error().message);
  }
  for (const fs::path& path : record.copy_paths) message.add_copy_paths(path.string());
  return message.SerializeAsString();
}

Result<SourceRecord> decode_source_record(std::string_view bytes) {
  wire::SourceRecord message;
  if (bytes.size() > kMaxRecordSize ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_malformed_error();
  }
  if (message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the record of a copied source has version {}, but this program reads "
                      "version {}",
                      message.format_version(), kFormatVersion);
  }
  SourceRecord record{
      message.root(), {message.volume_id(), message.fingerprint()}, message.read_unix_time_s()};
  RETURN_IF_ERROR(decode_entries(message, record));
  record.excluded = {message.excluded().begin(), message.excluded().end()};
  record.has_selection = message.has_selection();
  ASSIGN_OR_RETURN(record.findings, decode_findings(message));
  if (message.has_mhl_verified_count())
    record.mhl_counts = {message.mhl_verified_count(), message.mhl_size_only_count()};
  if (message.has_mhl_error_code()) {
    record.mhl_result = std::unexpected(
        Error{decode_error_code(message.mhl_error_code()), message.mhl_error_message()});
  }
  record.copy_paths = {message.copy_paths().begin(), message.copy_paths().end()};
  return record;
}

SourceRecordStore::SourceRecordStore(const Home& home, const fs::path& root,
                                     const std::vector<std::string>& owner)
    : directory_(home.get_directory() / "copies"),
      root_(root),
      root_prefix_(fmt::format("{:.16}-", compute_sha256({root.string()}).to_hex())) {
  std::string key;
  for (const std::string& word : owner) key.append(word).append(1, '\0');
  prefix_ = fmt::format("{}{:.16}-", root_prefix_, compute_sha256({key}).to_hex());
}

fs::path SourceRecordStore::get_marker_path(const SourceRecord& record) const {
  uint64_t hash = 0;
  for (const SourceEntry& entry : record.entries) hash += entry.fingerprint;
  return directory_ /
         fmt::format("{}{:.16}-{:016x}.changed", root_prefix_, record.identity.fingerprint, hash);
}

Result<> SourceRecordStore::mark_changed(const SourceRecord& record) const {
  return write_file(get_marker_path(record), "", Overwrite::kYes);
}

bool SourceRecordStore::is_marked_changed(const SourceRecord& record) const {
  return !is_absent(get_marker_path(record));
}

fs::path SourceRecordStore::get_damage_path(const SourceIdentity& identity,
                                            const fs::path& copy_path) const {
  return directory_ / fmt::format("{}{:.16}-{:.16}.damaged", root_prefix_, identity.fingerprint,
                                  compute_sha256({copy_path.string()}).to_hex());
}

Result<> SourceRecordStore::set_copy_damage(const SourceIdentity& identity,
                                            const fs::path& copy_path,
                                            const std::optional<Error>& damage) const {
  const fs::path path = get_damage_path(identity, copy_path);
  if (!damage) return describe_failure(platform::remove_tree(path), "delete", path);
  RETURN_IF_ERROR(ensure_directory(directory_));
  return write_file(path, fmt::format("{} {}", get_error_name(damage->code), damage->message),
                    Overwrite::kYes);
}

std::optional<Error> SourceRecordStore::read_copy_damage(const SourceIdentity& identity,
                                                         const fs::path& copy_path) const {
  const fs::path path = get_damage_path(identity, copy_path);
  if (is_absent(path)) return std::nullopt;
  const std::string text = read_file(path, kMaxDamageSize).value_or("");
  const bool is_io_error = text.starts_with(get_error_name(ErrorCode::kIoError));
  return Error{is_io_error ? ErrorCode::kIoError : ErrorCode::kHashMismatch,
               "an earlier run has found: " + text.substr(text.find(' ') + 1)};
}

// A record that cannot be read gives no verdict either.
std::vector<SourceRecord> SourceRecordStore::list_all_unfinished_records() const {
  std::vector<SourceRecord> records;
  for (const std::string& name : list_names()) {
    if (!name.ends_with(kUnfinishedSuffix)) continue;
    auto record = read_record(directory_ / name);
    if (!record) continue;
    const auto [own_rest, other_rest] = std::ranges::mismatch(root_, record->root);
    if (own_rest == root_.end() || other_rest == record->root.end())
      records.push_back(*std::move(record));
  }
  return records;
}

fs::path SourceRecordStore::get_path(const SourceIdentity& identity,
                                     std::string_view suffix) const {
  const Digest digest = compute_sha256({identity.fingerprint, identity.volume_id});
  return directory_ / fmt::format("{}{:.32}{}", prefix_, digest.to_hex(), suffix);
}

std::vector<std::string> SourceRecordStore::list_names() const {
  const auto directory = platform::open_file(directory_, FileAccess::kDirectory);
  if (!directory) return {};
  return platform::list_names(*directory).value_or(std::vector<std::string>());
}

Result<> SourceRecordStore::write_record(SourceRecord record) const {
  RETURN_IF_ERROR(ensure_directory(directory_));
  sqlite::WriterLock lock(directory_ / "records", kLockTimeout);
  RETURN_IF_ERROR(lock.acquire());
  const fs::path path = get_path(record.identity, kUnfinishedSuffix);
  if (const auto earlier = read_record(path); earlier && earlier->checksums == record.checksums) {
    for (const fs::path& copy_path : earlier->copy_paths) {
      if (std::ranges::count(record.copy_paths, copy_path) == 0)
        record.copy_paths.push_back(copy_path);
    }
  }
  const std::string body = encode_source_record(record);
  if (body.empty() || body.size() > kMaxRecordSize) {
    return make_error(ErrorCode::kResourceExhausted, "the record of '{}' exceeds {} bytes",
                      record.root.string(), kMaxRecordSize);
  }
  RETURN_IF_ERROR(write_file(path, compute_sha256({body}).to_bytes() + body, Overwrite::kYes));
  std::ignore = platform::remove_tree(get_marker_path(record));
  return {};
}

Result<> SourceRecordStore::finish_record(const SourceIdentity& identity) const {
  const auto now = fs::file_time_type::clock::now();
  std::error_code error;
  for (const std::string& name : list_names()) {
    const auto time = fs::last_write_time(directory_ / name, error);
    if (name.ends_with(kFinishedSuffix) && !error && now - time > kFinishedRecordLifetime)
      fs::remove(directory_ / name, error);
  }
  const fs::path path = get_path(identity, kUnfinishedSuffix);
  if (is_absent(path)) return {};
  fs::last_write_time(path, now, error);
  return rename_sibling(path.filename().string(), get_path(identity, kFinishedSuffix),
                        Overwrite::kYes);
}

Result<std::optional<SourceRecord>> SourceRecordStore::find_record(
    const SourceIdentity& identity) const {
  for (const std::string_view suffix : {kUnfinishedSuffix, kFinishedSuffix}) {
    if (const fs::path path = get_path(identity, suffix); !is_absent(path))
      return read_record(path);
  }
  return std::nullopt;
}

Result<std::vector<SourceRecord>> SourceRecordStore::list_unfinished_records() const {
  std::vector<SourceRecord> records;
  for (const std::string& name : list_names()) {
    if (!name.starts_with(prefix_) || !name.ends_with(kUnfinishedSuffix)) continue;
    ASSIGN_OR_RETURN(records.emplace_back(), read_record(directory_ / name));
  }
  std::ranges::sort(records, std::greater(), &SourceRecord::read_unix_time_s);
  return records;
}

}  // namespace larkspur
