#include "client/source_upload/copied_source.hpp"

#include "client/home/check_lease.hpp"
#include "client/source_upload/copy_target.hpp"
#include "client/verify/erase_verdict.hpp"

namespace larkspur {

namespace fs = std::filesystem;

namespace {

constexpr size_t kMaxSampledClipCount = 64;

// Returns whether any file of `record` has the same whole piece at `index` as the file at `path`.
bool has_recorded_piece(const SourceRecord& record, const fs::path& path, size_t index) {
  const Result<File> file = File::open(path, FileAccess::kReadRegular);
  std::string piece(kPieceSize, '\0');
  if (!file || file->read_at(index * kPieceSize, piece) != piece.size()) return false;
  // Any card can have padding or silence.
  if (piece.find_first_not_of(piece.front()) == std::string::npos) return false;
  const uint64_t checksum = mhl::compute_xxh3(piece);
  return std::ranges::any_of(record.checksums, [&](const std::vector<uint64_t>& checksums) {
    return index < checksums.size() && checksums[index] == checksum;
  });
}

// Returns whether an entry of the card that can be examined differs from `record`. Blocks.
bool has_changed_entry(const SourceRecord& record, std::shared_ptr<PathSelection> selection) {
  std::unordered_set<uint64_t> fingerprints;
  for (const SourceEntry& entry : record.entries) fingerprints.insert(entry.fingerprint);
  SourceTraversal traversal(record.root, PathPatterns(record.excluded), std::move(selection),
                            MetadataPolicy::kOmit, WalkMode::kListReadable, MountPointLog());
  for (auto batch = traversal.read_batch(); batch && !batch->empty();
       batch = traversal.read_batch()) {
    for (const SourceEntry& entry : *batch) {
      if (!fingerprints.contains(entry.fingerprint)) return true;
    }
  }
  return false;
}

}  // namespace

SourceSnapshot CopiedSource::make_snapshot(PathPatterns excluded) {
  const auto entries = std::make_shared<std::vector<SourceEntry>>(record_.entries);
  for (size_t index = 0; index < entries->size(); ++index) {
    SourceEntry& entry = (*entries)[index];
    entry.read_range = std::bind_front(&CopiedSource::read_range, shared_from_this(), index);
    entry.file_id = index;
    entry.fingerprint = entry.size;
    for (const uint64_t checksum : record_.checksums[index])
      entry.fingerprint = combine_hashes({entry.fingerprint, checksum});
  }
  SourceFindings findings = record_.findings;
  findings.has_reliable_times = findings.has_change_times = true;
  return SourceSnapshot::from_entries(record_.root, entries, std::move(excluded),
                                      std::move(findings));
}

Result<Payload> CopiedSource::read_piece(const fs::path& root, size_t entry_index,
                                         size_t piece_index) const {
  return read_file_piece(get_copy_path(root, record_.entries[entry_index]), entry_index,
                         piece_index);
}

Result<Payload> CopiedSource::read_file_piece(const fs::path& path, size_t entry_index,
                                              size_t piece_index) const {
  const SourceEntry& entry = record_.entries[entry_index];
  const uint64_t offset = piece_index * kPieceSize;
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kReadRegular));
  PayloadBuffer buffer(std::min(kPieceSize, entry.size - offset));
  ASSIGN_OR_RETURN(const size_t size, file.read_at(offset, buffer.get_span()));
  Payload piece = std::move(buffer).to_payload();
  if (size == piece.get_size() &&
      mhl::compute_xxh3(piece.get_bytes()) == record_.checksums[entry_index][piece_index]) {
    return piece;
  }
  return make_error(ErrorCode::kHashMismatch, "'{}' differs from the card in the MiB at offset {}",
                    file.get_path().string(), offset);
}

Result<Payload> CopiedSource::read_range(size_t entry_index, uint64_t offset, size_t size) {
  const uint64_t piece_offset = offset % kPieceSize;
  if (piece_offset + size > kPieceSize)
    return make_manifest_error("the piece at offset {} is misaligned", offset);
  if (const auto chain = record_.chain_files.find(entry_index); chain != record_.chain_files.end())
    return Payload::copy_from(std::string_view(chain->second).substr(offset, size));
  std::string reasons;
  for (const fs::path& root : record_.copy_paths) {
    Result<Payload> piece;
    const auto read = [&]() -> Result<> {
      RETURN_IF_ERROR(piece = read_piece(root, entry_index, offset / kPieceSize));
      return {};
    };
    if (access_copy(root, read)) return piece->get_slice(piece_offset, size);
    reasons += piece.error().message + "; ";
  }
  if (const auto piece = read_piece(record_.root, entry_index, offset / kPieceSize))
    return piece->get_slice(piece_offset, size);
  return make_error(ErrorCode::kSourceUnreadable,
                    "{}connect an intact copy or the card, and repeat the command", reasons);
}

// A drive that is being removed returns any error, and may be back a moment later.
bool CopiedSource::access_copy(const fs::path& root, const std::function<Result<>()>& access) {
  const auto is_present = [&] { return platform::get_status(root, platform::FollowLink::kYes); };
  std::optional<Error> damage;
  if (access()) return true;
  if (is_present()) {
    const Result<> result = access();
    if (result) return true;
    if (is_present()) damage = result.error();
  }
  {
    const std::scoped_lock lock(mutex_);
    std::optional<Error>& failure = failures_[root];
    if (failure || !damage) return false;
    failure = damage;
  }
  // A later run skips what is saved, and would not find the damage again.
  if (const Result<> result = store_.set_copy_damage(record_.identity, root, damage); !result)
    spdlog::warn("cannot record the damage of a copy: {}", result.error().message);
  return false;
}

Task<Result<>> CopiedSource::reread_copy(Job& job, fs::path root, bool trusts_cache) {
  constexpr uint64_t kRangeSize = 8 * kPieceSize;
  const auto self = shared_from_this();
  CO_RETURN_IF_ERROR(
      co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo,
                             std::bind_front(&CopiedSource::check_sizes, self, root)));
  uint64_t total_size = 0;
  for (const SourceEntry& entry : record_.entries) total_size += entry.size;
  job.get_progress().start_phase("rereading", total_size);
  const auto checker = std::make_shared<RangeChecker>(trusts_cache);
  for (size_t index = 0; index < record_.entries.size(); ++index) {
    const SourceEntry& entry = record_.entries[index];
    if (record_.chain_files.contains(index)) continue;
    const fs::path path = get_copy_path(root, entry);
    for (uint64_t offset = 0; offset < entry.size; offset += kRangeSize) {
      const EntryRange range{index, offset, std::min(kRangeSize, entry.size - offset)};
      auto compare = [self, checker, range, path] {
        return checker->compare_copy_range(self->record_, range, path);
      };
      CO_ASSIGN_OR_RETURN(const bool is_equal,
                          co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo, compare));
      if (!is_equal) {
        co_return make_error(ErrorCode::kHashMismatch, "'{}' differs from the card", path.string());
      }
      job.get_progress().add_completed(range.size);
    }
  }
  co_return {};
}

Task<> CopiedSource::reread_damaged_copies(Job& job, bool trusts_cache) {
  for (const fs::path& root : record_.copy_paths) {
    const std::optional<Error> damage = co_await run_offloaded(
        job.get_loop(), WorkKind::kBlockingIo,
        std::bind_front(&SourceRecordStore::read_copy_damage, store_, record_.identity, root));
    if (!damage) continue;
    if (co_await reread_copy(job, root, trusts_cache)) {
      std::ignore =
          co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo,
                                 std::bind_front(&SourceRecordStore::set_copy_damage, store_,
                                                 record_.identity, root, std::nullopt));
    } else {
      const std::scoped_lock lock(mutex_);
      failures_[root] = damage;
    }
  }
}

Result<> CopiedSource::check_sizes(const fs::path& root) const {
  for (size_t index = 0; index < record_.entries.size(); ++index) {
    const SourceEntry& entry = record_.entries[index];
    if (entry.metadata.type != EntryType::kFile || record_.chain_files.contains(index)) continue;
    const fs::path path = get_copy_path(root, entry);
    const auto status = platform::get_status(path, platform::FollowLink::kNo);
    if (status && status->size == entry.size) continue;
    return make_error(ErrorCode::kHashMismatch,
                      "'{}' is absent, or has another size than on the card", path.string());
  }
  return {};
}

void CopiedSource::examine_copies() {
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(failures_, [](const auto& failure) { return !failure.second; });
  }
  for (const fs::path& root : record_.copy_paths)
    access_copy(root, [&] { return check_sizes(root); });
  find_unplugged_copies();
}

// An unplugged drive fails its reads until the system has unmounted it.
void CopiedSource::find_unplugged_copies() {
  std::unique_lock lock(mutex_);
  const auto failures = failures_;
  lock.unlock();
  std::set<fs::path> roots;
  for (const auto& [root, error] : failures) {
    if (error && error->code == ErrorCode::kIoError && is_absent(root)) roots.insert(root);
  }
  lock.lock();
  unplugged_roots_ = std::move(roots);
}

void CopiedSource::update_status(LocalCopy& copy) const {
  const std::scoped_lock lock(mutex_);
  const auto failure = failures_.find(copy.path);
  copy.is_verified = failure == failures_.end() && !copy.error;
  if (failure == failures_.end()) return;
  copy.error = unplugged_roots_.contains(copy.path) ? std::nullopt : failure->second;
}

// Cards of one camera may share a volume id, and many systems tell none. So a file must also have
// its earlier bytes: a clip, which may have grown, or a smaller file with its earlier time. A
// recorder rewrites the header of a clip that grows, so a piece from its middle counts too.
bool CopiedSource::is_card_present() const {
  const std::string volume_id = platform::get_volume_id(record_.root);
  const std::string& recorded_id = record_.identity.volume_id;
  if (!volume_id.empty() && !recorded_id.empty() && volume_id != recorded_id) return false;
  for (size_t index = 0; index < record_.entries.size(); ++index) {
    const SourceEntry& entry = record_.entries[index];
    const auto status = platform::get_status(entry.path, platform::FollowLink::kNo);
    if (entry.size == 0 || !status) continue;
    const FileTime time{status->modification_time.seconds, status->modification_time.nanoseconds};
    if (entry.size < kPieceSize && entry.metadata.modification_time != time) continue;
    const size_t middle_index = entry.size / kPieceSize / 2;
    if (read_piece(record_.root, index, 0) ||
        (middle_index > 0 && read_piece(record_.root, index, middle_index))) {
      return true;
    }
  }
  return has_renamed_clip();
}

// A rename keeps the size and the modification time. One clip stands for all with equal ones. A
// clip that has also grown is sought by its content, among the largest files.
bool CopiedSource::has_renamed_clip() const {
  std::map<std::pair<uint64_t, int64_t>, size_t> clip_indexes;
  for (size_t index = 0; index < record_.entries.size(); ++index) {
    const SourceEntry& entry = record_.entries[index];
    const FileTime time = entry.metadata.modification_time.value_or(FileTime());
    if (entry.size >= kPieceSize) clip_indexes[{entry.size, time.seconds}] = index;
  }
  std::multimap<uint64_t, fs::path> largest_files;
  const auto shares = list_excluded_shares(record_.root, PathPatterns(record_.excluded));
  std::error_code error;
  for (fs::recursive_directory_iterator item(record_.root,
                                             fs::directory_options::skip_permission_denied, error);
       !error && item != fs::recursive_directory_iterator(); item.increment(error)) {
    if (shares.contains(item->path().lexically_relative(record_.root))) {
      item.disable_recursion_pending();
      continue;
    }
    const auto status = platform::get_status(item->path(), platform::FollowLink::kNo);
    if (!status) continue;
    const auto clip = clip_indexes.find({status->size, status->modification_time.seconds});
    if (clip != clip_indexes.end() && read_file_piece(item->path(), clip->second, 0)) return true;
    if (status->size >= kPieceSize) largest_files.emplace(status->size, item->path());
    if (largest_files.size() > kMaxSampledClipCount) largest_files.erase(largest_files.begin());
  }
  return std::ranges::any_of(largest_files, [&](const auto& file) {
    return has_recorded_piece(record_, file.second, 0) ||
           has_recorded_piece(record_, file.second, 1);
  });
}

// A recorder without a clock gives a new take the status of the one that it replaces.
Task<Result<bool>> CopiedSource::has_same_content(EventLoop& loop, Progress* progress) {
  Result<bool> is_same = true;
  for (size_t index = 0; index < record_.entries.size(); ++index) {
    const uint64_t middle_index = record_.entries[index].size / kPieceSize / 2;
    for (size_t piece_index = 0; piece_index < record_.checksums[index].size(); ++piece_index) {
      if (progress == nullptr && piece_index != middle_index) continue;
      const Result<Payload> piece =
          co_await run_offloaded(loop, WorkKind::kBlockingIo,
                                 std::bind_front(&CopiedSource::read_piece, shared_from_this(),
                                                 record_.root, index, piece_index));
      if (!piece && piece.error().code != ErrorCode::kIoError) co_return false;
      if (!piece) {
        is_same = make_error(ErrorCode::kSourceUnreadable,
                             "{}; reconnect or remove that card, and repeat the command",
                             piece.error().message);
        break;
      }
      if (progress != nullptr) progress->add_completed(piece->get_size());
    }
  }
  co_return is_same;
}

Task<Result<>> CopiedSource::reread_card(Job& job) {
  CO_RETURN_IF_ERROR(
      co_await examine_card(job.get_loop(), job.get_session().get_home(), &job.get_progress()));
  co_return {};
}

Task<Result<bool>> CopiedSource::examine_card(EventLoop& loop, Home home, Progress* progress) {
  std::shared_ptr<PathSelection> selection;
  if (record_.has_selection) {
    selection = std::make_shared<PathSelection>();
    for (const SourceEntry& entry : record_.entries) selection->add_path(entry.relative_path);
  }
  const auto check_presence = std::bind_front(&CopiedSource::is_card_present, shared_from_this());
  const bool was_present = co_await run_offloaded(loop, WorkKind::kBlockingIo, check_presence);
  const auto present = co_await SourceSnapshot::scan_tree(
      loop, record_.root, PathPatterns(record_.excluded), home.get_directory(), kMaxSourceDepth,
      MetadataPolicy::kOmit, selection);
  // An entry that denies access is a change too.
  bool is_unchanged = present && present->get_entry_count() == record_.entries.size();
  for (size_t index = 0; is_unchanged && index < record_.entries.size(); ++index)
    is_unchanged = present->check_entry(index, record_.entries[index]).has_value();
  Result<bool> is_same = is_unchanged;
  if (!present && names_only_io_errors(present.error())) {
    auto compare = [self = shared_from_this(), selection] {
      return has_changed_entry(self->record_, selection);
    };
    if (!co_await run_offloaded(loop, WorkKind::kBlockingIo, std::move(compare)))
      is_same = std::unexpected(present.error());
  }
  if (is_unchanged && !present->get_findings().has_change_times) {
    if (progress != nullptr) progress->start_phase("rereading", present->get_size());
    is_same = co_await has_same_content(loop, progress);
  }
  if (!co_await run_offloaded(loop, WorkKind::kBlockingIo, check_presence)) {
    if (present) co_return present->has_user_data();
    auto has_content = [root = record_.root, log = MountPointLog(home.get_directory())] {
      return !is_absent(root) && !log.is_bare_mount_point(root);
    };
    co_return co_await run_offloaded(loop, WorkKind::kBlockingIo, std::move(has_content));
  }
  if (!was_present)
    co_return make_error(ErrorCode::kBusy, "'{}' was mounted during its check",
                         record_.root.string());
  CO_RETURN_IF_ERROR(is_same);
  if (*is_same) co_return false;
  auto mark = [self = shared_from_this()] { return self->store_.mark_changed(self->record_); };
  CO_RETURN_IF_ERROR(co_await run_offloaded(loop, WorkKind::kBlockingIo, std::move(mark)));
  co_return false;
}

Task<CheckOutcome> CopiedSource::check_original(Job& job, bool& has_other_card) {
  if (!record_.mhl_result) co_return classify_source_error(record_.mhl_result);
  const Home& home = job.get_session().get_home();
  CO_ASSIGN_OR_RETURN(has_other_card, co_await examine_card(job.get_loop(), home));
  if (!store_.is_marked_changed(record_)) co_return CheckOutcome::make_passed();
  co_return CheckOutcome::from_finding(make_error(
      ErrorCode::kSourceChanged, "'{}' has changed since it was copied; save that card again",
      record_.root.string()));
}

Task<Result<>> examine_copied_cards(EventLoop& loop, Home home, fs::path root) {
  // A waiting job scans its empty path every few seconds.
  auto has_entries = [root] {
    std::error_code error;
    return !is_absent(root) && !fs::is_empty(root, error);
  };
  if (co_await run_offloaded(loop, WorkKind::kBlockingIo, std::move(has_entries)))
    CO_RETURN_IF_ERROR(co_await revoke_check_leases(loop, home, root));
  auto records =
      co_await run_offloaded(loop, WorkKind::kBlockingIo,
                             std::bind_front(&SourceRecordStore::list_all_unfinished_records,
                                             SourceRecordStore(home, root)));
  for (SourceRecord& record : records) {
    const Result<bool> result =
        co_await std::make_shared<CopiedSource>(std::move(record), home)->examine_card(loop, home);
    // The caller may not need the unreadable file.
    if (!result && result.error().code != ErrorCode::kSourceUnreadable) CO_RETURN_IF_ERROR(result);
  }
  co_return {};
}

}  // namespace larkspur
