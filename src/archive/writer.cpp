#include "archive/writer.hpp"

#include <deque>

#include "archive/manifest_writer.hpp"
#include "core/async.hpp"
#include "core/hash.hpp"

namespace larkspur {
namespace {

// The manifest needs the addresses of paid chunks, so its steps wait in a queue while the data
// runs ahead, and one slow chunk delays no other.
constexpr size_t kMaxQueuedStepCount = 32 * 1024;
// A step can wait for the open pack, so the pack must close before the queue behind it is full.
constexpr size_t kMaxPackAge = kMaxQueuedStepCount / 2;

// A tail that does not fit is split between two packs, unless that would save less than this.
constexpr uint32_t kMinSplitSize = 16 * kKiB;
constexpr uint64_t kMeanAnchorDistance = 32 * kMiB;

// An anchor starts a new pack, whatever precedes it. An added or resized file therefore shifts
// the packs only up to the next anchor, and a second upload does not pay for the later ones.
bool is_pack_anchor(const SourceEntry& file) {
  const Digest digest = compute_sha256({encode_big_endian(file.size), file.metadata.name});
  return digest.get_prefix() % kMeanAnchorDistance < file.size % kPieceSize;
}

struct FilePiece {
  std::shared_ptr<const SourceEntry> file;
  uint64_t file_offset = 0;
  uint32_t size = 0;
};

// The pieces that one chunk will hold.
struct ChunkPlan {
  PendingChunk chunk;
  std::vector<FilePiece> pieces;
  uint32_t size = 0;
  uint64_t first_step_index = 0;
};

Result<PayloadBuffer> read_pieces(const std::vector<FilePiece>& pieces, size_t total_size) {
  PayloadBuffer buffer(total_size);
  std::span<char> remainder = buffer.get_span();
  for (const FilePiece& piece : pieces) {
    RETURN_IF_ERROR(read_source_range(*piece.file, piece.file_offset, remainder.first(piece.size)));
    remainder = remainder.subspan(piece.size);
  }
  return buffer;
}

Result<PayloadBuffer> read_stream_piece(const File& input) {
  PayloadBuffer buffer(kPieceSize);
  const auto count = input.read(buffer.get_span());
  if (!count) return make_error(ErrorCode::kSourceUnreadable, "{}", count.error().message);
  if (*count == kPieceSize) return buffer;
  PayloadBuffer last_piece(*count);
  std::ranges::copy(buffer.get_span().first(*count), last_piece.get_span().begin());
  return last_piece;
}

class ArchiveWriter {
 public:
  explicit ArchiveWriter(const WriteContext& context)
      : loop_(context.loop),
        result_(loop_),
        chunks_(loop_, context.sink, context.secret_key, context.on_progress,
                [this](const Error& error) { result_.set_result(std::unexpected(error)); }),
        manifest_(loop_, chunks_, context.secret_key),
        pack_{.chunk = PendingChunk(loop_)},
        steps_changed_(loop_),
        tasks_(loop_) {}

  // Runs write_tree or write_stream, and ends at the first error of any chunk.
  Task<Result<Link>> run_task(Task<Result<Link>> task) {
    tasks_.spawn(run_manifest_steps());
    tasks_.spawn(forward_result(std::move(task), result_));
    return result_.wait_for_result();
  }

  Task<Result<Link>> write_tree(const SourceSnapshot& snapshot) {
    SourceWalker walker(loop_, snapshot);
    for (size_t index = 0;; ++index) {
      CO_ASSIGN_OR_RETURN(auto entry, co_await walker.read_next());
      if (!entry) break;
      CO_RETURN_IF_ERROR(snapshot.check_entry(index, *entry));
      co_await add_step(manifest_.add_entry(entry->metadata, entry->depth));
      co_await add_content(std::make_shared<SourceEntry>(std::move(*entry)));
    }
    co_await close_pack();
    chunks_.end_input();
    co_await wait_for_fewer_steps(1);
    co_await chunks_.wait_for_addresses();
    // The root is stored while the last data chunks are being sent. The first check avoids paying
    // for the root of a changed source. The second covers the time of those transfers, which on a
    // slow link is minutes.
    CO_RETURN_IF_ERROR(co_await snapshot.check_unchanged(loop_));
    CO_ASSIGN_OR_RETURN(Link link, co_await manifest_.finish());
    CO_RETURN_IF_ERROR(co_await snapshot.check_unchanged(loop_));
    co_return link;
  }

  Task<Result<Link>> write_stream(std::shared_ptr<const File> input, std::string name) {
    co_await add_step(manifest_.add_entry({.name = std::move(name), .mode = 0644}, 0));
    bool is_first_piece = true;
    for (uint32_t size = kPieceSize; size == kPieceSize; is_first_piece = false) {
      CO_ASSIGN_OR_RETURN(PayloadBuffer piece,
                          co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                                 [input] { return read_stream_piece(*input); }));
      size = piece.get_span().size();
      if (size == 0 && is_first_piece) {
        co_return make_error(
            ErrorCode::kSourceUnreadable,
            "{} is empty, as if the command that writes it had failed; nothing was saved",
            input->get_path().string());
      }
      if (size == 0) break;
      const PendingChunk chunk(loop_);
      co_await chunks_.start_data_chunk(
          [piece = std::move(piece)]() mutable { return std::move(piece); }, {size}, chunk);
      co_await add_step(manifest_.add_piece(chunk, 0, 0, size));
    }
    chunks_.end_input();
    co_await wait_for_fewer_steps(1);
    co_return co_await manifest_.finish();
  }

 private:
  Task<> add_content(std::shared_ptr<const SourceEntry> file) {
    const auto tail_size = static_cast<uint32_t>(file->size % kPieceSize);
    const uint64_t tail_offset = file->size - tail_size;
    for (uint64_t offset = 0; offset < tail_offset; offset += kPieceSize) {
      ChunkPlan plan{.chunk = PendingChunk(loop_)};
      auto step = append_piece(plan, {file, offset, kPieceSize});
      co_await start_chunk(std::move(plan));
      co_await add_step(std::move(step));
    }
    if (tail_size > 0) co_await add_tail({file, tail_offset, tail_size});
  }

  Task<> add_tail(FilePiece tail) {
    if (is_pack_anchor(*tail.file)) co_await close_pack();
    if (const uint32_t room = kMaxChunkSize - pack_.size; tail.size > room) {
      if (room >= kMinSplitSize) {
        co_await add_step(append_piece(pack_, {tail.file, tail.file_offset, room}));
        tail = {tail.file, tail.file_offset + room, tail.size - room};
      }
      co_await close_pack();
    }
    co_await add_step(append_piece(pack_, std::move(tail)));
  }

  // Returns the step that adds `piece` to the manifest.
  Task<Result<>> append_piece(ChunkPlan& plan, FilePiece piece) {
    auto step = manifest_.add_piece(plan.chunk, plan.pieces.size(), plan.size, piece.size);
    if (plan.pieces.empty()) plan.first_step_index = step_count_;
    plan.size += piece.size;
    plan.pieces.push_back(std::move(piece));
    return step;
  }

  Task<> start_chunk(ChunkPlan plan) {
    std::vector<uint32_t> piece_sizes;
    piece_sizes.reserve(plan.pieces.size());
    for (const FilePiece& piece : plan.pieces) piece_sizes.push_back(piece.size);
    return chunks_.start_data_chunk(
        [pieces = std::move(plan.pieces), size = plan.size] { return read_pieces(pieces, size); },
        std::move(piece_sizes), plan.chunk);
  }

  Task<> close_pack() {
    if (!pack_.pieces.empty())
      co_await start_chunk(std::exchange(pack_, {.chunk = PendingChunk(loop_)}));
  }

  Task<> add_step(Task<Result<>> step) {
    if (++step_count_ - pack_.first_step_index >= kMaxPackAge) co_await close_pack();
    co_await wait_for_fewer_steps(kMaxQueuedStepCount);
    steps_.push_back(std::move(step));
    steps_changed_.notify_all();
  }

  Task<> wait_for_fewer_steps(size_t step_count) {
    while (steps_.size() >= step_count) co_await steps_changed_.wait();
  }

  Task<> run_manifest_steps() {
    while (true) {
      while (steps_.empty()) co_await steps_changed_.wait();
      Task<Result<>> step = std::move(steps_.front());
      if (const Result<> result = co_await step; !result) {
        result_.set_result(std::unexpected(result.error()));
        co_return;
      }
      steps_.pop_front();
      steps_changed_.notify_all();
    }
  }

  EventLoop& loop_;
  SharedResult<Link> result_;
  ChunkWriter chunks_;
  ManifestWriter manifest_;
  ChunkPlan pack_;  // Collects the tails of files.
  uint64_t step_count_ = 0;
  std::deque<Task<Result<>>> steps_;
  Condition steps_changed_;
  TaskScope tasks_;
};

}  // namespace

Task<Result<Link>> write_tree(WriteContext context, const SourceSnapshot& snapshot) {
  ArchiveWriter writer(context);
  co_return co_await writer.run_task(writer.write_tree(snapshot));
}

Task<Result<Link>> write_stream(WriteContext context, std::shared_ptr<const File> input,
                                std::string name) {
  ArchiveWriter writer(context);
  co_return co_await writer.run_task(writer.write_stream(std::move(input), std::move(name)));
}

uint64_t estimate_max_chunk_count(const SourceSnapshot& snapshot) {
  // Anchors and unfilled packs add about 3% to the tails.
  const uint64_t data_count = (snapshot.get_size() + snapshot.get_tail_size() / 4) / kPieceSize + 3;
  // Any other pack, and any manifest chunk but the last, covers at least this many steps.
  constexpr uint64_t kMinStepsPerChunk = 48;
  return data_count + (data_count + 2 * snapshot.get_entry_count()) / kMinStepsPerChunk + 1;
}

}  // namespace larkspur
