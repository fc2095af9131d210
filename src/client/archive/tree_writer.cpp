#include "client/archive/tree_writer.hpp"

#include "common/core/hash.hpp"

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
      stripe_log_(context.stripe_log),
      on_progress_(context.on_progress),
      result_(loop_),
      chunks_(loop_, context.sink, context.secret_key, context.on_progress, on_error_),
      stripes_(loop_, chunks_, context.secret_key, stripe_log_, on_error_),
      manifest_(loop_, chunks_, context.secret_key),
      pack_{.chunk = PendingDataChunk(loop_)},
      steps_(loop_, kMaxQueuedStepCount, on_error_),
      tasks_(loop_) {}

Task<Result<Link>> TreeWriter::run_task(Task<Result<Link>> task) {
  tasks_.spawn(forward_result(std::move(task), result_));
  return result_.wait_for_result();
}

Task<> TreeWriter::add_entry(Metadata metadata, size_t depth, uint64_t size,
                             std::shared_ptr<const void> file, uint64_t version_id) {
  co_await add_step(manifest_.add_entry(metadata, depth));
  // A stream is a root of unknown size, and gets the stripes of a file with the same bytes.
  if (size >= kStripeRestartSize || depth == 0) co_await restart_stripes();
  const auto tail_size = static_cast<uint32_t>(size % kPieceSize);
  const uint64_t tail_offset = size - tail_size;
  for (uint64_t offset = 0; offset < tail_offset; offset += kPieceSize) {
    ChunkPlan plan{.chunk = PendingDataChunk(loop_)};
    auto step = append_piece(plan, {file, offset, kPieceSize, version_id});
    co_await start_chunk(std::move(plan));
    co_await add_step(std::move(step));
  }
  if (tail_size == 0) co_return;
  if (is_pack_anchor(metadata.name, size)) co_await close_pack();
  co_await add_tail({file, tail_offset, tail_size, version_id});
}

Task<PendingChunk> TreeWriter::add_stream_piece(PayloadBuffer piece) {
  const uint32_t size = piece.get_span().size();
  const PendingDataChunk chunk(loop_);
  co_await stripes_.start_data_chunk(return_piece(std::move(piece)), {size}, chunk);
  co_await add_step(manifest_.add_piece(chunk, 0, 0, size));
  co_return chunk.chunk;
}

Task<> TreeWriter::finish_content() {
  co_await close_pack();
  co_await restart_stripes();
  co_await stripes_.wait_for_parity();
  chunks_.end_input();
  co_await steps_.wait_until_empty();
  co_await chunks_.wait_for_addresses();
}

Task<Result<Link>> TreeWriter::finish_manifest() {
  if (has_manifest_) co_return co_await manifest_.finish();
  CO_RETURN_IF_ERROR(co_await chunks_.wait_until_saved());
  co_return Link();
}

Task<> TreeWriter::add_tail(FilePiece tail) {
  if (const uint32_t room = kMaxChunkSize - pack_.size; tail.size > room) {
    if (room >= kMinSplitSize) {
      co_await add_step(append_piece(pack_, {tail.file, tail.file_offset, room, tail.version_id}));
      tail = {tail.file, tail.file_offset + room, tail.size - room, tail.version_id};
    }
    co_await close_pack();
  }
  co_await add_step(append_piece(pack_, std::move(tail)));
}

Task<Result<>> TreeWriter::append_piece(ChunkPlan& plan, FilePiece piece) {
  auto step = manifest_.add_piece(plan.chunk, plan.pieces.size(), plan.size, piece.size);
  if (plan.pieces.empty()) plan.first_step_index = step_count_;
  plan.size += piece.size;
  plan.id = combine_hashes({plan.id, piece.version_id, piece.file_offset, piece.size});
  plan.pieces.push_back(std::move(piece));
  return step;
}

bool TreeWriter::continues_saved_stripe(const ChunkPlan& plan) const {
  const size_t index = matched_plans_.size();
  return saved_stripe_ && index < saved_stripe_->data.size() &&
         saved_stripe_->plan_ids[index] == plan.id &&
         saved_stripe_->data[index].piece_keys.size() == plan.pieces.size();
}

Task<> TreeWriter::close_saved_stripe(bool ends_here) {
  std::optional<SavedStripe> saved = std::exchange(saved_stripe_, {});
  std::vector<ChunkPlan> plans = std::exchange(matched_plans_, {});
  if (!saved || !ends_here || plans.size() < saved->data.size()) {
    for (ChunkPlan& plan : plans) co_await read_chunk(std::move(plan));
    co_return;
  }
  const auto stripe = std::make_shared<WrittenStripe>();
  stripe->key = saved->key;
  std::set<ChunkAddress> addresses;
  for (size_t index = 0; index < plans.size(); ++index) {
    const PendingDataChunk& result = plans[index].chunk;
    if (addresses.insert(saved->data[index].reference.address).second)
      stripe->data.push_back({result.chunk, plans[index].size});
    result.chunk.set_result(std::make_shared<WrittenChunk>(std::move(saved->data[index])));
    on_progress_(plans[index].size);
  }
  for (const ChunkReference& reference : saved->parity)
    stripe->parity.emplace_back(loop_).set_result(std::make_shared<WrittenChunk>(reference));
  for (const ChunkPlan& plan : plans) plan.chunk.stripe.set_result(stripe);
  stripe_log_->adopt_stripe();
}

Task<> TreeWriter::start_chunk(ChunkPlan plan) {
  if (!continues_saved_stripe(plan)) {
    co_await close_saved_stripe(false);
    if (stripe_log_ != nullptr && stripe_log_->contains_stripe(plan.id)) {
      // Only the content of the earlier chunks tells whether their stripe is full.
      co_await stripes_.wait_for_parity();
      if (!stripes_.has_open_stripe()) saved_stripe_ = co_await stripe_log_->read_stripe(plan.id);
    }
    if (!continues_saved_stripe(plan)) {
      saved_stripe_.reset();
      co_return co_await read_chunk(std::move(plan));
    }
  }
  matched_plans_.push_back(std::move(plan));
  if (saved_stripe_->is_full && matched_plans_.size() == saved_stripe_->data.size())
    co_await close_saved_stripe(true);
}

Task<> TreeWriter::read_chunk(ChunkPlan plan) {
  std::vector<uint32_t> piece_sizes;
  piece_sizes.reserve(plan.pieces.size());
  for (const FilePiece& piece : plan.pieces) piece_sizes.push_back(piece.size);
  return stripes_.start_data_chunk(read_pieces_(std::move(plan.pieces), plan.size),
                                   std::move(piece_sizes), plan.chunk, plan.id);
}

Task<> TreeWriter::close_pack() {
  if (!pack_.pieces.empty())
    co_await start_chunk(std::exchange(pack_, {.chunk = PendingDataChunk(loop_)}));
}

Task<> TreeWriter::restart_stripes() {
  restart_step_index_ = step_count_;
  co_await close_saved_stripe(true);
  co_await stripes_.end_stripe();
}

Task<> TreeWriter::add_step(Task<Result<>> step) {
  if (++step_count_ - pack_.first_step_index >= kMaxPackAge) co_await close_pack();
  if (step_count_ - restart_step_index_ >= kStripeRestartInterval) co_await restart_stripes();
  if (has_manifest_) co_await steps_.add_step(std::move(step));
}

}  // namespace larkspur
