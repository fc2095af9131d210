#include "client/archive/chunk_list.hpp"

namespace larkspur {
namespace {

// Visits the addresses below a location, some of them repeatedly.
class ChunkWalk {
 public:
  using AddressVisitor = std::function<void(const ChunkAddress&, const Slice&)>;

  // `on_stripe_data` gets the data chunks of each stripe, whether or not a visited file has them.
  ChunkWalk(EventLoop& loop, ChunkSource& source, AddressVisitor on_address, FileVisitor on_file,
            AddressVisitor on_stripe_data)
      : on_address_(std::move(on_address)),
        on_stripe_data_(std::move(on_stripe_data)),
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

  // Visits the available entries of `link` that have a span which no earlier call has seen.
  Task<Result<>> visit_new_entries(Link link, bool includes_files) {
    Result<Entry> root = co_await reader_.open_entry({link, ""});
    if (!root) co_return tolerate_missing_chunk(root);
    TreeCursor cursor(reader_, *std::move(root));
    while (true) {
      const auto item = co_await cursor.read_next();
      CO_RETURN_IF_ERROR(tolerate_missing_chunk(item));
      if (!item) continue;
      if (!*item) co_return {};
      const Entry& entry = (*item)->entry;
      const size_t seen_count = seen_spans_.size();
      for (const Span& span : entry.spans)
        seen_spans_.emplace(span.slice.chunk.address, span.slice.key);
      const bool is_new = seen_spans_.size() > seen_count;
      if (entry.metadata.type == EntryType::kDirectory && !is_new) cursor.skip_directory();
      if (entry.metadata.type == EntryType::kFile && is_new && includes_files)
        CO_RETURN_IF_ERROR(co_await visit_file(**item));
    }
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
    for (size_t index = 0; index < stripe.members.size(); ++index) {
      (index < stripe.data_count ? on_stripe_data_ : on_address_)(
          stripe.members[index].chunk.address, piece);
    }
    co_return {};
  }

  AddressVisitor on_address_;
  AddressVisitor on_stripe_data_;
  FileVisitor on_file_;
  std::set<std::pair<ChunkAddress, CipherKey>> seen_spans_;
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

}  // namespace

Task<Result<ChunkList>> list_chunks(EventLoop& loop, ChunkSource& source, LinkPath location,
                                    FileVisitor on_file, const PathSelection* selection) {
  std::set<ChunkAddress> addresses;
  const auto add_address = [&](const ChunkAddress& address, const Slice& /*slice*/) {
    addresses.insert(address);
  };
  std::vector<ChunkAddress> siblings;
  const auto add_sibling = [&](const ChunkAddress& address, const Slice& /*slice*/) {
    siblings.push_back(address);
  };
  RecordingSource recorder(source);
  ChunkWalk walk(loop, recorder, add_address, std::move(on_file), add_sibling);
  CO_ASSIGN_OR_RETURN(auto manifest_error,
                      co_await walk.visit_location(std::move(location), selection));
  std::erase_if(siblings, [&](const ChunkAddress& address) { return addresses.contains(address); });
  co_return ChunkList{{addresses.begin(), addresses.end()},
                      std::move(manifest_error),
                      recorder.get_failed_addresses(),
                      {siblings.begin(), siblings.end()}};
}

Task<Result<SliceMap>> find_slices(EventLoop& loop, ChunkSource& source, LinkPath location,
                                   std::set<ChunkAddress> addresses) {
  SliceMap slices;
  const auto add_slice = [&](const ChunkAddress& address, const Slice& slice) {
    if (addresses.contains(address)) slices.try_emplace({slice.get_stripe_key(), address}, slice);
  };
  ChunkWalk walk(loop, source, add_slice, {}, add_slice);
  CO_RETURN_IF_ERROR(co_await walk.visit_location(std::move(location)));
  co_return slices;
}

Task<Result<SliceMap>> list_replaced_chunks(EventLoop& loop, ChunkSource& source, Link link,
                                            std::vector<Link> earlier_links) {
  SliceMap slices;
  const auto add_slice = [&](const ChunkAddress& address, const Slice& slice) {
    slices.try_emplace({slice.get_stripe_key(), address}, slice);
  };
  ChunkWalk walk(loop, source, add_slice, {}, add_slice);
  CO_RETURN_IF_ERROR(co_await walk.visit_new_entries(link, false));
  const SliceMap current = std::exchange(slices, {});
  for (const Link& earlier : earlier_links)
    CO_RETURN_IF_ERROR(co_await walk.visit_new_entries(earlier, true));
  std::erase_if(slices, [&](const auto& item) { return current.contains(item.first); });
  co_return slices;
}

}  // namespace larkspur
