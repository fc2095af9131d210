#include "archive/restore.hpp"

#include "archive/omission.hpp"
#include "archive/output_tree.hpp"
#include "archive/piece_window.hpp"
#include "core/async.hpp"

namespace larkspur {
namespace {

// Complete files wait this long, or for this many others, to share their sync.
constexpr Duration kPublishInterval = 2s;
constexpr size_t kPublishBatchSize = 4096;

bool is_confined_to_one_path(ErrorCode code) {
  return is_missing_chunk(code) || code == ErrorCode::kAlreadyExists ||
         code == ErrorCode::kIoError || code == ErrorCode::kNotFound;
}

Result<std::vector<PathFailure>> publish_files(OutputTree& output,
                                               const std::vector<std::string>& paths) {
  RETURN_IF_ERROR(output.sync_all());
  std::vector<PathFailure> failures;
  for (const std::string& path : paths) {
    if (auto result = output.publish_partial(path); !result) {
      failures.push_back({path, result.error()});
    }
  }
  return failures;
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
        window_(loop_, reader.get_source()),
        tasks_(loop_) {}

  Task<Result<RestoreResult>> restore_root(Entry root) {
    tasks_.spawn(walk_tree(std::move(root)));
    tasks_.spawn(forward_result(publish_until_finished(), result_));
    return result_.wait_for_result();
  }

 private:
  struct OpenFile {
    std::string path;
    Metadata metadata;
    uint64_t size = 0;
    uint64_t remaining_size = 0;
    // Threads that write one file at once only spin on its lock in the kernel.
    Semaphore writer;
    bool is_published = false;
    bool has_failed = false;
  };
  struct Directory {
    std::string path;
    Metadata metadata;
  };

  // Calls a method of the OutputTree on a worker thread.
  template <typename Function, typename... Arguments>
  auto call_output(Function function, Arguments... arguments) {
    return run_offloaded(loop_, WorkKind::kBlockingIo,
                         [output = output_, function, ... arguments = std::move(arguments)] {
                           return std::invoke(function, *output, arguments...);
                         });
  }

  void report_failure(std::string path, Error error) {
    if (is_confined_to_one_path(error.code)) {
      summary_.failures.add_failure(std::move(path), std::move(error));
    } else {
      result_.set_result(std::unexpected(std::move(error)));
    }
  }

  Task<> walk_tree(Entry root) {
    SelectionCursor cursor(reader_, std::move(root), options_.included);
    while (true) {
      const auto item = co_await cursor.read_next();
      if (!item) {
        report_failure(cursor.get_directory_path(), item.error());
        if (!is_confined_to_one_path(item.error().code)) co_return;
      } else if (!*item) {
        break;
      } else if (const Result<> result = co_await start_entry(**item); !result) {
        report_failure((*item)->path, result.error());
        // Its entries would go into whatever has taken its name.
        if ((*item)->entry.metadata.type == EntryType::kDirectory) cursor.skip_directory();
      }
    }
    co_await window_.wait_for_all();
    is_walk_finished_ = true;
    publish_due_.notify_all();
  }

  Task<Result<>> start_entry(const TreeEntry& item) {
    const Metadata& metadata = item.entry.metadata;
    listed_names_.resize(item.depth);
    const bool is_listed = item.depth == 0 ? output_->had_root() : claim_name(item);
    if (metadata.type == EntryType::kDirectory) return enter_directory(item, is_listed);
    if (metadata.type == EntryType::kSymbolicLink) {
      return call_output(&OutputTree::create_symbolic_link, item.path, metadata, is_listed);
    }
    return start_file(item, is_listed);
  }

  // Returns whether the entry's name existed before this run. Of two entries that get the same
  // stored name, only the first can be the existing one.
  bool claim_name(const TreeEntry& item) {
    const std::string name = output_->get_stored_name(item.entry.metadata.name);
    if (name != item.entry.metadata.name && ++renamed_count_ <= FailureList::kMaxListedCount) {
      summary_.renamed.push_back({item.path, name});
    }
    return listed_names_.back().erase(name) > 0;
  }

  Task<Result<>> enter_directory(const TreeEntry& item, bool is_listed) {
    Metadata metadata = item.entry.metadata;
    const bool is_root = item.depth == 0;
    // An upload of one drive's root may meet the unreadable lost+found of another.
    if (is_listed && !is_root && is_system_name(metadata.name) && item.entry.spans.empty()) {
      co_return {};
    }
    OutputTree::NameSet names;
    if (is_listed || is_root) {
      CO_ASSIGN_OR_RETURN(names, co_await call_output(&OutputTree::list_names, item.path));
    } else {
      CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::create_directory, item.path, metadata));
    }
    // The user's own directory stays writable.
    if (is_listed && (options_.is_update || !output_->is_resumed())) metadata.mode |= 0700;
    listed_names_.push_back(std::move(names));
    directories_.push_back({item.path, std::move(metadata)});
    co_return {};
  }

  Task<Result<>> start_file(const TreeEntry& item, bool is_published) {
    const uint64_t size = item.entry.get_totals().size;
    if (is_published && options_.is_update && options_.kept.matches(item.path)) {
      options_.on_progress(size);
      co_return {};
    }
    if (is_published) {
      CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::check_published_size, item.path, size));
    }
    const auto file = std::make_shared<OpenFile>(item.path, item.entry.metadata, size, size,
                                                 Semaphore(loop_, 1), is_published);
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
    const Result<> result = co_await (file->is_published ? check_published_piece(*file, leaf)
                                                         : complete_piece(*file, leaf));
    if (!result && !std::exchange(file->has_failed, true)) {
      report_failure(file->path, result.error());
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
    if (file.size > 0) {
      CO_ASSIGN_OR_RETURN(const auto existing,
                          co_await examine_piece(file, OutputTree::Version::kPublished, leaf));
      if (!existing.is_known_intact) co_return output_->make_conflict_error(file.path);
    }
    if (count_piece(file, leaf)) {
      ++summary_.file_count;
      ++summary_.existing_file_count;
    }
    co_return {};
  }

  Task<Result<OutputTree::ExistingBytes>> examine_piece(const OpenFile& file,
                                                        OutputTree::Version version,
                                                        const Leaf& leaf) {
    const Slice& slice = leaf.span.slice;
    CO_ASSIGN_OR_RETURN(auto existing, co_await call_output(&OutputTree::read_existing, file.path,
                                                            version, leaf.offset, slice));
    if (!existing.is_known_intact && existing.bytes.get_size() == slice.length) {
      CO_ASSIGN_OR_RETURN(existing.is_known_intact,
                          co_await reader_.compare_piece(slice, existing.bytes));
    }
    co_return existing;
  }

  // Also finishes the file if this is its last missing piece.
  Task<Result<>> complete_piece(OpenFile& file, const Leaf& leaf) {
    const Slice& slice = leaf.span.slice;
    // A short file is written by the call that finishes it, which saves opening it twice.
    OutputTree::Piece last_piece;
    if (slice.length < file.size || slice.length == kPieceSize) {
      CO_RETURN_IF_ERROR(co_await write_piece(file, leaf));
    } else if (slice.length > 0) {
      CO_ASSIGN_OR_RETURN(last_piece, co_await fetch_missing_piece(file, leaf));
    }
    if (!count_piece(file, leaf)) co_return {};
    CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::finish_partial, file.path, file.metadata,
                                            file.size, std::move(last_piece)));
    unpublished_paths_.push_back(file.path);
    if (unpublished_paths_.size() == kPublishBatchSize) publish_due_.notify_all();
    co_return {};
  }

  // Returns an empty piece if the partial file already has the right bytes.
  Task<Result<OutputTree::Piece>> fetch_missing_piece(const OpenFile& file, const Leaf& leaf) {
    OutputTree::Piece piece{.offset = leaf.offset, .slice = leaf.span.slice};
    if (output_->is_resumed()) {
      CO_ASSIGN_OR_RETURN(const auto existing,
                          co_await examine_piece(file, OutputTree::Version::kPartial, leaf));
      if (existing.is_known_intact) co_return OutputTree::Piece();
      piece.replaces_data = existing.has_data;
    }
    CO_ASSIGN_OR_RETURN(piece.bytes, co_await reader_.read_piece(piece.slice));
    co_return piece;
  }

  Task<Result<>> write_piece(OpenFile& file, const Leaf& leaf) {
    CO_ASSIGN_OR_RETURN(auto piece, co_await fetch_missing_piece(file, leaf));
    if (piece.bytes.get_size() == 0) co_return {};
    const Semaphore::Permit permit = co_await file.writer.acquire();
    co_return co_await call_output(&OutputTree::write_partial, file.path, std::move(piece));
  }

  Task<Result<RestoreResult>> publish_until_finished() {
    while (!is_walk_finished_ || !unpublished_paths_.empty()) {
      co_await wait_until(loop_, publish_due_, kPublishInterval, [&] {
        return is_walk_finished_ || unpublished_paths_.size() >= kPublishBatchSize;
      });
      if (unpublished_paths_.empty()) continue;
      const size_t path_count = unpublished_paths_.size();
      CO_ASSIGN_OR_RETURN(
          const auto failures,
          co_await call_output(publish_files, std::exchange(unpublished_paths_, {})));
      summary_.file_count += path_count - failures.size();
      for (const auto& [path, error] : failures) report_failure(path, error);
    }
    if (summary_.failures.count == 0) CO_RETURN_IF_ERROR(co_await finish_directories());
    CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::sync_all));
    summary_.warnings = output_->list_warnings();
    if (renamed_count_ > 0) {
      const RenamedPath& first = summary_.renamed.front();
      summary_.warnings.push_back(
          fmt::format("the destination does not allow {} of the names, so '{}' is now named '{}'",
                      renamed_count_, first.path, first.output_name));
    }
    co_return std::move(summary_);
  }

  // Comes last, because creating an entry changes its directory's time and needs write permission.
  Task<Result<>> finish_directories() {
    if (directories_.empty()) co_return co_await call_output(&OutputTree::remove_staging);
    for (; !directories_.empty(); directories_.pop_back()) {
      const Directory& directory = directories_.back();
      // Until only the root is left, an interrupted restore can resume.
      if (directory.path.empty()) {
        CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::remove_staging));
      }
      CO_RETURN_IF_ERROR(
          co_await call_output(&OutputTree::finish_directory, directory.path, directory.metadata));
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
  std::vector<OutputTree::NameSet> listed_names_;
  std::vector<std::string> unpublished_paths_;
  bool is_walk_finished_ = false;
  Condition publish_due_;
  PieceWindow window_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<RestoreResult>> restore_tree(ArchiveReader& reader, Entry root,
                                         std::filesystem::path output_path,
                                         RestoreOptions options) {
  CO_ASSIGN_OR_RETURN(const Totals totals, co_await sum_included(reader, root, options.included));
  auto open_output = [output_path, root, totals,
                      is_update = options.is_update]() -> Result<std::shared_ptr<OutputTree>> {
    ASSIGN_OR_RETURN(auto staging, StagingArea::open(output_path, root, totals, is_update));
    return OutputTree::open(std::move(staging));
  };
  CO_ASSIGN_OR_RETURN(auto output, co_await run_offloaded(reader.get_loop(), WorkKind::kBlockingIo,
                                                          std::move(open_output)));
  Restorer restorer(reader, std::move(output), std::move(options));
  co_return co_await restorer.restore_root(std::move(root));
}

}  // namespace larkspur
