#include "archive/same_content.hpp"

namespace larkspur {
namespace {

// Keys derive from the content, whereas a block's address also depends on the root's name and time.
bool has_same_keys(const Entry& left, const Entry& right) {
  const auto get_key = [](const Span& span) { return span.slice.key; };
  return std::ranges::equal(left.spans, right.spans, {}, get_key, get_key);
}

// Returns the keys of the full pieces of `file`, which identify them, and then its tail.
Task<Result<std::string>> summarize_file(ArchiveReader& reader, const Entry& file) {
  std::string summary;
  for (LeafCursor pieces(reader, file);;) {
    CO_ASSIGN_OR_RETURN(const auto leaf, co_await pieces.read_next());
    if (!leaf) co_return summary;
    const Slice& piece = leaf->span.slice;
    if (piece.length == kPieceSize) {
      summary += piece.key.get_view();
    } else {
      CO_ASSIGN_OR_RETURN(const Payload bytes, co_await reader.read_piece(piece));
      summary += bytes.get_bytes();
    }
  }
}

}  // namespace

Task<Result<bool>> has_same_content(ArchiveReader& reader, Entry left, Entry right) {
  if (left.metadata.type == right.metadata.type && has_same_keys(left, right)) co_return true;
  TreeCursor left_cursor(reader, std::move(left));
  TreeCursor right_cursor(reader, std::move(right));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto left_item, co_await left_cursor.read_next());
    CO_ASSIGN_OR_RETURN(const auto right_item, co_await right_cursor.read_next());
    if (!left_item || !right_item) co_return !left_item && !right_item;
    const Entry& first = left_item->entry;
    const Entry& second = right_item->entry;
    if (left_item->path != right_item->path || first.metadata.type != second.metadata.type ||
        first.get_totals() != second.get_totals() ||
        (left_item->depth > 0 && first.metadata != second.metadata)) {
      co_return false;
    }
    if (first.metadata.type != EntryType::kFile || has_same_keys(first, second)) continue;
    CO_ASSIGN_OR_RETURN(const std::string first_summary, co_await summarize_file(reader, first));
    CO_ASSIGN_OR_RETURN(const std::string second_summary, co_await summarize_file(reader, second));
    if (first_summary != second_summary) co_return false;
  }
}

}  // namespace larkspur
