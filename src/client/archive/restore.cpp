#include "client/archive/restore.hpp"

#include <list>

#include "client/archive/finished_output.hpp"
#include "client/archive/link_target.hpp"
#include "client/archive/output_tree.hpp"
#include "client/archive/piece_window.hpp"
#include "client/archive/sparse_size.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/async.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

// A cached error fails all directories of a manifest chunk at once, which a short outage must not.
constexpr size_t kManifestAttemptCount = 4;
// Complete files wait this long, or for this many others, to share their sync.
constexpr Duration kPublishInterval = 2s;
constexpr size_t kPublishBatchSize = 4096;
// Pieces that wait for a file's one writer share a round trip to its thread.
constexpr size_t kWriteBatchSize = 8;
constexpr size_t kMaxKeptFileSize = 16 * kMiB;

// At least two, because the pieces of the walk's current file may wait for those of earlier ones.
size_t choose_open_file_count() {
  return std::clamp<size_t>(platform::get_descriptor_limit() / 16, 2, 512);
}

bool is_confined_to_one_path(ErrorCode code) {
  return is_missing_chunk(code) || code == ErrorCode::kAlreadyExists ||
         code == ErrorCode::kIoError || code == ErrorCode::kNotFound ||
         code == ErrorCode::kInvalidManifest;
}

Result<std::vector<PathFailure>> publish_files(
    OutputTree& output, const std::vector<OutputTree::TargetPointer>& targets) {
  RETURN_IF_ERROR(output.sync_all());
  RETURN_IF_ERROR(output.check_lock());
  std::vector<PathFailure> failures;
  for (const auto& target : targets) {
    if (auto result = output.publish_partial(target); !result) {
      failures.push_back({target->path, result.error()});
    }
  }
  return failures;
}

Result<> write_pieces(OutputTree& output, const OutputTree::TargetPointer& target,
                      const std::vector<OutputTree::Piece>& pieces) {
  for (const OutputTree::Piece& piece : pieces)
    RETURN_IF_ERROR(output.write_partial(target, piece));
  return {};
}

class Restorer {
 public:
  Restorer(ArchiveReader& reader, std::shared_ptr<OutputTree> output, RestoreOptions options)
      : loop_(reader.get_loop()),
        reader_(reader),
        output_(std::move(output)),
        options_(std::move(options)),
        result_(loop_),
        publish_due_(loop_),
        descriptors_(loop_, choose_open_file_count()),
        window_(loop_, reader.get_source()),
        tasks_(loop_) {}

  Task<Result<RestoreResult>> restore_root(Entry root) {
    tasks_.spawn(walk_tree(std::move(root)));
    tasks_.spawn(forward_result(publish_until_finished(), result_));
    return result_.wait_for_result();
  }

 private:
  struct OpenFile {
    OutputTree::TargetPointer target;
    uint64_t remaining_size = 0;
    // Threads that write one file at once only spin on its lock in the kernel.
    Semaphore writer;
    std::optional<Semaphore::Permit> descriptor{};
    std::list<OutputTree::Piece> queued_pieces{};
    size_t taken_piece_count = 0;
    Result<> write_outcome{};
    bool has_failed = false;
  };
  struct Directory {
    std::string path;
    Metadata metadata;
    bool was_protected = false;
  };

  // Calls a method of the OutputTree on a worker thread.
  template <typename Function, typename... Arguments>
  auto call_output(Function function, Arguments... arguments) {
    return run_offloaded(loop_, WorkKind::kBlockingIo,
                         [output = output_, function, ... arguments = std::move(arguments)] {
                           return std::invoke(function, *output, arguments...);
                         });
  }

  // `size` tells a recording in a directory of the system from that system's own files.
  void report_failure(std::string path, Error error, uint64_t size = 0) {
    if (error.code == ErrorCode::kAlreadyExists && is_drive_metadata(path) &&
        is_in_system_metadata(path, size)) {
      if (summary_.warnings.empty()) {
        summary_.warnings.push_back(
            fmt::format("the destination keeps its own system files, such as '{}'", path));
      }
    } else if (is_confined_to_one_path(error.code) && !output_->has_drive_failed()) {
      summary_.failures.add_failure(std::move(path), std::move(error));
    } else {
      has_ended_ = true;
      result_.set_result(std::unexpected(std::move(error)));
    }
  }

  Task<> walk_tree(Entry root) {
    SelectionCursor cursor(reader_, root, options_.included);
    while (true) {
      const auto item = co_await cursor.read_next();
      if (!item) {
        report_failure(cursor.get_directory_path(), item.error());
        if (!is_confined_to_one_path(item.error().code)) co_return;
      } else if (!*item) {
        break;
      } else if (const Result<> result = co_await start_entry(root, **item); !result) {
        report_failure((*item)->path, result.error(), (*item)->entry.get_totals().size);
        // Its entries would go into whatever has taken its name.
        if ((*item)->entry.metadata.type == EntryType::kDirectory) cursor.skip_directory();
      }
    }
    co_await window_.wait_for_all();
    is_walk_finished_ = true;
    publish_due_.notify_all();
  }

  Task<Result<>> start_entry(const Entry& root, const TreeEntry& item) {
    const Metadata& metadata = item.entry.metadata;
    listings_.resize(item.depth);
    bool is_listed = output_->had_root();
    if (item.depth > 0) {
      CO_ASSIGN_OR_RETURN(is_listed, co_await claim_name(item));
    }
    if (metadata.type == EntryType::kDirectory) co_return co_await enter_directory(item, is_listed);
    if (metadata.type == EntryType::kFile) co_return co_await start_file(item, is_listed);
    size_t internal_size = 0;
    if (std::ranges::any_of(split_path(metadata.link_target), [&](const std::string& name) {
          return name != ".." &&
                 (!is_portable_name(name) || output_->get_stored_name(name) != name);
        })) {
      CO_ASSIGN_OR_RETURN(internal_size, co_await measure_internal_prefix(reader_, root, item));
    }
    co_return co_await call_output(&OutputTree::create_symbolic_link, item.path, metadata,
                                   internal_size, is_listed);
  }

  // Returns whether the entry's name existed before this run. Of two entries that get the same
  // stored name, only the first can be the existing one.
  Task<Result<bool>> claim_name(const TreeEntry& item) {
    std::string name = output_->get_stored_name(item.entry.metadata.name);
    if (!is_portable_name(item.entry.metadata.name)) {
      CO_ASSIGN_OR_RETURN(name, co_await call_output(&OutputTree::find_stored_name, item.path));
    }
    if (name != item.entry.metadata.name && ++renamed_count_ <= FailureList::kMaxListedCount) {
      summary_.renamed.push_back({item.path, name});
    }
    co_return listings_.back().names.erase(name) > 0;
  }

  Task<Result<>> enter_directory(const TreeEntry& item, bool is_listed) {
    Metadata metadata = item.entry.metadata;
    const bool is_root = item.depth == 0;
    // An upload of one drive's root may meet the unreadable lost+found of another.
    if (is_listed && !is_root && is_system_name(metadata.name) && item.entry.spans.empty()) {
      co_return {};
    }
    OutputTree::Listing listing;
    if (is_listed || is_root) {
      CO_ASSIGN_OR_RETURN(listing, co_await call_output(&OutputTree::enter_existing_directory,
                                                        item.path, metadata));
      // The user's own directory stays writable.
      if (!listing.is_protected) metadata.mode |= 0700;
    } else {
      CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::create_directory, item.path, metadata));
      listing.is_on_other_drive = listings_.back().is_on_other_drive;
    }
    directories_.push_back({item.path, std::move(metadata), is_listed && listing.is_protected});
    listings_.push_back(std::move(listing));
    co_return {};
  }

  Task<Result<>> check_kept_file(const TreeEntry& item) {
    CO_ASSIGN_OR_RETURN(
        const std::string existing,
        co_await call_output(&OutputTree::read_published, item.path, kMaxKeptFileSize));
    std::string stored;
    for (LeafCursor pieces(reader_, item.entry);;) {
      CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces.read_next());
      if (!piece) break;
      CO_ASSIGN_OR_RETURN(const Payload bytes, co_await reader_.read_piece(piece->span.slice));
      stored += bytes.get_bytes();
    }
    if (existing != stored && !options_.is_extension(existing, stored)) {
      co_return output_->make_conflict_error(item.path);
    }
    options_.on_progress(stored.size());
    ++summary_.file_count;
    ++summary_.existing_file_count;
    co_return {};
  }

  Task<Result<>> start_file(const TreeEntry& item, bool is_published) {
    const uint64_t size = item.entry.get_totals().size;
    if (is_published && size <= kMaxKeptFileSize && options_.kept.matches(item.path)) {
      co_return co_await check_kept_file(item);
    }
    const auto target = output_->make_target(
        item.path, item.entry, item.depth > 0 && listings_.back().is_on_other_drive, is_published);
    if (is_published || output_->is_resumed() || target->is_on_other_drive) {
      CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::examine_target, target));
    }
    const auto file = std::make_shared<OpenFile>(target, size, Semaphore(loop_, 1));
    if (size == 0) co_await window_.start_task({}, restore_piece(file, {}));
    LeafCursor pieces(reader_, item.entry);
    while (!file->has_failed) {
      CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces.read_next());
      if (!piece) break;
      co_await window_.start_task(piece->span.slice, restore_piece(file, *piece));
    }
    co_return {};
  }

  Task<> restore_piece(std::shared_ptr<OpenFile> file, Leaf leaf) {
    const Result<> result =
        co_await (file->target->is_published ? check_published_piece(*file, leaf)
                                             : complete_piece(*file, leaf));
    if (!result && !std::exchange(file->has_failed, true)) {
      report_failure(file->target->path, result.error(), file->target->size);
    }
  }

  // Returns whether `leaf` was the last missing piece of `file`.
  bool count_piece(OpenFile& file, const Leaf& leaf) const {
    options_.on_progress(leaf.span.slice.length);
    file.remaining_size -= leaf.span.slice.length;
    return file.remaining_size == 0;
  }

  // Size and time prove nothing: after a power loss, a file may have both and consist of zeros.
  Task<Result<>> check_published_piece(OpenFile& file, const Leaf& leaf) {
    if (file.target->size > 0) {
      CO_ASSIGN_OR_RETURN(const auto existing, co_await examine_piece(file, leaf));
      if (!existing.is_known_intact) co_return output_->make_conflict_error(file.target->path);
    }
    if (count_piece(file, leaf)) {
      ++summary_.file_count;
      ++summary_.existing_file_count;
    }
    co_return {};
  }

  Task<Result<OutputTree::ExistingBytes>> examine_piece(const OpenFile& file, const Leaf& leaf) {
    const Slice& slice = leaf.span.slice;
    CO_ASSIGN_OR_RETURN(auto existing, co_await call_output(&OutputTree::read_existing, file.target,
                                                            leaf.offset, slice));
    if (!existing.is_known_intact && existing.bytes.get_size() == slice.length) {
      CO_ASSIGN_OR_RETURN(existing.is_known_intact,
                          co_await reader_.compare_piece(slice, existing.bytes));
    }
    co_return existing;
  }

  // Also finishes the file if this is its last missing piece.
  Task<Result<>> complete_piece(OpenFile& file, const Leaf& leaf) {
    const Slice& slice = leaf.span.slice;
    // A short file is written by the call that finishes it, so it never stays open.
    OutputTree::Piece last_piece;
    if (slice.length < file.target->size || slice.length == kPieceSize) {
      CO_RETURN_IF_ERROR(co_await write_piece(file, leaf));
    } else if (slice.length > 0) {
      CO_ASSIGN_OR_RETURN(last_piece, co_await fetch_missing_piece(file, leaf));
    }
    if (!count_piece(file, leaf)) co_return {};
    CO_RETURN_IF_ERROR(
        co_await call_output(&OutputTree::finish_partial, file.target, std::move(last_piece)));
    unpublished_files_.push_back(file.target);
    if (unpublished_files_.size() == kPublishBatchSize) publish_due_.notify_all();
    co_return {};
  }

  // Returns an empty piece if the partial file already has the right bytes.
  Task<Result<OutputTree::Piece>> fetch_missing_piece(const OpenFile& file, const Leaf& leaf) {
    OutputTree::Piece piece{.offset = leaf.offset, .slice = leaf.span.slice};
    if (file.target->had_partial) {
      CO_ASSIGN_OR_RETURN(const auto existing, co_await examine_piece(file, leaf));
      if (existing.is_known_intact) co_return OutputTree::Piece();
      piece.replaces_data = existing.has_data;
    }
    CO_ASSIGN_OR_RETURN(piece.bytes, co_await reader_.read_piece(piece.slice));
    co_return piece;
  }

  Task<Result<>> write_piece(OpenFile& file, const Leaf& leaf) {
    CO_ASSIGN_OR_RETURN(auto piece, co_await fetch_missing_piece(file, leaf));
    if (piece.bytes.get_size() == 0) co_return {};
    const TimePoint fetch_time = loop_.get_time();
    const size_t piece_index = file.taken_piece_count + file.queued_pieces.size();
    file.queued_pieces.push_back(std::move(piece));
    const Semaphore::Permit permit = co_await file.writer.acquire();
    if (piece_index >= file.taken_piece_count && file.write_outcome) co_await write_batch(file);
    options_.on_piece_written(loop_.get_time() - fetch_time);
    co_return file.write_outcome;
  }

  Task<> write_batch(OpenFile& file) {
    if (!file.descriptor) file.descriptor = co_await descriptors_.acquire();
    std::vector<OutputTree::Piece> batch;
    for (; batch.size() < kWriteBatchSize && !file.queued_pieces.empty();
         file.queued_pieces.pop_front())
      batch.push_back(std::move(file.queued_pieces.front()));
    file.taken_piece_count += batch.size();
    file.write_outcome = co_await call_output(write_pieces, file.target, std::move(batch));
  }

  Task<Result<RestoreResult>> publish_until_finished() {
    while (!is_walk_finished_ || !unpublished_files_.empty()) {
      co_await wait_until(loop_, publish_due_, kPublishInterval, [&] {
        return is_walk_finished_ || unpublished_files_.size() >= kPublishBatchSize;
      });
      if (unpublished_files_.empty()) continue;
      // A single file has no other mark of being unfinished than its partial name.
      if (directories_.empty()) options_.on_commit();
      const size_t path_count = unpublished_files_.size();
      CO_ASSIGN_OR_RETURN(
          const auto failures,
          co_await call_output(publish_files, std::exchange(unpublished_files_, {})));
      summary_.file_count += path_count - failures.size();
      for (const auto& [path, error] : failures) report_failure(path, error);
    }
    bool is_complete = summary_.failures.count == 0 && !has_ended_;
    if (is_complete && options_.on_files_restored)
      is_complete = co_await options_.on_files_restored();
    CO_RETURN_IF_ERROR(co_await finish_directories(is_complete));
    CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::sync_all));
    std::ranges::move(output_->list_warnings(), std::back_inserter(summary_.warnings));
    summary_.unchecked_device = output_->get_unchecked_device();
    if (renamed_count_ > 0) {
      const RenamedPath& first = summary_.renamed.front();
      summary_.warnings.push_back(
          fmt::format("the destination does not allow {} of the names, so '{}' is now named '{}'",
                      renamed_count_, first.path, first.output_name));
    }
    co_return std::move(summary_);
  }

  // Comes last, because creating an entry changes its directory's time and needs write permission.
  // An incomplete restore only protects again what it has made writable.
  Task<Result<>> finish_directories(bool is_complete) {
    if (is_complete && directories_.empty()) co_return co_await remove_staging();
    for (; !directories_.empty(); directories_.pop_back()) {
      const Directory& directory = directories_.back();
      if (!is_complete && !directory.was_protected) continue;
      // Until only the root is left, an interrupted restore can resume.
      if (is_complete && directory.path.empty()) {
        CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::sync_all));
        CO_RETURN_IF_ERROR(co_await remove_staging());
      }
      CO_RETURN_IF_ERROR(
          co_await call_output(&OutputTree::finish_directory, directory.path, directory.metadata));
    }
    co_return {};
  }

  Task<Result<>> remove_staging() {
    options_.on_commit();
    CO_ASSIGN_OR_RETURN(const bool is_removed, co_await call_output(&OutputTree::remove_staging));
    if (!is_removed) {
      summary_.warnings.push_back(fmt::format(
          "another `get` to this directory is unfinished; repeat it, or delete '{}' to abandon it",
          kStagingDirectoryName));
    }
    co_return {};
  }

  EventLoop& loop_;
  ArchiveReader& reader_;
  std::shared_ptr<OutputTree> output_;
  RestoreOptions options_;
  SharedResult<RestoreResult> result_;
  RestoreResult summary_;
  uint64_t renamed_count_ = 0;
  std::vector<Directory> directories_;
  // For each directory above the walk's position: the entries that it had before this run.
  std::vector<OutputTree::Listing> listings_;
  std::vector<OutputTree::TargetPointer> unpublished_files_;
  bool is_walk_finished_ = false;
  bool has_ended_ =
      false;  // By an error, which cancels the tasks only in a later turn of the loop.
  Condition publish_due_;
  Semaphore descriptors_;
  PieceWindow window_;
  TaskScope tasks_;
};

Task<Result<std::shared_ptr<OutputTree>>> open_output(EventLoop& loop,
                                                      const StagingRequest& request) {
  return run_offloaded(loop, WorkKind::kBlockingIo,
                       [request]() -> Result<std::shared_ptr<OutputTree>> {
                         ASSIGN_OR_RETURN(auto staging, StagingArea::open(request));
                         return OutputTree::open(std::move(staging));
                       });
}

}  // namespace

Task<Result<RestoreResult>> restore_tree(ArchiveReader& reader, Entry root,
                                         std::filesystem::path output_path,
                                         RestoreOptions options) {
  reader.get_chunk_loader().enable_error_cache(kManifestAttemptCount);
  CO_ASSIGN_OR_RETURN(const Totals totals, co_await sum_included(reader, root, options.included));
  StagingRequest request{std::move(output_path), root, totals, options.is_update, options.argument,
                         options.selection};
  auto output = co_await open_output(reader.get_loop(), request);
  if (!output && output.error().code == ErrorCode::kAlreadyExists &&
      options.confirms_finished_output) {
    CO_ASSIGN_OR_RETURN(request.is_update,
                        co_await is_finished_output(reader, root, request.output_path, options));
    if (request.is_update) output = co_await open_output(reader.get_loop(), request);
  }
  if (!output && output.error().code == ErrorCode::kDiskFull) {
    request.totals.size -=
        std::min(totals.size, co_await sum_zero_pieces(reader, root, options.included));
    output = co_await open_output(reader.get_loop(), request);
  }
  if (!output) co_return std::unexpected(output.error());
  Restorer restorer(reader, *std::move(output), std::move(options));
  co_return co_await restorer.restore_root(std::move(root));
}

}  // namespace larkspur
