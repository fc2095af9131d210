#include "client/archive/earlier_layout.hpp"

#include "client/archive/same_content.hpp"
#include "client/archive/system_files.hpp"
#include "common/core/async.hpp"

namespace larkspur {
namespace {

// Bounds what is downloaded of the manifest of an unrelated tree.
constexpr uint64_t kMaxLeadingMismatchCount = 4096;

Task<Result<bool>> compare_first_piece(ArchiveReader& reader, SourceEntry local, Entry stored) {
  LeafCursor pieces(reader, stored);
  CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces.read_next());
  if (!piece) co_return false;
  auto read = [local, size = piece->span.slice.length]() -> Result<Payload> {
    PayloadBuffer buffer(size);
    RETURN_IF_ERROR(read_source_range(local, 0, buffer.get_span()));
    return std::move(buffer).to_payload();
  };
  CO_ASSIGN_OR_RETURN(Payload bytes,
                      co_await run_offloaded(reader.get_loop(), WorkKind::kBlockingIo, read));
  co_return co_await reader.compare_piece(piece->span.slice, std::move(bytes));
}

bool is_stored_metadata(const TreeEntry& stored) {
  const Metadata& metadata = stored.entry.metadata;
  const uint64_t size = metadata.type == EntryType::kDirectory ? 0 : stored.entry.get_totals().size;
  return is_system_metadata(metadata.name, metadata.type, size) ||
         is_in_system_metadata(stored.path, size);
}

// Returns whether the entry at `path` is one of `paths`, or below one.
bool is_covered(const std::set<std::string, std::less<>>& paths, std::string_view path) {
  const size_t separator_index = path.rfind('/');
  return paths.contains(path) ||
         (separator_index != path.npos && is_covered(paths, path.substr(0, separator_index)));
}

class LayoutMatcher {
 public:
  LayoutMatcher(ArchiveReader& reader, Entry root, const SourceSnapshot& source)
      : layout_{&reader, std::move(root)}, source_(source) {}

  Task<Result<std::optional<EarlierLayout>>> match_trees() {
    SourceWalker walker(layout_.reader->get_loop(), source_);
    CO_ASSIGN_OR_RETURN(auto local, co_await walker.read_next());
    for (TreeCursor cursor(*layout_.reader, layout_.root);
         unchanged_count_ > 0 || file_count_ < kMaxLeadingMismatchCount;) {
      CO_ASSIGN_OR_RETURN(const auto stored, co_await cursor.read_next());
      if (!stored) break;
      while (local && compare_walk_order(local->relative_path, stored->path) < 0) {
        CO_ASSIGN_OR_RETURN(local, co_await walker.read_next());
      }
      const EntryType type = stored->entry.metadata.type;
      const bool is_directory = type == EntryType::kDirectory;
      const bool is_present = local && local->relative_path == stored->path;
      if (is_present && local->metadata.type == type) {
        CO_RETURN_IF_ERROR(co_await add_common_entry(*local, stored->entry));
      } else if (!is_present && is_stored_metadata(*stored) &&
                 !source_.get_excluded().matches(stored->path, is_directory)) {
        metadata_paths_.push_back(stored->path);
      } else {
        drop_entry(*stored);
        if (is_directory) cursor.skip_directory();
      }
    }
    co_return finish_layout();
  }

 private:
  Task<Result<>> add_common_entry(const SourceEntry& local, const Entry& stored) {
    ++common_count_;
    if (local.metadata.type != EntryType::kFile) co_return {};
    ++file_count_;
    const bool has_same_size = local.size == stored.get_totals().size;
    const bool has_same_time =
        local.metadata.modification_time == stored.metadata.modification_time;
    layout_.is_complete &= has_same_size && has_same_time;
    if (!has_same_size) co_return {};
    // A copy or another time zone changes all times, but so does another card with equal frames.
    if (!has_same_time && !ignores_times_ && local.size > 0) {
      CO_ASSIGN_OR_RETURN(ignores_times_,
                          co_await compare_first_piece(*layout_.reader, local, stored));
    }
    if (has_same_time || ignores_times_ == true) ++unchanged_count_;
    co_return {};
  }

  void drop_entry(const TreeEntry& stored) {
    if (!is_stored_metadata(stored)) ++file_count_;
    std::string attributes_path = stored.path;
    attributes_path.insert(stored.path.rfind('/') + 1, kAppleDoublePrefix);
    layout_.dropped_paths.insert({stored.path, attributes_path});
  }

  std::optional<EarlierLayout> finish_layout() {
    if (metadata_paths_.empty() || unchanged_count_ == 0 ||
        2 * unchanged_count_ < std::min(file_count_, source_.get_file_count()))
      return std::nullopt;
    layout_.is_complete &= layout_.dropped_paths.empty();
    if (!layout_.is_complete) drop_deleted_metadata();
    layout_.is_complete &= common_count_ == source_.get_entry_count();
    return std::move(layout_);
  }

  // It may describe what the user has since removed from the source, as a thumbnail does.
  void drop_deleted_metadata() {
    std::set<std::string, std::less<>> present_paths;
    for (const Omission& item : source_.get_findings().system_metadata)
      present_paths.insert(item.path);
    for (const std::string& path : metadata_paths_) {
      if (!is_covered(present_paths, path)) layout_.dropped_paths.insert(path);
    }
  }

  EarlierLayout layout_;
  const SourceSnapshot& source_;
  std::vector<std::string> metadata_paths_;
  uint64_t common_count_ = 0;
  uint64_t file_count_ = 0;  // Of the stored tree, in which a dropped directory counts as one.
  uint64_t unchanged_count_ = 0;
  std::optional<bool> ignores_times_;
};

bool skip_dropped_entry(const EarlierLayout& layout, TreeCursor& cursor, const TreeEntry& stored) {
  if (!layout.dropped_paths.contains(stored.path)) return false;
  if (stored.entry.metadata.type == EntryType::kDirectory) cursor.skip_directory();
  return true;
}

std::optional<Payload> read_if_unchanged(const std::filesystem::path& path, const Entry& stored) {
  const auto status = platform::get_status(path, platform::FollowLink::kNo);
  if (!status || status->type != platform::FileType::kRegular ||
      stored.metadata.modification_time !=
          FileTime{status->modification_time.seconds, status->modification_time.nanoseconds}) {
    return std::nullopt;
  }
  const Result<std::string> bytes = read_file(path, stored.get_totals().size);
  if (!bytes || bytes->size() != stored.get_totals().size) return std::nullopt;
  return Payload::copy_from(*bytes);
}

}  // namespace

Task<Result<std::optional<EarlierLayout>>> match_layout(ArchiveReader& reader, Entry root,
                                                        const SourceSnapshot& source) {
  co_return co_await LayoutMatcher(reader, std::move(root), source).match_trees();
}

// The local file spares the download of its pack, and can restore that pack if it is lost.
Task<Result<Payload>> LayoutCursor::read_content(const TreeEntry& file) {
  const auto local = co_await run_offloaded(
      layout_.reader->get_loop(), WorkKind::kBlockingIo,
      std::bind_front(read_if_unchanged, source_.get_root() / file.path, file.entry));
  if (local) co_return *local;
  CO_ASSIGN_OR_RETURN(const std::string bytes,
                      co_await read_stored_file(*layout_.reader, file.entry));
  co_return Payload::copy_from(bytes);
}

Task<Result<std::optional<SourceEntry>>> LayoutCursor::read_before(
    std::optional<SourceEntry>& local) {
  while (true) {
    if (!next_) {
      CO_ASSIGN_OR_RETURN(next_, co_await cursor_.read_next());
    }
    if (!next_ || (local && compare_walk_order(local->relative_path, next_->path) < 0))
      co_return std::nullopt;
    const TreeEntry stored = *std::exchange(next_, {});
    const Metadata& metadata = stored.entry.metadata;
    if (skip_dropped_entry(layout_, cursor_, stored)) continue;
    if (local && local->relative_path == stored.path) {
      if (layout_.is_complete && metadata.type == EntryType::kDirectory)
        local->metadata.modification_time = metadata.modification_time;
      co_return std::nullopt;
    }
    SourceEntry entry{.relative_path = stored.path, .depth = stored.depth, .metadata = metadata};
    if (metadata.type != EntryType::kFile) co_return entry;
    const Result<Payload> content = co_await read_content(stored);
    // Lost metadata must not keep the footage from being saved.
    if (!content && is_missing_chunk(content.error().code)) continue;
    if (!content) co_return std::unexpected(content.error());
    entry.size = content->get_size();
    entry.fingerprint = std::hash<std::string_view>()(content->get_bytes());
    entry.read_range = [bytes = *content](uint64_t offset, size_t size) -> Result<Payload> {
      return bytes.get_slice(offset, size);
    };
    co_return entry;
  }
}

}  // namespace larkspur
