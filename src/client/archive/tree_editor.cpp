#include "client/archive/tree_editor.hpp"

#include "client/archive/tree_writer.hpp"

namespace larkspur {
namespace {

// The first span keeps `lowest_name`, so that the ranges still cover every name.
void split_range(EditedEntry& directory, const std::string& lowest_name, std::vector<Span> spans,
                 uint32_t height) {
  for (Span& span : spans) {
    const std::string name = &span == spans.data() ? lowest_name : span.first_name;
    directory.ranges[name] = {std::move(span), height};
  }
}

Task<Result<PayloadBuffer>> copy_pieces(std::vector<FilePiece> pieces, uint32_t size) {
  PayloadBuffer buffer(size);
  auto output = buffer.get_span().begin();
  for (const FilePiece& piece : pieces) {
    const std::string_view content = static_cast<const Payload*>(piece.file.get())->get_bytes();
    output = std::ranges::copy(content.substr(piece.file_offset, piece.size), output).out;
  }
  co_return buffer;
}

Task<> write_entry(TreeWriter& writer, const EditedEntry& edited, size_t depth) {
  if (edited.content) {
    co_return co_await writer.add_entry(edited.entry.metadata, depth, edited.content->get_size(),
                                        std::make_shared<Payload>(*edited.content));
  }
  if (!edited.is_directory()) co_return co_await writer.add_stored_entry(edited.entry, depth);
  co_await writer.add_entry(edited.entry.metadata, depth, 0, nullptr);
  auto child = edited.children.begin();
  for (const auto& [lowest_name, stored] : edited.ranges) {
    for (; child != edited.children.end() && child->first < lowest_name; ++child)
      co_await write_entry(writer, child->second, depth + 1);
    if (stored) co_await writer.add_stored_span(stored->span, stored->height, depth + 1);
  }
  for (; child != edited.children.end(); ++child)
    co_await write_entry(writer, child->second, depth + 1);
}

}  // namespace

EditedEntry EditedEntry::from_stored(Entry entry) {
  EditedEntry edited{std::move(entry)};
  if (edited.is_directory())
    split_range(edited, "", std::exchange(edited.entry.spans, {}), edited.entry.height);
  return edited;
}

EditedEntry EditedEntry::make_directory(std::string name) {
  return {{.metadata = {.name = std::move(name), .type = EntryType::kDirectory, .mode = 0755}}};
}

bool EditedEntry::is_empty_directory() const {
  return is_directory() && children.empty() &&
         std::ranges::none_of(ranges, [](const auto& range) { return range.second.has_value(); });
}

uint64_t EditedEntry::compute_size() const {
  uint64_t size = content ? content->get_size() : entry.get_totals().size;
  for (const auto& [name, stored] : ranges) size += stored ? stored->span.totals.size : 0;
  for (const auto& [name, child] : children) size += child.compute_size();
  return size;
}

Task<Result<EditedEntry*>> TreeEditor::load_child(EditedEntry& directory, const std::string& name) {
  while (true) {
    auto& [lowest_name, stored] = *std::prev(directory.ranges.upper_bound(name));
    if (!stored) break;
    if (stored->height > 0) {
      CO_ASSIGN_OR_RETURN(auto spans,
                          co_await reader_.read_index_block(stored->span, EntryType::kDirectory));
      const uint32_t height = std::exchange(stored, std::nullopt)->height;
      split_range(directory, lowest_name, std::move(spans), height - 1);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const EntryBlock block, co_await reader_.read_entry_block(stored->span));
    for (const Entry& entry : *block) {
      if (entry.defect) co_return std::unexpected(*entry.defect);
    }
    for (const Entry& entry : *block)
      directory.children.emplace(entry.metadata.name, EditedEntry::from_stored(entry));
    stored.reset();
  }
  const auto child = directory.children.find(name);
  co_return child == directory.children.end() ? nullptr : &child->second;
}

Task<Result<EditedEntry*>> TreeEditor::find_entry(PathNames path) {
  EditedEntry* entry = &root_;
  for (const std::string& name : path) {
    CO_ASSIGN_OR_RETURN(entry, co_await load_child(*entry, name));
    if (entry == nullptr) break;
  }
  co_return entry;
}

Task<Result<EditedEntry*>> TreeEditor::ensure_directory(PathNames path) {
  EditedEntry* directory = &root_;
  for (; directory->is_directory(); path = path.subspan(1)) {
    if (path.empty()) co_return directory;
    const std::string& name = path.front();
    CO_RETURN_IF_ERROR(co_await load_child(*directory, name));
    directory = &directory->children.emplace(name, EditedEntry::make_directory(name)).first->second;
  }
  co_return make_error(ErrorCode::kAlreadyExists, "'{}' exists and is not a directory",
                       directory->entry.metadata.name);
}

Task<Result<>> TreeEditor::set_entry(PathNames path, EditedEntry entry) {
  CO_ASSIGN_OR_RETURN(EditedEntry* const parent,
                      co_await ensure_directory(path.first(path.size() - 1)));
  CO_RETURN_IF_ERROR(co_await load_child(*parent, path.back()));
  entry.entry.metadata.name = path.back();
  parent->children.insert_or_assign(path.back(), std::move(entry));
  co_return {};
}

Task<Result<EditedEntry>> TreeEditor::take_entry(PathNames path) {
  CO_ASSIGN_OR_RETURN(const EditedEntry* const entry, co_await find_entry(path));
  if (entry == nullptr)
    co_return make_error(ErrorCode::kNotFound, "the project has no path '{}'", join_path(path));
  CO_ASSIGN_OR_RETURN(EditedEntry* const parent, co_await find_entry(path.first(path.size() - 1)));
  co_return std::move(parent->children.extract(path.back()).mapped());
}

Task<Result<Link>> TreeEditor::write_root(TreeWriter& writer) const {
  co_await write_entry(writer, root_, 0);
  co_await writer.finish_content();
  co_return co_await writer.finish_manifest();
}

Task<Result<Link>> TreeEditor::write_tree(WriteContext context) const {
  TreeWriter writer(context, copy_pieces);
  writer.enable_small_blocks();
  co_return co_await writer.run_task(write_root(writer));
}

}  // namespace larkspur
