#include "archive/chunk_list.hpp"

#include <set>

#include "archive/reader.hpp"

namespace larkspur {
namespace {

// Serves as the reader's source, to observe which chunks hold the manifest.
class ChunkLister final : public ChunkSource {
 public:
  ChunkLister(EventLoop& loop, ChunkSource& source) : source_(source), reader_(loop, *this) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    addresses_.insert(address);
    Result<Payload> chunk = co_await source_.fetch_chunk(address);
    if (!chunk && is_missing_chunk(chunk.error().code)) manifest_error_ = chunk.error();
    co_return chunk;
  }

  Task<Result<ChunkList>> list_tree(LinkPath location) {
    if (const auto root = co_await reader_.open_entry(location); root) {
      CO_RETURN_IF_ERROR(co_await add_tree(*root));
    } else if (!manifest_error_) {
      co_return std::unexpected(root.error());
    }
    co_return ChunkList{{addresses_.begin(), addresses_.end()}, manifest_error_};
  }

 private:
  Task<Result<>> add_tree(const Entry& root) {
    TreeCursor cursor(reader_, root);
    while (true) {
      const auto item = co_await cursor.read_next();
      if (!item) {
        if (!is_missing_chunk(item.error().code)) co_return std::unexpected(item.error());
      } else if (!*item) {
        co_return {};
      } else if ((*item)->entry.metadata.type == EntryType::kFile) {
        CO_RETURN_IF_ERROR(co_await add_file((*item)->entry));
      }
    }
  }

  Task<Result<>> add_file(const Entry& file) {
    LeafCursor cursor(reader_, file);
    while (true) {
      const auto piece = co_await cursor.read_next();
      if (!piece) {
        if (!is_missing_chunk(piece.error().code)) co_return std::unexpected(piece.error());
      } else if (!*piece) {
        co_return {};
      } else {
        addresses_.insert((*piece)->span.slice.chunk.address);
      }
    }
  }

  ChunkSource& source_;
  std::set<ChunkAddress> addresses_;
  std::optional<Error> manifest_error_;
  ArchiveReader reader_;
};

}  // namespace

Task<Result<ChunkList>> list_chunks(EventLoop& loop, ChunkSource& source, LinkPath location) {
  ChunkLister lister(loop, source);
  co_return co_await lister.list_tree(std::move(location));
}

}  // namespace larkspur
