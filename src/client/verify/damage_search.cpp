#include "client/verify/damage_search.hpp"

#include "common/core/hash.hpp"
#include "common/protocol/signing.hpp"
#include "wire/home.pb.h"

namespace larkspur {
namespace {

// The manifest of a smaller file is read in less time than a stored result saves.
constexpr uint64_t kMinCachedFileSize = 1024 * kMiB;

Digest hash_prefixes(const AddressPrefixes& prefixes) {
  std::string bytes;
  for (const uint64_t prefix : prefixes) bytes += encode_big_endian(prefix);
  return compute_sha256({bytes});
}

std::string serialize_spans(const Entry& entry) {
  std::string bytes = "spans ";
  for (const Span& span : entry.spans) {
    const Slice& slice = span.slice;
    bytes += slice.chunk.address.to_bytes() + slice.key.to_bytes() +
             slice.get_stripe_key().to_bytes() +
             slice.mirror.value_or(slice.chunk).address.to_bytes();
  }
  return bytes;
}

void add_child_paths(DamagedPaths& paths, const Entry& child, const DamagedPaths& child_paths) {
  for (const std::string& path : child_paths)
    paths.insert(child.metadata.name + (path.empty() ? "" : "/") + path);
}

}  // namespace

DamageSearch::DamageSearch(Job& job, AddressPrefixes chunks)
    : job_(job), chunks_(std::move(chunks)), chunks_digest_(hash_prefixes(chunks_)) {}

ArchiveReader DamageSearch::create_reader() {
  return {job_.get_loop(), source_,
          [this](const Slice& block) { has_damaged_block_ |= is_damaged(block); }};
}

bool DamageSearch::is_damaged(const ChunkAddress& address) const {
  return std::ranges::binary_search(chunks_, address.get_prefix());
}

bool DamageSearch::is_damaged(const Slice& slice) const {
  return is_damaged(slice.chunk.address) || (slice.mirror && is_damaged(slice.mirror->address));
}

Task<Result<DamagedPaths>> DamageSearch::run_cached(std::string key,
                                                    Task<Result<DamagedPaths>> search) {
  if (chunks_.empty()) co_return {};
  const Digest id = compute_sha256({chunks_digest_.get_view(), key});
  const auto read_result = [id](sqlite::Database& database) -> Result<std::optional<DamagedPaths>> {
    std::optional<DamagedPaths> paths;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT paths FROM damage_searches WHERE id = ?", {id}, [&](const sqlite::Row& row) {
          const auto list = parse_message<wire::FileList>(row.get_bytes(0));
          if (!list) return;
          paths.emplace();
          for (const wire::FileList::File& file : list->files()) paths->insert(file.path());
        }));
    return paths;
  };
  CO_ASSIGN_OR_RETURN(auto cached, co_await job_.get_state().run_query(read_result));
  if (cached) co_return *std::move(cached);
  CO_ASSIGN_OR_RETURN(DamagedPaths paths, co_await std::move(search));
  wire::FileList list;
  for (const std::string& path : paths) list.add_files()->set_path(path);
  job_.get_state().submit_mutation(
      [id, bytes = list.SerializeAsString()](sqlite::Database& database) {
        return database.execute("REPLACE INTO damage_searches VALUES (?, ?)",
                                {id, sqlite::Blob{bytes}});
      });
  co_return paths;
}

Task<Result<DamagedPaths>> DamageSearch::search_entry(LinkPath location) {
  return run_cached("entry " + location.link.to_text() + "/" + location.path,
                    visit_location(location, Scope::kAll));
}

Task<Result<bool>> DamageSearch::has_damaged_parent(LinkPath location) {
  CO_ASSIGN_OR_RETURN(
      const DamagedPaths paths,
      co_await run_cached("parents " + location.link.to_text() + "/" + location.path,
                          visit_parents(location)));
  co_return !paths.empty();
}

Task<Result<bool>> DamageSearch::has_damaged_directory(LinkPath location) {
  CO_ASSIGN_OR_RETURN(
      const DamagedPaths paths,
      co_await run_cached("directories " + location.link.to_text() + "/" + location.path,
                          visit_location(location, Scope::kDirectories)));
  co_return !paths.empty();
}

Task<Result<DamagedPaths>> DamageSearch::search_location(LinkPath location) {
  CO_ASSIGN_OR_RETURN(const bool is_parent_damaged, co_await has_damaged_parent(location));
  if (is_parent_damaged) co_return DamagedPaths{""};
  co_return co_await search_entry(std::move(location));
}

Task<Result<DamagedPaths>> DamageSearch::visit_parents(LinkPath location) {
  // `reader_` does not request the blocks that it has read last.
  ArchiveReader reader = create_reader();
  has_damaged_block_ = false;
  const Result<Entry> entry = co_await reader.open_entry(std::move(location));
  if (has_damaged_block_) co_return DamagedPaths{""};
  CO_RETURN_IF_ERROR(entry);
  co_return {};
}

Task<Result<DamagedPaths>> DamageSearch::visit_location(LinkPath location, Scope scope) {
  CO_ASSIGN_OR_RETURN(const Entry entry, co_await reader_.open_entry(std::move(location)));
  co_return co_await visit_entry(entry, 0, scope);
}

Task<Result<DamagedPaths>> DamageSearch::visit_entry(const Entry& entry, size_t depth,
                                                     Scope scope) {
  if (scope == Scope::kDirectories && entry.metadata.type != EntryType::kDirectory) co_return {};
  if (std::ranges::any_of(entry.spans, [&](const Span& span) { return is_damaged(span.slice); }))
    co_return DamagedPaths{""};
  if (entry.metadata.type == EntryType::kDirectory)
    co_return co_await run_cached(
        (scope == Scope::kAll ? "" : "directory ") + serialize_spans(entry),
        visit_directory(entry, depth, scope));
  if (entry.get_totals().size < kMinCachedFileSize) co_return co_await visit_file(entry);
  co_return co_await run_cached(serialize_spans(entry), visit_file(entry));
}

Task<Result<DamagedPaths>> DamageSearch::visit_directory(const Entry& directory, size_t depth,
                                                         Scope scope) {
  if (depth > kMaxTreeDepth)
    co_return make_error(ErrorCode::kCorruptData, "the tree has over {} levels", kMaxTreeDepth);
  DamagedPaths paths;
  for (DirectoryCursor cursor(reader_, directory);;) {
    has_damaged_block_ = false;
    const auto child = co_await cursor.read_next();
    if (has_damaged_block_) co_return DamagedPaths{""};
    CO_RETURN_IF_ERROR(child);
    if (!*child) co_return paths;
    const Entry& entry = **child;
    if (is_damaged(entry.record)) co_return DamagedPaths{""};
    CO_ASSIGN_OR_RETURN(const DamagedPaths child_paths,
                        co_await visit_entry(entry, depth + 1, scope));
    add_child_paths(paths, entry, child_paths);
  }
}

Task<Result<DamagedPaths>> DamageSearch::search_replaced_link(Link link, Link later_link) {
  const LinkPath root{link, ""};
  const Result<Entry> entry = co_await reader_.open_entry(root);
  if (entry) co_return co_await visit_replaced_entry(*entry, 0, {later_link, ""});
  if (is_missing_chunk(entry.error().code) && is_damaged(link.record)) co_return {};
  co_return std::unexpected(entry.error());
}

Task<Result<DamagedPaths>> DamageSearch::visit_replaced_entry(const Entry& entry, size_t depth,
                                                              LinkPath later) {
  Result<DamagedPaths> paths = co_await visit_entry(entry, depth, Scope::kAll);
  if (!paths && is_missing_chunk(paths.error().code)) paths = DamagedPaths{""};
  if (!paths || paths->empty() || entry.metadata.type != EntryType::kDirectory) co_return paths;
  const Result<Entry> later_entry = co_await reader_.open_entry(later);
  if (!later_entry && later_entry.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(later_entry.error());
  if (!later_entry || later_entry->metadata.type != EntryType::kDirectory ||
      serialize_spans(*later_entry) == serialize_spans(entry) || depth >= kMaxTreeDepth) {
    co_return paths;
  }
  paths->clear();
  for (DirectoryCursor cursor(reader_, entry);;) {
    has_damaged_block_ = false;
    const auto child = co_await cursor.read_next();
    if (!child && has_damaged_block_ && is_missing_chunk(child.error().code)) continue;
    CO_RETURN_IF_ERROR(child);
    if (!*child) co_return paths;
    const LinkPath later_child{later.link, later.path + "/" + (*child)->metadata.name};
    CO_ASSIGN_OR_RETURN(const DamagedPaths child_paths,
                        co_await visit_replaced_entry(**child, depth + 1, later_child));
    add_child_paths(*paths, **child, child_paths);
  }
}

Task<Result<DamagedPaths>> DamageSearch::visit_file(const Entry& file) {
  for (LeafCursor cursor(reader_, file);;) {
    has_damaged_block_ = false;
    const auto leaf = co_await cursor.read_next();
    if (has_damaged_block_) co_return DamagedPaths{""};
    CO_RETURN_IF_ERROR(leaf);
    if (!*leaf) co_return {};
    const Slice& piece = (*leaf)->span.slice;
    if (is_damaged(piece)) co_return DamagedPaths{""};
    if (!piece.stripe) continue;
    CO_ASSIGN_OR_RETURN(const bool is_parity_damaged, co_await has_damaged_parity(*piece.stripe));
    if (is_parity_damaged) co_return DamagedPaths{""};
  }
}

Task<Result<bool>> DamageSearch::has_damaged_parity(Slice stripe_block) {
  if (is_damaged(stripe_block)) co_return true;
  if (const auto known = stripe_results_.find(stripe_block.key); known != stripe_results_.end())
    co_return known->second;
  CO_ASSIGN_OR_RETURN(const Stripe stripe,
                      co_await reader_.get_chunk_loader().read_stripe(stripe_block));
  co_return stripe_results_[stripe_block.key] = std::ranges::any_of(
      std::span(stripe.members).subspan(stripe.data_count),
      [&](const StripeMember& member) { return is_damaged(member.chunk.address); });
}

}  // namespace larkspur
