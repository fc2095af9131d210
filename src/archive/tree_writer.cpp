#include "archive/tree_writer.hpp"

#include "core/hash.hpp"

namespace larkspur {
namespace {

// The manifest needs the addresses of paid chunks, so its steps wait in a queue while the data
// runs ahead, and one slow chunk delays no other.
constexpr size_t kMaxQueuedStepCount = 32 * 1024;
// A step can wait for the open pack and then for its stripe. Both must end, counted in steps,
// before the queue behind that step is full.
constexpr size_t kMaxPackAge = 16 * 1024;
constexpr size_t kStripeRestartInterval = 80 * kStripeDataCount;
static_assert(kMaxPackAge + kStripeRestartInterval < kMaxQueuedStepCount);

// A file of this size starts a stripe, so that its parity is the same in every tree.
constexpr uint64_t kStripeRestartSize = 2 * kGiB;

// A tail that does not fit is split between two packs, unless that would save less than this.
constexpr uint32_t kMinSplitSize = 16 * kKiB;

Task<Result<PayloadBuffer>> return_piece(PayloadBuffer piece) { co_return piece; }

}  // namespace

TreeWriter::TreeWriter(const WriteContext& context, PieceReader read_pieces)
    : loop_(context.loop),
      read_pieces_(std::move(read_pieces)),
      result_(loop_),
      chunks_(loop_, context.sink, context.secret_key, context.on_progress, on_error_),
      stripes_(loop_, chunks_, context.secret_key, on_error_),
      manifest_(loop_, chunks_, context.secret_key),
      pack_{.chunk = PendingDataChunk(loop_)},
      steps_(loop_, kMaxQueuedStepCount, on_error_),
      tasks_(loop_) {}

Task<Result<Link>> TreeWriter::run_task(Task<Result<Link>> task) {
  tasks_.spawn(forward_result(std::move(task), result_));
  return result_.wait_for_result();
}

Task<> TreeWriter::add_entry(Metadata metadata, size_t depth, uint64_t size,
                             std::shared_ptr<const void> file) {
  co_await add_step(manifest_.add_entry(metadata, depth));
  // A stream is a root of unknown size, and gets the stripes of a file with the same bytes.
  if (size >= kStripeRestartSize || depth == 0) co_await restart_stripes();
  const auto tail_size = static_cast<uint32_t>(size % kPieceSize);
  const uint64_t tail_offset = size - tail_size;
  for (uint64_t offset = 0; offset < tail_offset; offset += kPieceSize) {
    ChunkPlan plan{.chunk = PendingDataChunk(loop_)};
    auto step = append_piece(plan, {file, offset, kPieceSize});
    co_await start_chunk(std::move(plan));
    co_await add_step(std::move(step));
  }
  if (tail_size == 0) co_return;
  if (is_pack_anchor(metadata.name, size)) co_await close_pack();
  co_await add_tail({file, tail_offset, tail_size});
}

Task<> TreeWriter::add_stream_piece(PayloadBuffer piece) {
  const uint32_t size = piece.get_span().size();
  const PendingDataChunk chunk(loop_);
  co_await stripes_.start_data_chunk(return_piece(std::move(piece)), {size}, chunk);
  co_await add_step(manifest_.add_piece(chunk, 0, 0, size));
}

Task<> TreeWriter::finish_content() {
  co_await close_pack();
  co_await stripes_.end_stripe();
  co_await stripes_.wait_for_parity();
  chunks_.end_input();
  co_await steps_.wait_until_empty();
  co_await chunks_.wait_for_addresses();
}

Task<> TreeWriter::add_tail(FilePiece tail) {
  if (const uint32_t room = kMaxChunkSize - pack_.size; tail.size > room) {
    if (room >= kMinSplitSize) {
      co_await add_step(append_piece(pack_, {tail.file, tail.file_offset, room}));
      tail = {tail.file, tail.file_offset + room, tail.size - room};
    }
    co_await close_pack();
  }
  co_await add_step(append_piece(pack_, std::move(tail)));
}

Task<Result<>> TreeWriter::append_piece(ChunkPlan& plan, FilePiece piece) {
  auto step = manifest_.add_piece(plan.chunk, plan.pieces.size(), plan.size, piece.size);
  if (plan.pieces.empty()) plan.first_step_index = step_count_;
  plan.size += piece.size;
  plan.pieces.push_back(std::move(piece));
  return step;
}

Task<> TreeWriter::start_chunk(ChunkPlan plan) {
  std::vector<uint32_t> piece_sizes;
  piece_sizes.reserve(plan.pieces.size());
  for (const FilePiece& piece : plan.pieces) piece_sizes.push_back(piece.size);
  return stripes_.start_data_chunk(read_pieces_(std::move(plan.pieces), plan.size),
                                   std::move(piece_sizes), plan.chunk);
}

Task<> TreeWriter::close_pack() {
  if (!pack_.pieces.empty())
    co_await start_chunk(std::exchange(pack_, {.chunk = PendingDataChunk(loop_)}));
}

Task<> TreeWriter::restart_stripes() {
  restart_step_index_ = step_count_;
  return stripes_.end_stripe();
}

Task<> TreeWriter::add_step(Task<Result<>> step) {
  if (++step_count_ - pack_.first_step_index >= kMaxPackAge) co_await close_pack();
  if (step_count_ - restart_step_index_ >= kStripeRestartInterval) co_await restart_stripes();
  co_await steps_.add_step(std::move(step));
}

}  // namespace larkspur
