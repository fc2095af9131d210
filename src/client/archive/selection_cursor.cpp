#include "client/archive/selection_cursor.hpp"

namespace larkspur {
namespace {

bool is_directory(const Entry& entry) { return entry.metadata.type == EntryType::kDirectory; }

}  // namespace

Task<Result<std::optional<TreeEntry>>> SelectionCursor::read_next() {
  while (pending_.empty() || !is_pending_selected_) {
    CO_ASSIGN_OR_RETURN(auto item, co_await cursor_.read_next());
    if (!item) co_return std::nullopt;
    while (!pending_.empty() && pending_.back().depth >= item->depth) pending_.pop_back();
    is_pending_selected_ = item->depth == 0 || included_.is_empty() ||
                           included_.matches(item->path, is_directory(item->entry));
    if (!is_pending_selected_ && is_directory(item->entry) &&
        !included_.may_match_below(item->path)) {
      cursor_.skip_directory();
    }
    pending_.push_back(*std::move(item));
  }
  TreeEntry item = std::move(pending_.front());
  pending_.pop_front();
  co_return item;
}

void SelectionCursor::skip_directory() {
  for (; !pending_.empty(); pending_.pop_back()) {
    if (is_directory(pending_.back().entry)) cursor_.skip_directory();
  }
  cursor_.skip_directory();
}

Task<Result<Totals>> sum_included(ArchiveReader& reader, Entry root, PathPatterns included) {
  if (included.is_empty() || (!is_directory(root) && included.matches(root.metadata.name))) {
    co_return root.get_totals();
  }
  Totals totals;
  bool is_complete = true;
  SelectionCursor cursor(reader, std::move(root), std::move(included));
  while (true) {
    const auto item = co_await cursor.read_next();
    if (!item) {
      const ErrorCode code = item.error().code;
      if (!is_missing_chunk(code) && code != ErrorCode::kInvalidManifest) {
        co_return std::unexpected(item.error());
      }
      is_complete = false;
    } else if (!*item) {
      break;
    } else if (const Entry& entry = (*item)->entry; (*item)->depth > 0) {
      totals += {is_directory(entry) ? 0 : entry.get_totals().size, 1};
    }
  }
  if (totals.entry_count > 0 || !is_complete) co_return totals;
  co_return make_error(ErrorCode::kNotFound,
                       "--include matches no path of this link; letter case matters, and "
                       "`larkspur ls LINK` lists the paths");
}

}  // namespace larkspur
