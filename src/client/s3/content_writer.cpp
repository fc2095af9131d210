#include "client/s3/content_writer.hpp"

#include "client/archive/tree_writer.hpp"

namespace larkspur::s3 {
namespace {

// Reports the pieces of a stream in order, although their chunks are saved in any.
class SavedPrefix {
 public:
  SavedPrefix(EventLoop& loop, SliceObserver on_piece_saved)
      : on_piece_saved_(std::move(on_piece_saved)), changed_(loop), tasks_(loop) {
    tasks_.spawn(report_pieces());
  }

  void add_piece(PendingChunk chunk, uint32_t size) {
    pieces_.emplace_back(std::move(chunk), size);
    changed_.notify_all();
  }
  void record_saved_chunk(const ChunkAddress& address) {
    saved_addresses_.insert(address);
    changed_.notify_all();
  }

 private:
  Task<> report_pieces() {
    for (;; pieces_.pop_front()) {
      while (pieces_.empty()) co_await changed_.wait();
      const auto chunk = co_await pieces_.front().first.wait_for_result();
      if (!chunk) co_return;
      while (!saved_addresses_.contains((*chunk)->reference.address)) co_await changed_.wait();
      if (on_piece_saved_)
        on_piece_saved_(
            {(*chunk)->reference, 0, pieces_.front().second, (*chunk)->piece_keys.front()});
    }
  }

  SliceObserver on_piece_saved_;
  std::deque<std::pair<PendingChunk, uint32_t>> pieces_;
  std::unordered_set<ChunkAddress> saved_addresses_;
  Condition changed_;
  TaskScope tasks_;
};

// Cuts `source` into pieces. An error of `source` goes to `failure`.
Task<Result<Link>> write_pieces(TreeWriter& writer, std::string name, const ByteSource& source,
                                SavedPrefix& prefix, std::optional<Failure>& failure) {
  co_await writer.add_entry({.name = std::move(name), .mode = 0644}, 0, 0, nullptr);
  PayloadBuffer piece(kPieceSize);
  size_t size = 0;
  while (true) {
    const Outcome<Payload> input = co_await source();
    if (!input) {
      failure = input.error();
      co_return make_error(ErrorCode::kSourceUnreadable, "{}", failure->message);
    }
    if (input->get_size() == 0) break;
    for (std::string_view bytes = input->get_bytes(); !bytes.empty();) {
      const size_t count = bytes.copy(piece.get_span().subspan(size).data(), kPieceSize - size);
      bytes.remove_prefix(count);
      size = (size + count) % kPieceSize;
      if (size == 0)
        prefix.add_piece(
            co_await writer.add_stream_piece(std::exchange(piece, PayloadBuffer(kPieceSize))),
            kPieceSize);
    }
  }
  if (size > 0) {
    PayloadBuffer tail(size);
    std::ranges::copy(piece.get_span().first(size), tail.get_span().begin());
    prefix.add_piece(co_await writer.add_stream_piece(std::move(tail)), size);
  }
  co_await writer.finish_content();
  co_return co_await writer.finish_manifest();
}

Task<Outcome<SavedContent>> write_content(BucketStore& store, std::string bucket_name,
                                          ObjectKey key, ByteSource source,
                                          SliceObserver on_piece_saved,
                                          std::vector<UploadLog>* logs) {
  SavedPrefix prefix(store.get_job().get_loop(), std::move(on_piece_saved));
  // Only `writer` makes the sink call it.
  const auto on_saved = [&prefix, cache_chunk = store.make_chunk_observer()](
                            const ChunkReference& reference, const Payload& chunk,
                            bool is_manifest) {
    prefix.record_saved_chunk(reference.address);
    cache_chunk(reference, chunk, is_manifest);
  };
  CO_ASSIGN_OR_RETURN(const auto upload, co_await StreamSink::open(store.get_job(), bucket_name,
                                                                   join_path(key.names), on_saved));
  if (logs != nullptr) logs->push_back(upload->get_log());
  std::optional<Failure> failure;
  TreeWriter writer(upload->make_write_context(), nullptr);
  const Result<Link> link =
      co_await writer.run_task(write_pieces(writer, key.names.back(), source, prefix, failure));
  if (!link) co_return std::unexpected(failure.value_or(link.error()));
  CO_ASSIGN_OR_RETURN(Entry file, co_await store.get_reader().open_entry({*link, ""}));
  co_return SavedContent{std::move(file), upload};
}

}  // namespace

Task<Outcome<SavedContent>> save_content(BucketStore& store, std::string bucket_name, ObjectKey key,
                                         ByteSource source, SliceObserver on_piece_saved,
                                         std::vector<UploadLog>* logs) {
  Outcome<SavedContent> content =
      co_await write_content(store, std::move(bucket_name), std::move(key), std::move(source),
                             std::move(on_piece_saved), logs);
  if (!content) store.get_outages().record_failure(content.error());
  co_return content;
}

}  // namespace larkspur::s3
