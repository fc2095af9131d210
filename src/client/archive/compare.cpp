#include "client/archive/compare.hpp"

#include <algorithm>

#include "client/archive/piece_window.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/async.hpp"

namespace larkspur {
namespace {

class TreeComparison {
 public:
  TreeComparison(ArchiveReader& reader, const SourceSnapshot& source, ProgressCallback on_progress,
                 ChunkVisitor visit, PieceVisitor visit_piece)
      : loop_(reader.get_loop()),
        reader_(reader),
        source_(source),
        on_progress_(std::move(on_progress)),
        visit_(std::move(visit)),
        visit_piece_(std::move(visit_piece)),
        result_(loop_),
        window_(loop_, reader.get_source()),
        tasks_(loop_) {}

  // Ends at the first error, because the visitor of a later piece may wait for the failed one.
  Task<Result<FailureList>> compare_root(Entry root, const StoredNames* names) {
    tasks_.spawn(forward_result(
        names ? look_up_entries(std::move(root), *names) : merge_walks(std::move(root)), result_));
    return result_.wait_for_result();
  }

 private:
  // The two walks have the same order.
  Task<Result<FailureList>> merge_walks(Entry root) {
    SourceWalker walker(loop_, source_, WalkMode::kEvictCaches);
    TreeCursor cursor(reader_, std::move(root));
    CO_ASSIGN_OR_RETURN(auto local, co_await walker.read_next());
    CO_ASSIGN_OR_RETURN(auto stored, co_await cursor.read_next());
    while (local || stored) {
      const int order = compare_positions(local, stored);
      if (order <= 0 || !skip_system_metadata(cursor, *stored)) {
        CO_RETURN_IF_ERROR(co_await compare_next(order, local, stored));
      }
      if (order <= 0) {
        CO_ASSIGN_OR_RETURN(local, co_await walker.read_next());
      }
      if (order >= 0) {
        CO_ASSIGN_OR_RETURN(stored, co_await cursor.read_next());
      }
    }
    co_return co_await finish();
  }

  Task<Result<FailureList>> look_up_entries(Entry root, const StoredNames& names) {
    // The stored counterparts of the current entry and of the directories above it.
    std::vector<std::optional<TreeEntry>> counterparts;
    for (SourceWalker walker(loop_, source_, WalkMode::kEvictCaches);;) {
      CO_ASSIGN_OR_RETURN(const auto local, co_await walker.read_next());
      if (!local) co_return co_await finish();
      counterparts.resize(local->depth);
      std::optional<Entry> entry;
      if (counterparts.empty()) {
        entry = root;
      } else if (counterparts.back()) {
        const auto renamed = names.find(local->relative_path);
        CO_ASSIGN_OR_RETURN(entry,
                            co_await find_exact_child(
                                reader_, counterparts.back()->entry,
                                renamed == names.end() ? local->metadata.name : renamed->second));
      }
      std::optional<TreeEntry>& stored = counterparts.emplace_back();
      if (entry) stored.emplace(local->relative_path, local->depth, *std::move(entry));
      CO_RETURN_IF_ERROR(co_await compare_next(stored ? 0 : -1, local, stored));
    }
  }

  struct OpenFile {
    SourceEntry local;
    std::string path;
    bool differs = false;
  };

  int compare_positions(const std::optional<SourceEntry>& local,
                        const std::optional<TreeEntry>& stored) const {
    if (!local || !stored) return local ? -1 : 1;
    return compare_walk_order(local->relative_path, stored->path);
  }

  void add_difference(std::string path, std::string reason) {
    differences_.add_failure(std::move(path), {ErrorCode::kSourceChanged, std::move(reason)});
  }

  Task<Result<>> compare_next(int order, const std::optional<SourceEntry>& local,
                              const std::optional<TreeEntry>& stored) {
    if (order < 0) {
      add_difference(local->relative_path, "is not in the upload");
    } else if (order > 0) {
      const bool is_directory = stored->entry.metadata.type == EntryType::kDirectory;
      if (source_.get_excluded().matches(stored->path, is_directory)) co_return {};
      add_difference(stored->path, "is not in the source");
    } else if (local->metadata.type != stored->entry.metadata.type) {
      add_difference(stored->path, "has another file type in the upload");
    } else if (local->metadata.link_target != stored->entry.metadata.link_target) {
      add_difference(stored->path, "has another link target in the upload");
    } else if (local->metadata.type == EntryType::kFile) {
      co_return co_await start_file(*local, *stored);
    }
    co_return {};
  }

  Task<Result<>> start_file(const SourceEntry& local, const TreeEntry& stored) {
    if (const uint64_t size = stored.entry.get_totals().size; size != local.size) {
      add_difference(stored.path,
                     fmt::format("has {} bytes, but {} in the upload", local.size, size));
      co_return {};
    }
    if (local.size == 0 && visit_piece_) co_await visit_piece_(local, 0, {});
    const auto file = std::make_shared<OpenFile>(local, stored.path);
    LeafCursor pieces(reader_, stored.entry);
    while (!file->differs) {
      CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces.read_next());
      if (!piece) break;
      co_await window_.start_task(piece->span.slice, check_piece(file, *piece));
    }
    co_return {};
  }

  Task<> check_piece(std::shared_ptr<OpenFile> file, Leaf piece) {
    const Result<bool> is_equal = co_await compare_piece(file->local, piece);
    if (!is_equal) {
      result_.set_result(std::unexpected(is_equal.error()));
    } else if (*is_equal) {
      on_progress_(piece.span.slice.length);
    } else if (!std::exchange(file->differs, true)) {
      add_difference(file->path, fmt::format("differs in the MiB at offset {}", piece.offset));
    }
  }

  Task<Result<bool>> compare_piece(const SourceEntry& local, const Leaf& piece) {
    auto read = [local, piece] {
      return read_source_uncached(local, piece.offset, piece.span.slice.length);
    };
    CO_ASSIGN_OR_RETURN(Payload plaintext,
                        co_await run_offloaded(loop_, WorkKind::kBlockingIo, std::move(read)));
    if (visit_piece_) co_await visit_piece_(local, piece.offset, plaintext);
    co_return co_await reader_.compare_piece(piece.span.slice, std::move(plaintext), visit_);
  }

  Task<Result<FailureList>> finish() {
    co_await window_.wait_for_all();
    CO_RETURN_IF_ERROR(co_await source_.check_unchanged(loop_));
    co_return std::move(differences_);
  }

  EventLoop& loop_;
  ArchiveReader& reader_;
  const SourceSnapshot& source_;
  ProgressCallback on_progress_;
  ChunkVisitor visit_;
  PieceVisitor visit_piece_;
  FailureList differences_;
  SharedResult<FailureList> result_;
  PieceWindow window_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<FailureList>> compare_tree(ArchiveReader& reader, Entry root,
                                       const SourceSnapshot& source, ProgressCallback on_progress,
                                       ChunkVisitor visit, PieceVisitor visit_piece,
                                       const StoredNames* names) {
  TreeComparison comparison(reader, source, std::move(on_progress), std::move(visit),
                            std::move(visit_piece));
  co_return co_await comparison.compare_root(std::move(root), names);
}

}  // namespace larkspur
