#include "client/archive/same_content.hpp"

#include "client/archive/parity_audit.hpp"
#include "client/archive/range_reader.hpp"
#include "client/archive/system_files.hpp"

namespace larkspur {
namespace {

// Equal keys would prove equal content, but not that the chunks of both entries exist.
bool has_same_slices(const Entry& left, const Entry& right, bool compares_redundancy) {
  const auto get_fields = [](const Span& span) {
    return std::tie(span.slice, span.totals, span.first_name);
  };
  return left.height == right.height &&
         std::ranges::equal(left.spans, right.spans, {}, get_fields, get_fields) &&
         (!compares_redundancy ||
          std::ranges::equal(left.spans, right.spans, is_same_slice, &Span::slice, &Span::slice));
}

Task<Result<std::vector<Slice>>> list_pieces(ArchiveReader& reader, const Entry& file) {
  std::vector<Slice> pieces;
  for (LeafCursor cursor(reader, file);;) {
    CO_ASSIGN_OR_RETURN(const auto leaf, co_await cursor.read_next());
    if (!leaf) co_return pieces;
    pieces.push_back(leaf->span.slice);
  }
}

Task<Result<std::string>> read_tail(ArchiveReader& reader, std::span<const Slice> pieces) {
  std::string tail;
  for (const Slice& piece : pieces) {
    CO_ASSIGN_OR_RETURN(const Payload bytes, co_await reader.read_piece(piece));
    tail += bytes.get_bytes();
  }
  co_return tail;
}

// Requires equal sizes. A key identifies a full piece, whereas a tail may be split anywhere.
Task<Result<bool>> has_same_bytes(ArchiveReader& reader, const Entry& left, const Entry& right) {
  CO_ASSIGN_OR_RETURN(const auto left_pieces, co_await list_pieces(reader, left));
  CO_ASSIGN_OR_RETURN(const auto right_pieces, co_await list_pieces(reader, right));
  size_t index = 0;
  for (; index < std::min(left_pieces.size(), right_pieces.size()); ++index) {
    const Slice& piece = left_pieces[index];
    if (piece.key != right_pieces[index].key) {
      if (piece.length == kPieceSize) co_return false;
      break;
    }
    if (piece == right_pieces[index]) continue;
    // A team's writer can give the right key to other bytes.
    CO_ASSIGN_OR_RETURN(const Payload left_bytes, co_await reader.read_piece(piece));
    CO_ASSIGN_OR_RETURN(const Payload right_bytes, co_await reader.read_piece(right_pieces[index]));
    if (left_bytes.get_bytes() != right_bytes.get_bytes()) co_return false;
  }
  CO_ASSIGN_OR_RETURN(const std::string left_tail,
                      co_await read_tail(reader, std::span(left_pieces).subspan(index)));
  CO_ASSIGN_OR_RETURN(const std::string right_tail,
                      co_await read_tail(reader, std::span(right_pieces).subspan(index)));
  co_return left_tail == right_tail;
}

// System metadata changes the time and the totals of its directory.
bool has_same_metadata(const TreeEntry& left, const TreeEntry& right) {
  const Metadata& first = left.entry.metadata;
  const Metadata& second = right.entry.metadata;
  if (left.path != right.path || first.type != second.type) return false;
  if (first.type == EntryType::kDirectory) return left.depth == 0 || first.mode == second.mode;
  return left.entry.get_totals() == right.entry.get_totals() &&
         (left.depth == 0 || first == second);
}

// Returns the next entry of `cursor` that has the path of `counterpart` or is no system metadata.
Task<Result<std::optional<TreeEntry>>> read_comparable(
    TreeCursor& cursor, const std::optional<TreeEntry>& counterpart) {
  while (true) {
    CO_ASSIGN_OR_RETURN(auto item, co_await cursor.read_next());
    if (!item || (counterpart && item->path == counterpart->path) ||
        !skip_system_metadata(cursor, *item)) {
      co_return item;
    }
  }
}

// Without `parity_audit` it compares the bytes of the files, and otherwise audits those of `left`.
Task<Result<bool>> compare_trees(ArchiveReader& reader, Entry left, Entry right,
                                 ParityAudit* parity_audit, std::string source_path) {
  TreeCursor left_cursor(reader, std::move(left));
  TreeCursor right_cursor(reader, std::move(right));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto right_item, co_await right_cursor.read_next());
    CO_ASSIGN_OR_RETURN(const auto left_item, co_await read_comparable(left_cursor, right_item));
    if (!left_item || !right_item) co_return !left_item && !right_item;
    const Entry& first = left_item->entry;
    const Entry& second = right_item->entry;
    if (!has_same_metadata(*left_item, *right_item)) co_return false;
    if (first.metadata.type != EntryType::kFile ||
        has_same_slices(first, second, parity_audit != nullptr))
      continue;
    auto check = parity_audit == nullptr
                     ? has_same_bytes(reader, first, second)
                     : parity_audit->add_file(
                           first, join_path(split_path(source_path + "/" + right_item->path)));
    CO_ASSIGN_OR_RETURN(const bool is_same, co_await check);
    if (!is_same) co_return false;
  }
}

}  // namespace

bool is_same_slice(const Slice& left, const Slice& right) {
  if (left != right || left.mirror != right.mirror) return false;
  if (!left.stripe || !right.stripe) return left.stripe == right.stripe;
  return *left.stripe == *right.stripe && left.stripe->mirror == right.stripe->mirror;
}

Task<Result<bool>> has_same_content(ArchiveReader& reader, Entry left, Entry right,
                                    ParityAudit* parity_audit, std::string source_path) {
  if (left.metadata.type == right.metadata.type &&
      has_same_slices(left, right, parity_audit != nullptr))
    co_return true;
  CO_ASSIGN_OR_RETURN(const bool is_same, co_await compare_trees(reader, left, right, nullptr, ""));
  if (!is_same || parity_audit == nullptr) co_return is_same;
  const Result<bool> has_stripes =
      co_await compare_trees(reader, left, right, parity_audit, source_path);
  // A stripe that stayed open would count for the next comparison.
  CO_ASSIGN_OR_RETURN(const bool has_parity, co_await parity_audit->finish_stripes());
  co_return has_stripes ? Result<bool>(*has_stripes && has_parity) : has_stripes;
}

Task<Result<std::string>> read_stored_file(ArchiveReader& reader, Entry file) {
  std::string bytes;
  for (RangeReader range(reader, file, 0, file.get_totals().size);;) {
    CO_ASSIGN_OR_RETURN(const Payload part, co_await range.read_next(1));
    if (part.get_size() == 0) co_return bytes;
    bytes += part.get_bytes();
  }
}

}  // namespace larkspur
