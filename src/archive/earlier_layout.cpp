#include "archive/earlier_layout.hpp"

#include "archive/same_content.hpp"
#include "archive/system_files.hpp"
#include "core/async.hpp"

namespace larkspur {
namespace {

// Modes depend on how a card is mounted, and system metadata changes the time of its directory.
bool is_same_entry(const SourceEntry& local, const Entry& stored) {
  if (local.metadata.type != stored.metadata.type) return false;
  return local.metadata.type != EntryType::kFile ||
         (local.size == stored.get_totals().size &&
          local.metadata.modification_time == stored.metadata.modification_time);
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
  SourceWalker walker(reader.get_loop(), source);
  CO_ASSIGN_OR_RETURN(auto local, co_await walker.read_next());
  uint64_t common_count = 0;
  bool has_metadata = false;
  for (TreeCursor cursor(reader, root);;) {
    CO_ASSIGN_OR_RETURN(const auto stored, co_await cursor.read_next());
    if (!stored) break;
    while (local && compare_walk_order(local->relative_path, stored->path) < 0) {
      CO_ASSIGN_OR_RETURN(local, co_await walker.read_next());
    }
    if (local && local->relative_path == stored->path) {
      if (!is_same_entry(*local, stored->entry)) co_return std::nullopt;
      ++common_count;
      continue;
    }
    const Metadata& metadata = stored->entry.metadata;
    const bool is_directory = metadata.type == EntryType::kDirectory;
    const uint64_t size = is_directory ? 0 : stored->entry.get_totals().size;
    has_metadata = is_system_metadata(metadata.name, metadata.type, size) ||
                   is_in_system_metadata(stored->path, size);
    if (!has_metadata || source.get_excluded().matches(stored->path, is_directory))
      co_return std::nullopt;
  }
  if (!has_metadata) co_return std::nullopt;
  co_return EarlierLayout{&reader, std::move(root), common_count == source.get_entry_count()};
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
