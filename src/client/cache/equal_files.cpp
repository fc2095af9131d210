#include "client/cache/equal_files.hpp"

#include <set>

#include "common/core/hash.hpp"
#include "common/core/unicode.hpp"

namespace larkspur::cache {
namespace {

struct FileSignature {
  uint64_t size = 0;
  Digest digest{};

  auto operator<=>(const FileSignature&) const = default;
};

using FileVisitor = std::function<void(const FileSignature&, Entry)>;

// The keys of a tail's pieces depend on how it is split between packs, so they are omitted.
Task<Result<FileSignature>> compute_signature(ArchiveReader& reader, const Entry& file,
                                              std::string path) {
  FileSignature signature{file.get_totals().size};
  if (signature.size < kPieceSize)
    signature.digest = compute_sha256({normalize_unicode(join_path(split_path(path)))});
  LeafCursor leaves(reader, file);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto leaf, co_await leaves.read_next());
    if (!leaf) co_return signature;
    if (const Slice& piece = leaf->span.slice; piece.length == kPieceSize)
      signature.digest = compute_sha256({signature.digest.get_view(), piece.key.get_view()});
  }
}

// Visits the files at or below `location` whose size `is_selected` accepts.
Task<Result<>> visit_files(ArchiveReader& reader, LinkPath location,
                           std::function<bool(uint64_t)> is_selected, FileVisitor visit) {
  CO_ASSIGN_OR_RETURN(Entry root, co_await reader.open_entry(location));
  TreeCursor cursor(reader, std::move(root));
  while (true) {
    CO_ASSIGN_OR_RETURN(auto item, co_await cursor.read_next());
    if (!item) co_return {};
    Entry& entry = item->entry;
    if (entry.metadata.type != EntryType::kFile || !is_selected(entry.get_totals().size)) continue;
    CO_ASSIGN_OR_RETURN(
        const FileSignature signature,
        co_await compute_signature(reader, entry, location.path + "/" + item->path));
    visit(signature, std::move(entry));
  }
}

}  // namespace

Task<Result<std::vector<Entry>>> list_equal_files(ArchiveReader& reader, LinkPath pinned,
                                                  Link link) {
  std::set<uint64_t> sizes;
  std::set<FileSignature> signatures;
  CO_RETURN_IF_ERROR(co_await visit_files(
      reader, std::move(pinned), [](uint64_t size) { return size > 0; },
      [&](const FileSignature& signature, const Entry& /*file*/) {
        sizes.insert(signature.size);
        signatures.insert(signature);
      }));
  std::vector<Entry> files;
  CO_RETURN_IF_ERROR(co_await visit_files(
      reader, {.link = link}, [&](uint64_t size) { return sizes.contains(size); },
      [&](const FileSignature& signature, Entry file) {
        if (signatures.contains(signature)) files.push_back(std::move(file));
      }));
  co_return files;
}

}  // namespace larkspur::cache
