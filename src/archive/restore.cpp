#include "archive/restore.hpp"

#include "archive/output_tree.hpp"
#include "archive/piece_window.hpp"
#include "core/async.hpp"

namespace larkspur {
namespace {

// Complete files wait this long, or for this many others, to share their sync.
constexpr Duration kPublishInterval = 2s;
constexpr size_t kPublishBatchSize = 4096;

bool is_confined_to_one_path(ErrorCode code) {
  return is_missing_chunk(code) || code == ErrorCode::kAlreadyExists || code == ErrorCode::kIoError;
}

Result<std::vector<PathFailure>> publish_files(const OutputTree& output,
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
  Restorer(ArchiveReader& reader, std::shared_ptr<const OutputTree> output,
           ProgressCallback on_progress)
      : loop_(reader.get_loop()),
        reader_(reader),
        output_(std::move(output)),
        on_progress_(std::move(on_progress)),
        result_(loop_),
        publish_due_(loop_),
        window_(loop_),
        tasks_(loop_) {}

  Task<Result<FailureList>> restore_root(Entry root) {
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
      failures_.add_failure(std::move(path), std::move(error));
    } else {
      result_.set_result(std::unexpected(std::move(error)));
    }
  }

  Task<> walk_tree(Entry root) {
    TreeCursor cursor(reader_, std::move(root));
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
    const bool is_listed = item.depth > 0 && listed_names_.back().contains(metadata.name);
    if (metadata.type == EntryType::kDirectory) return enter_directory(item, is_listed);
    if (metadata.type == EntryType::kSymbolicLink) {
      return call_output(&OutputTree::create_symbolic_link, item.path, metadata, is_listed);
    }
    return is_listed ? skip_completed_file(item) : start_file(item);
  }

  Task<Result<>> enter_directory(const TreeEntry& item, bool is_listed) {
    OutputTree::NameSet names;
    if (is_listed || item.depth == 0) {
      CO_ASSIGN_OR_RETURN(names, co_await call_output(&OutputTree::list_names, item.path));
    } else {
      CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::create_directory, item.path));
    }
    listed_names_.push_back(std::move(names));
    directories_.push_back({item.path, item.entry.metadata});
    co_return {};
  }

  Task<Result<>> skip_completed_file(const TreeEntry& item) {
    const uint64_t size = item.entry.get_totals().size;
    CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::check_completed_file, item.path,
                                            item.entry.metadata, size));
    on_progress_(size);
    co_return {};
  }

  Task<Result<>> start_file(const TreeEntry& item) {
    const uint64_t size = item.entry.get_totals().size;
    const auto file =
        std::make_shared<OpenFile>(item.path, item.entry.metadata, size, size, Semaphore(loop_, 1));
    if (size == 0) co_await window_.start_task({}, restore_piece(file, {}));
    LeafCursor pieces(reader_, item.entry);
    while (!file->has_failed) {
      CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces.read_next());
      if (!piece) break;
      co_await window_.start_task(piece->span.slice, restore_piece(file, *piece));
    }
    co_return {};
  }

  Task<> restore_piece(std::shared_ptr<OpenFile> file, Leaf piece) {
    const Result<> result = co_await complete_piece(*file, piece.offset, piece.span.slice);
    if (!result && !std::exchange(file->has_failed, true))
      report_failure(file->path, result.error());
  }

  // Also finishes the file if this is its last missing piece.
  Task<Result<>> complete_piece(OpenFile& file, uint64_t offset, const Slice& slice) {
    // A short file is written by the call that finishes it, which saves opening it twice.
    Payload whole_content;
    if (slice.length < file.size || slice.length == kPieceSize) {
      CO_RETURN_IF_ERROR(co_await write_piece(file, offset, slice));
    } else if (slice.length > 0) {
      CO_ASSIGN_OR_RETURN(whole_content, co_await reader_.read_piece(slice));
    }
    on_progress_(slice.length);
    file.remaining_size -= slice.length;
    if (file.remaining_size > 0) co_return {};
    CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::finish_partial, file.path, file.metadata,
                                            file.size, std::move(whole_content)));
    unpublished_paths_.push_back(file.path);
    if (unpublished_paths_.size() == kPublishBatchSize) publish_due_.notify_all();
    co_return {};
  }

  Task<Result<>> write_piece(OpenFile& file, uint64_t offset, const Slice& slice) {
    // Comparing a packed piece needs its chunk, so it saves nothing.
    if (output_->is_resumed() && slice.length == kPieceSize) {
      CO_ASSIGN_OR_RETURN(Payload existing, co_await call_output(&OutputTree::read_partial,
                                                                 file.path, offset, slice.length));
      CO_ASSIGN_OR_RETURN(const bool is_intact,
                          co_await reader_.compare_piece(slice, std::move(existing)));
      if (is_intact) co_return {};
    }
    CO_ASSIGN_OR_RETURN(Payload plaintext, co_await reader_.read_piece(slice));
    const Semaphore::Permit permit = co_await file.writer.acquire();
    co_return co_await call_output(&OutputTree::write_partial, file.path, offset,
                                   std::move(plaintext));
  }

  Task<Result<FailureList>> publish_until_finished() {
    while (!is_walk_finished_ || !unpublished_paths_.empty()) {
      co_await wait_until(loop_, publish_due_, kPublishInterval, [&] {
        return is_walk_finished_ || unpublished_paths_.size() >= kPublishBatchSize;
      });
      if (unpublished_paths_.empty()) continue;
      CO_ASSIGN_OR_RETURN(
          const auto failures,
          co_await call_output(publish_files, std::exchange(unpublished_paths_, {})));
      for (const auto& [path, error] : failures) report_failure(path, error);
    }
    if (failures_.count == 0) CO_RETURN_IF_ERROR(co_await finish_directories());
    CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::sync_all));
    co_return std::move(failures_);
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
      CO_RETURN_IF_ERROR(co_await call_output(&OutputTree::set_directory_metadata, directory.path,
                                              directory.metadata));
    }
    co_return {};
  }

  EventLoop& loop_;
  ArchiveReader& reader_;
  std::shared_ptr<const OutputTree> output_;
  ProgressCallback on_progress_;
  SharedResult<FailureList> result_;
  FailureList failures_;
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

Task<Result<FailureList>> restore_tree(ArchiveReader& reader, Entry root,
                                       std::filesystem::path output_path,
                                       ProgressCallback on_progress) {
  CO_ASSIGN_OR_RETURN(
      auto output,
      co_await run_offloaded(reader.get_loop(), WorkKind::kBlockingIo,
                             [output_path, root] { return OutputTree::open(output_path, root); }));
  Restorer restorer(reader, std::move(output), std::move(on_progress));
  co_return co_await restorer.restore_root(std::move(root));
}

}  // namespace larkspur
