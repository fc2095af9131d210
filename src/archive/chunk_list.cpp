#include "archive/chunk_list.hpp"

namespace larkspur {
namespace {

// Visits the addresses below a location, some of them repeatedly.
class ChunkWalk {
 public:
  using AddressVisitor = std::function<void(const ChunkAddress&, const Slice&)>;

  ChunkWalk(EventLoop& loop, ChunkSource& source, AddressVisitor on_address, FileVisitor on_file)
      : on_address_(std::move(on_address)),
        on_file_(std::move(on_file)),
        reader_(loop, source, [this](const Slice& block) {
          on_address_(block.chunk.address, block);
          if (block.mirror) on_address_(block.mirror->address, block);
        }) {
    reader_.get_chunk_loader().enable_error_cache();
  }

  // Returns why a part of the manifest is missing, if one is.
  Task<Result<std::optional<Error>>> visit_location(LinkPath location,
                                                    const PathSelection* selection = nullptr) {
    CO_RETURN_IF_ERROR(tolerate_missing_chunk(co_await visit_tree(std::move(location), selection)));
    co_return manifest_error_;
  }

 private:
  template <typename T>
  Result<> tolerate_missing_chunk(const Result<T>& result) {
    if (result) return {};
    if (!is_missing_chunk(result.error().code)) return std::unexpected(result.error());
    manifest_error_ = result.error();
    return {};
  }

  Task<Result<>> visit_tree(LinkPath location, const PathSelection* selection) {
    CO_ASSIGN_OR_RETURN(Entry root, co_await reader_.open_entry(std::move(location)));
    TreeCursor cursor(reader_, std::move(root));
    while (true) {
      const auto item = co_await cursor.read_next();
      CO_RETURN_IF_ERROR(tolerate_missing_chunk(item));
      if (!item) continue;
      if (!*item) co_return {};
      const EntryType type = (*item)->entry.metadata.type;
      if (selection != nullptr && !selection->contains((*item)->path)) {
        if (type == EntryType::kDirectory) cursor.skip_directory();
      } else if (type == EntryType::kFile) {
        CO_RETURN_IF_ERROR(co_await visit_file(**item));
      }
    }
  }

  Task<Result<>> visit_file(const TreeEntry& file) {
    LeafCursor cursor(reader_, file.entry);
    std::vector<Slice> pieces;
    while (true) {
      const auto leaf = co_await cursor.read_next();
      CO_RETURN_IF_ERROR(tolerate_missing_chunk(leaf));
      if (!leaf) continue;
      if (!*leaf) break;
      const Slice& piece = (*leaf)->span.slice;
      on_address_(piece.chunk.address, piece);
      if (on_file_) pieces.push_back(piece);
      if (piece.stripe && stripe_keys_.insert(piece.stripe->key).second) {
        CO_RETURN_IF_ERROR(tolerate_missing_chunk(co_await visit_parity(piece)));
      }
    }
    if (on_file_) co_await on_file_(file, pieces);
    co_return {};
  }

  Task<Result<>> visit_parity(Slice piece) {
    CO_ASSIGN_OR_RETURN(const Stripe stripe,
                        co_await reader_.get_chunk_loader().read_stripe(*piece.stripe));
    for (const StripeMember& member : std::span(stripe.members).subspan(stripe.data_count)) {
      on_address_(member.chunk.address, piece);
    }
    co_return {};
  }

  AddressVisitor on_address_;
  FileVisitor on_file_;
  std::set<CipherKey> stripe_keys_;
  std::optional<Error> manifest_error_;
  ArchiveReader reader_;
};

// Remembers the addresses whose fetch has failed.
class RecordingSource final : public ChunkSource {
 public:
  explicit RecordingSource(ChunkSource& source) : source_(source) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    Result<Payload> chunk = co_await source_.fetch_chunk(address);
    if (!chunk) failed_addresses_.insert(address);
    co_return chunk;
  }
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    failed_addresses_.erase(address);
    return source_.restore_chunk(address, std::move(chunk));
  }

  const std::set<ChunkAddress>& get_failed_addresses() const { return failed_addresses_; }

 private:
  ChunkSource& source_;
  std::set<ChunkAddress> failed_addresses_;
};

using BlockSet = std::set<std::pair<ChunkAddress, CipherKey>>;

// Reads those directories of `link` that are available, and have a block that is not yet `visited`.
Task<Result<>> visit_new_directories(ArchiveReader& reader, Link link, BlockSet& visited) {
  Result<Entry> root = co_await reader.open_entry({link, ""});
  if (!root && is_missing_chunk(root.error().code)) co_return {};
  if (!root) co_return std::unexpected(root.error());
  TreeCursor cursor(reader, *std::move(root));
  while (true) {
    const auto item = co_await cursor.read_next();
    if (!item && is_missing_chunk(item.error().code)) continue;
    if (!item) co_return std::unexpected(item.error());
    if (!*item) co_return {};
    const Entry& entry = (*item)->entry;
    if (entry.metadata.type != EntryType::kDirectory) continue;
    const size_t visited_count = visited.size();
    for (const Span& span : entry.spans) visited.emplace(span.slice.chunk.address, span.slice.key);
    if (visited.size() == visited_count) cursor.skip_directory();
  }
}

}  // namespace

Task<Result<ChunkList>> list_chunks(EventLoop& loop, ChunkSource& source, LinkPath location,
                                    FileVisitor on_file, const PathSelection* selection) {
  std::set<ChunkAddress> addresses;
  const auto add_address = [&](const ChunkAddress& address, const Slice& /*slice*/) {
    addresses.insert(address);
  };
  RecordingSource recorder(source);
  ChunkWalk walk(loop, recorder, add_address, std::move(on_file));
  CO_ASSIGN_OR_RETURN(auto manifest_error,
                      co_await walk.visit_location(std::move(location), selection));
  co_return ChunkList{{addresses.begin(), addresses.end()},
                      std::move(manifest_error),
                      recorder.get_failed_addresses()};
}

Task<Result<SliceMap>> find_slices(EventLoop& loop, ChunkSource& source, LinkPath location,
                                   std::set<ChunkAddress> addresses) {
  SliceMap slices;
  const auto add_slice = [&](const ChunkAddress& address, const Slice& slice) {
    if (addresses.contains(address)) slices.try_emplace({slice.get_stripe_key(), address}, slice);
  };
  ChunkWalk walk(loop, source, add_slice, {});
  CO_RETURN_IF_ERROR(co_await walk.visit_location(std::move(location)));
  co_return slices;
}

Task<Result<SliceMap>> list_replaced_chunks(EventLoop& loop, ChunkSource& source, Link link,
                                            std::vector<Link> earlier_links) {
  SliceMap slices;
  ArchiveReader reader(loop, source, [&](const Slice& block) {
    slices.try_emplace({CipherKey(), block.chunk.address}, block);
    if (block.mirror) slices.try_emplace({CipherKey(), block.mirror->address}, block);
  });
  reader.get_chunk_loader().enable_error_cache();
  BlockSet visited;
  CO_RETURN_IF_ERROR(co_await visit_new_directories(reader, link, visited));
  const SliceMap current = std::exchange(slices, {});
  for (const Link& earlier : earlier_links) {
    CO_RETURN_IF_ERROR(co_await visit_new_directories(reader, earlier, visited));
  }
  std::erase_if(slices, [&](const auto& item) { return current.contains(item.first); });
  co_return slices;
}

}  // namespace larkspur
