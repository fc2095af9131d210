#include "client/archive/graft.hpp"

#include <map>

#include "client/archive/manifest_writer.hpp"
#include "client/archive/same_content.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

// Names that differ only in letter case could not both be restored to a card's file system.
auto find_child(const std::vector<Entry>& children, std::string_view name) {
  return std::ranges::find(children, fold_case(name),
                           [](const Entry& child) { return fold_case(child.metadata.name); });
}

// For the many lookups of numbered names.
std::map<std::string, const Entry*> index_children(const std::vector<Entry>& children) {
  std::map<std::string, const Entry*> index;
  for (const Entry& child : children) index.try_emplace(fold_case(child.metadata.name), &child);
  return index;
}

// A copy is larger than `size` only by the system metadata that releases up to 0.3.0 have saved.
// Each candidate costs a download, so only the smallest of the larger ones stay.
void filter_by_size(std::vector<const Entry*>& candidates, uint64_t size) {
  constexpr size_t kMaxLargerCount = 8;
  std::vector<uint64_t> larger_sizes;
  for (const Entry* candidate : candidates) {
    if (candidate->get_totals().size > size) larger_sizes.push_back(candidate->get_totals().size);
  }
  std::ranges::sort(larger_sizes);
  const uint64_t max_size =
      larger_sizes.size() > kMaxLargerCount ? larger_sizes[kMaxLargerCount - 1] : UINT64_MAX;
  std::erase_if(candidates, [&](const Entry* candidate) {
    return candidate->get_totals().size < size || candidate->get_totals().size > max_size;
  });
}

// Keeps the chunks of a manifest in memory, in the variants that the link `expected` names.
class ReplaySink final : public ChunkSink {
 public:
  explicit ReplaySink(const Link& expected) : record_(expected.record) {}

  Task<Semaphore::Permit> reserve_chunk() override { co_return Semaphore::Permit(); }

  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback /*on_paid*/) override {
    ChunkReference reference{address, 0};
    for (const ChunkReference& named : {record_.chunk, record_.mirror.value_or(record_.chunk)}) {
      if (compute_chunk_address(apply_variant(chunk, named.variant).get_bytes()) == named.address) {
        reference = named;
      }
    }
    chunks_[reference.address] = apply_variant(chunk, reference.variant);
    co_return reference;
  }

  const std::map<ChunkAddress, Payload>& get_chunks() const { return chunks_; }

 private:
  Slice record_;
  std::map<ChunkAddress, Payload> chunks_;
};

bool is_unverified_name(std::string_view name, const Metadata& original) {
  return fold_case(name).starts_with(
      fold_case(original.name.substr(0, find_extension(original)).append(kUnverifiedLabel)));
}

}  // namespace

Task<Result<GraftPoint>> GraftPoint::open(ArchiveReader& reader, std::optional<Link> root,
                                          std::string root_name, std::string path) {
  const std::vector<std::string> names = split_path(path);
  if (names.size() > kMaxProjectPathDepth || !is_valid_name(root_name) ||
      !std::ranges::all_of(names,
                           [](const auto& name) { return is_valid_name(name, kMaxNameSize); })) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "'{}{}' is not a name followed by at most {} names of directories",
                         root_name, path, kMaxProjectPathDepth);
  }
  GraftPoint point;
  point.reader_ = &reader;
  point.root_ = root;
  std::optional<Entry> existing;
  if (root) {
    CO_ASSIGN_OR_RETURN(existing, co_await reader.open_entry({*root, ""}));
    point.blocks_[root->record.chunk.address] = root->record;
  }
  CO_RETURN_IF_ERROR(
      co_await point.enter_directory(reader, std::exchange(existing, {}), root_name));
  for (const std::string& name : names) {
    std::vector<Entry>& siblings = point.directories_.back().children;
    auto child = std::ranges::find(std::as_const(siblings), name,
                                   [](const Entry& entry) { return entry.metadata.name; });
    if (child == siblings.end()) child = find_child(siblings, name);
    if (child != siblings.end()) {
      existing = *child;
      siblings.erase(child);
    }
    CO_RETURN_IF_ERROR(co_await point.enter_directory(reader, std::exchange(existing, {}), name));
    point.path_prefix_ += point.directories_.back().metadata.name + "/";
  }
  co_return point;
}

Task<Result<>> GraftPoint::enter_directory(ArchiveReader& reader, std::optional<Entry> existing,
                                           std::string name) {
  // A new directory has no time, so that a retry writes the same chunks.
  const Entry entry = existing.value_or(
      Entry{.metadata = {.name = name, .type = EntryType::kDirectory, .mode = 0755}});
  if (entry.metadata.type != EntryType::kDirectory) {
    co_return make_error(ErrorCode::kAlreadyExists, "'{}' exists and is not a directory", name);
  }
  directories_.push_back({entry.metadata});
  stored_directory_ = std::move(existing);
  for (const Span& span : entry.spans) blocks_[span.slice.chunk.address] = span.slice;
  DirectoryCursor cursor(reader, entry);
  while (true) {
    CO_ASSIGN_OR_RETURN(auto child, co_await cursor.read_next());
    if (!child) co_return {};
    blocks_[child->record.chunk.address] = child->record;
    directories_.back().children.push_back(std::move(*child));
  }
}

Task<Result<std::optional<Entry>>> GraftPoint::find_copy(const Entry& entry) const {
  const std::vector<Entry>& siblings = directories_.back().children;
  std::vector<const Entry*> candidates;
  const std::string extension =
      fold_case(entry.metadata.name.substr(find_extension(entry.metadata)));
  for (const Entry& sibling : siblings) {
    const std::string& name = sibling.metadata.name;
    if (is_unverified_name(name, entry.metadata) && fold_case(name).ends_with(extension)) {
      candidates.push_back(&sibling);
    }
  }
  // Each labeled copy may have left a gap in the numbers. These copies are tried last.
  const size_t labeled_count = candidates.size();
  const auto siblings_by_name = index_children(siblings);
  size_t gap_count = 0;
  for (int number = 1; gap_count <= labeled_count; ++number) {
    const auto sibling =
        siblings_by_name.find(fold_case(format_numbered_name(entry.metadata, number)));
    if (sibling == siblings_by_name.end()) {
      ++gap_count;
    } else {
      candidates.insert(candidates.end() - static_cast<ptrdiff_t>(labeled_count), sibling->second);
    }
  }
  filter_by_size(candidates, entry.get_totals().size);
  for (const Entry* candidate : candidates) {
    // An earlier copy that can no longer be read is no reason to omit this one.
    const Result<bool> is_same =
        co_await has_same_content(*reader_, *candidate, entry, parity_audit_.get());
    if (!is_same && !is_unreadable_entry(is_same.error().code))
      co_return std::unexpected(is_same.error());
    if (is_same && *is_same) co_return *candidate;
  }
  co_return std::nullopt;
}

Task<Result<LinkPath>> GraftPoint::add_entry(WriteContext context, Entry entry) const {
  CO_ASSIGN_OR_RETURN(const auto copy, co_await find_copy(entry));
  if (!copy) co_return co_await insert_entry(context, std::move(entry), "");
  CO_RETURN_IF_ERROR(co_await restore_blocks());
  co_return LinkPath{*root_, path_prefix_ + copy->metadata.name};
}

Task<Result<>> GraftPoint::restore_blocks() const {
  for (const auto& [address, block] : blocks_) {
    CO_RETURN_IF_ERROR(co_await reader_->get_chunk_loader().restore_manifest_chunk(block));
  }
  co_return {};
}

Task<Result<GraftPoint::Merge>> GraftPoint::merge_entries(WriteContext context, Entry additions,
                                                          MergeContext merge_context) const {
  Merge merge{{{additions.record}, path_prefix_}, additions.get_totals().size};
  if (!path_prefix_.empty()) merge.location.path.pop_back();
  const Metadata& metadata = directories_.back().metadata;
  ChangedEntry changed{stored_directory_.value_or(additions)};
  if (stored_directory_) {
    merge_context.parity_audit = parity_audit_.get();
    CO_RETURN_IF_ERROR(co_await merge_directory(*reader_, changed, additions, merge_context));
    merge.added_size = changed.added_size;
    if (changed.children.empty()) {
      CO_RETURN_IF_ERROR(co_await restore_blocks());
      merge.location.link = *root_;
      co_return merge;
    }
  } else if (path_prefix_.empty() && !metadata.modification_time) {
    co_return merge;
  }
  changed.entry.metadata.name = metadata.name;
  if (metadata.modification_time)
    changed.entry.metadata.modification_time = metadata.modification_time;
  CO_ASSIGN_OR_RETURN(merge.location.link,
                      co_await write_directories(context, directories_.size() - 1, changed));
  co_return merge;
}

Task<Result<LinkPath>> GraftPoint::label_entry(WriteContext context, Entry entry,
                                               bool is_verified) const {
  CO_ASSIGN_OR_RETURN(auto copy, co_await find_copy(entry));
  if (!copy) {
    co_return make_error(ErrorCode::kNotFound, "the project has no readable copy of '{}'",
                         entry.metadata.name);
  }
  const std::string name = std::exchange(copy->metadata.name, entry.metadata.name);
  if (is_unverified_name(name, entry.metadata) != is_verified) {
    co_return LinkPath{*root_, path_prefix_ + name};
  }
  GraftPoint point = *this;
  std::erase_if(point.directories_.back().children,
                [&](const Entry& sibling) { return sibling.metadata.name == name; });
  co_return co_await point.insert_entry(context, *copy, is_verified ? "" : kUnverifiedLabel);
}

Task<Result<LinkPath>> GraftPoint::insert_entry(const WriteContext& context, Entry entry,
                                                std::string_view label) const {
  const auto siblings_by_name = index_children(directories_.back().children);
  const Metadata original = entry.metadata;
  for (int number = 1;; ++number) {
    entry.metadata.name = format_numbered_name(original, number, label);
    if (!siblings_by_name.contains(fold_case(entry.metadata.name))) break;
  }
  if (!is_valid_name(entry.metadata.name, kMaxNameSize)) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "'{}' exists, and is too long for a number to be added", original.name);
  }
  CO_ASSIGN_OR_RETURN(const Link link,
                      co_await write_directories(context, directories_.size(), {entry}));
  co_return LinkPath{link, path_prefix_ + entry.metadata.name};
}

Task<Result<bool>> GraftPoint::restore_addition(const CipherKey& secret_key, Entry entry,
                                                Link expected) const {
  ReplaySink sink(expected);
  const WriteContext context{reader_->get_loop(), sink, secret_key};
  CO_ASSIGN_OR_RETURN(LinkPath location, co_await add_entry(context, entry));
  if (location.link == root_) {
    const bool has_label =
        is_unverified_name(location.path.substr(path_prefix_.size()), entry.metadata);
    CO_ASSIGN_OR_RETURN(location, co_await label_entry(context, entry, has_label));
  }
  if (location.link != expected) co_return false;
  for (const auto& [address, chunk] : sink.get_chunks()) {
    CO_RETURN_IF_ERROR(co_await reader_->get_source().restore_chunk(address, chunk));
  }
  co_return true;
}

Task<Result<Link>> GraftPoint::write_directories(const WriteContext& context,
                                                 size_t directory_count,
                                                 const ChangedEntry& new_entry) const {
  ChunkWriter chunks(context.loop, context.sink, context.secret_key, context.on_progress,
                     [](const Error& /*error*/) {});
  ManifestWriter manifest(context.loop, chunks, context.secret_key);
  // For each directory, the children that follow the path in walk order.
  std::vector<std::span<const Entry>> later_children;
  for (size_t depth = 0; depth < directory_count; ++depth) {
    CO_RETURN_IF_ERROR(co_await manifest.add_entry(directories_[depth].metadata, depth));
    const Metadata& next =
        depth + 1 < directory_count ? directories_[depth + 1].metadata : new_entry.entry.metadata;
    std::span<const Entry> children = directories_[depth].children;
    for (; !children.empty() && children.front().metadata.name < next.name;
         children = children.subspan(1)) {
      CO_RETURN_IF_ERROR(co_await manifest.add_stored_entry(children.front(), depth + 1));
    }
    later_children.push_back(children);
  }
  CO_RETURN_IF_ERROR(co_await write_changed_entry(*reader_, manifest, new_entry, directory_count));
  for (; !later_children.empty(); later_children.pop_back()) {
    for (const Entry& child : later_children.back()) {
      CO_RETURN_IF_ERROR(co_await manifest.add_stored_entry(child, later_children.size()));
    }
  }
  co_return co_await manifest.finish();
}

}  // namespace larkspur
