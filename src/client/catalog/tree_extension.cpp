#include "client/catalog/tree_extension.hpp"

#include "client/archive/same_content.hpp"
#include "client/archive/tree_update.hpp"
#include "client/mhl/history.hpp"

namespace larkspur {
namespace {

// An upload has at most a million files, but a few shared blocks can describe a hundred million.
constexpr uint64_t kMaxComparedEntryCount = 4'000'000;
constexpr uint64_t kMaxComparedSpanCount = 500'000;

bool is_same_span(const Span& left, const Span& right) {
  return is_same_slice(left.slice, right.slice) && left.totals == right.totals &&
         left.first_name == right.first_name;
}

bool has_same_spans(const Entry& left, const Entry& right) {
  return left.height == right.height && std::ranges::equal(left.spans, right.spans, is_same_span);
}

// Erases from both lists the inner blocks of each run that they share. The two ends of a run stay,
// because they show whether its names are in order with those of its neighbors.
void erase_shared_blocks(std::vector<Span>& earlier, std::vector<Span>& later) {
  std::vector<Span> kept_earlier;
  std::vector<Span> kept_later;
  size_t run_length = 0;
  for (std::span left(earlier), right(later); !left.empty() || !right.empty();) {
    const bool has_both = !left.empty() && !right.empty();
    const bool is_shared = has_both && is_same_span(left[0], right[0]);
    const bool is_left_first = has_both ? left[0].first_name < right[0].first_name : right.empty();
    run_length = is_shared ? run_length + 1 : 0;
    const auto keep_block = [&](std::span<Span>& blocks, std::vector<Span>& kept) {
      if (run_length > 2) kept.pop_back();
      kept.push_back(blocks[0]);
      blocks = blocks.subspan(1);
    };
    if (is_shared || is_left_first) keep_block(left, kept_earlier);
    if (is_shared || !is_left_first) keep_block(right, kept_later);
  }
  earlier = std::move(kept_earlier);
  later = std::move(kept_later);
}

// Each method returns kInvalidManifest for a difference.
class ExtensionCheck {
 public:
  ExtensionCheck(ArchiveReader& earlier_reader, ArchiveReader& reader)
      : earlier_reader_(earlier_reader), reader_(reader) {}

  Task<Result<>> check_links(Link earlier_link, Link link) {
    const Result<Entry> earlier = co_await earlier_reader_.open_entry({earlier_link, ""});
    if (!is_lost(earlier)) CO_RETURN_IF_ERROR(earlier);
    CO_ASSIGN_OR_RETURN(const Entry later, co_await reader_.open_entry({link, ""}));
    // Without a mirror, the loss of one chunk would hide all earlier entries.
    CO_RETURN_IF_ERROR(require_condition(link.record.mirror.has_value()));
    if (!earlier) co_return {};
    co_return co_await check_entry(*earlier, later, "", 0);
  }

  Task<Result<>> check_entry(const Entry& earlier, const Entry& later, std::string path,
                             size_t depth) {
    const Result<> result = co_await compare_entries(earlier, later, std::move(path), depth);
    co_return is_lost(result) ? Result<>() : result;
  }

 private:
  template <typename T>
  static bool is_lost(const Result<T>& result) {
    return !result && result.error().code == ErrorCode::kNotFound;
  }

  static Result<> require_condition(bool condition) {
    if (condition) return {};
    return make_manifest_error("it lacks or changes an earlier entry");
  }

  Task<Result<>> compare_entries(const Entry& earlier, const Entry& later, std::string path,
                                 size_t depth) {
    const bool is_directory = earlier.metadata.type == EntryType::kDirectory;
    const bool is_same = has_same_spans(earlier, later);
    if (!is_same && !is_directory) co_return co_await check_chain(earlier, later, path);
    Metadata metadata = later.metadata;
    if (is_directory) {
      metadata.modification_time = earlier.metadata.modification_time;
      metadata.attributes = earlier.metadata.attributes;
    }
    CO_RETURN_IF_ERROR(require_condition(metadata == earlier.metadata && depth <= kMaxTreeDepth));
    if (is_same) co_return {};
    Entry earlier_part{.metadata = earlier.metadata};
    Entry later_part{.metadata = later.metadata};
    CO_RETURN_IF_ERROR(
        co_await list_blocks(earlier_reader_, earlier.spans, earlier.height, earlier_part.spans));
    CO_RETURN_IF_ERROR(co_await list_blocks(reader_, later.spans, later.height, later_part.spans));
    erase_shared_blocks(earlier_part.spans, later_part.spans);
    CO_RETURN_IF_ERROR(co_await check_children(earlier_part, later_part, path, depth));
    co_return co_await check_lookups(later, later_part.spans);
  }

  // Appends the entry blocks below the `spans` of a directory to `blocks`.
  Task<Result<>> list_blocks(ArchiveReader& reader, const std::vector<Span>& spans, uint32_t height,
                             std::vector<Span>& blocks) {
    for (const Span& span : spans) {
      CO_RETURN_IF_ERROR(require_condition(++span_count_ <= kMaxComparedSpanCount));
      if (height == 0) {
        blocks.push_back(span);
        continue;
      }
      CO_ASSIGN_OR_RETURN(const auto children,
                          co_await reader.read_index_block(span, EntryType::kDirectory));
      CO_RETURN_IF_ERROR(
          require_condition(!children.empty() && children.front().first_name == span.first_name));
      CO_RETURN_IF_ERROR(co_await list_blocks(reader, children, height - 1, blocks));
    }
    co_return {};
  }

  Task<Result<>> check_children(const Entry& earlier, const Entry& later, const std::string& path,
                                size_t depth) {
    DirectoryCursor earlier_cursor(earlier_reader_, earlier);
    CO_ASSIGN_OR_RETURN(auto expected, co_await earlier_cursor.read_next());
    for (DirectoryCursor cursor(reader_, later);;) {
      CO_ASSIGN_OR_RETURN(const auto child, co_await cursor.read_next());
      if (!child) co_return require_condition(!expected);
      CO_RETURN_IF_ERROR(require_condition(++entry_count_ <= kMaxComparedEntryCount));
      const std::string& name = child->metadata.name;
      if (!expected || name != expected->metadata.name) continue;
      CO_RETURN_IF_ERROR(
          co_await check_entry(*expected, *child, fmt::format("{}/{}", path, name), depth + 1));
      CO_ASSIGN_OR_RETURN(expected, co_await earlier_cursor.read_next());
    }
  }

  // A wrong Span::first_name hides entries from a lookup, although a listing has them. A lookup
  // that finds the last name of a block finds all of its names.
  Task<Result<>> check_lookups(const Entry& directory, const std::vector<Span>& blocks) {
    for (const Span& span : blocks) {
      CO_ASSIGN_OR_RETURN(const EntryBlock block, co_await reader_.read_entry_block(span));
      CO_RETURN_IF_ERROR(require_condition(!block->empty()));
      // A listing skips an entry that repeats its predecessor's name, also in the next block.
      for (const Entry* entry : {&block->front(), &block->back()}) {
        CO_ASSIGN_OR_RETURN(const auto found,
                            co_await find_exact_child(reader_, directory, entry->metadata.name));
        CO_RETURN_IF_ERROR(require_condition(found && found->record == entry->record));
      }
    }
    co_return {};
  }

  Task<Result<>> check_chain(const Entry& earlier, const Entry& later, const std::string& path) {
    const auto is_small_file = [](const Entry& entry) {
      return entry.metadata.type == EntryType::kFile && entry.get_totals().size <= kPieceSize;
    };
    CO_RETURN_IF_ERROR(require_condition(mhl::is_chain_path(path) && is_small_file(earlier) &&
                                         is_small_file(later)));
    CO_ASSIGN_OR_RETURN(const std::string earlier_chain,
                        co_await read_stored_file(earlier_reader_, earlier));
    CO_ASSIGN_OR_RETURN(const std::string chain, co_await read_stored_file(reader_, later));
    co_return require_condition(mhl::extends_chain(chain, earlier_chain));
  }

  ArchiveReader& earlier_reader_;
  ArchiveReader& reader_;
  uint64_t entry_count_ = 0;
  uint64_t span_count_ = 0;
};

Result<bool> evaluate_check(const Result<>& result) {
  if (result || result.error().code == ErrorCode::kInvalidManifest) return result.has_value();
  return std::unexpected(result.error());
}

}  // namespace

Task<Result<bool>> is_tree_extension(ArchiveReader& earlier_reader, Link earlier_link,
                                     ArchiveReader& reader, Link link) {
  ExtensionCheck check(earlier_reader, reader);
  co_return evaluate_check(co_await check.check_links(std::move(earlier_link), std::move(link)));
}

Task<Result<bool>> is_directory_extension(ArchiveReader& reader, Entry earlier, Entry later) {
  ExtensionCheck check(reader, reader);
  co_return evaluate_check(co_await check.check_entry(earlier, later, "", 0));
}

}  // namespace larkspur
