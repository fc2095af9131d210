#pragma once

#include "client/archive/manifest_writer.hpp"
#include "client/archive/writer.hpp"

namespace larkspur {

// A range of the file whose handle was passed to TreeWriter::add_entry.
struct FilePiece {
  std::shared_ptr<const void> file;
  uint64_t file_offset = 0;
  uint32_t size = 0;
  uint64_t version_id = 0;
};

// Cuts the files of a tree into pieces, packs and stripes, and stores them with their manifest. The
// chunks depend only on the entries, the bytes and the key. Calls must not overlap.
class TreeWriter {
 public:
  // Returns `pieces` concatenated, which are `size` bytes.
  using PieceReader =
      std::function<Task<Result<PayloadBuffer>>(std::vector<FilePiece> pieces, uint32_t size)>;

  TreeWriter(const WriteContext& context, PieceReader read_pieces);

  // Precedes the calls below. finish_manifest then only waits for the data, and its link is empty.
  void omit_manifest() { has_manifest_ = false; }
  // Likewise; see ManifestWriter.
  void enable_small_blocks() { manifest_.enable_small_blocks(); }

  // Runs `task`, which makes the calls below, and ends at the first error of any chunk.
  Task<Result<Link>> run_task(Task<Result<Link>> task);

  // Adds the next entry in walk order, with its `size` bytes of content. A StripeLog needs
  // `version_id`, which changes with that content.
  Task<> add_entry(Metadata metadata, size_t depth, uint64_t size, std::shared_ptr<const void> file,
                   uint64_t version_id = 0);
  // Adds the next entry in walk order, which keeps its chunks and their parity.
  Task<> add_stored_entry(Entry entry, size_t depth) {
    return add_step(manifest_.add_stored_entry(std::move(entry), depth));
  }
  Task<> add_stored_span(Span span, uint32_t height, size_t depth) {
    return add_step(manifest_.add_stored_span(std::move(span), height, depth));
  }
  // Appends a chunk of one piece to the most recent entry, whose size was not known.
  Task<PendingChunk> add_stream_piece(PayloadBuffer piece);
  // Returns once all content is read and paid.
  Task<> finish_content();
  // Follows finish_content. Stores the root, and returns its link once every chunk is saved.
  Task<Result<Link>> finish_manifest();

 private:
  // The pieces that one chunk will hold.
  struct ChunkPlan {
    PendingDataChunk chunk;
    std::vector<FilePiece> pieces;
    uint32_t size = 0;
    uint64_t first_step_index = 0;
    uint64_t id = 0;  // See SavedStripe::plan_ids.
  };

  Task<> add_tail(FilePiece tail);
  // Returns the step that adds `piece` to the manifest.
  Task<Result<>> append_piece(ChunkPlan& plan, FilePiece piece);
  Task<> start_chunk(ChunkPlan plan);
  Task<> read_chunk(ChunkPlan plan);
  bool continues_saved_stripe(const ChunkPlan& plan) const;
  // Adopts the saved stripe if it `ends_here` as it did, and otherwise reads its chunks after all.
  Task<> close_saved_stripe(bool ends_here);
  Task<> close_pack();
  Task<> restart_stripes();
  Task<> add_step(Task<Result<>> step);

  EventLoop& loop_;
  PieceReader read_pieces_;
  StripeLog* stripe_log_;
  ProgressCallback on_progress_;
  SharedResult<Link> result_;
  ErrorCallback on_error_ = [this](const Error& error) {
    result_.set_result(std::unexpected(error));
  };
  ChunkWriter chunks_;
  StripeWriter stripes_;
  ManifestWriter manifest_;
  bool has_manifest_ = true;
  ChunkPlan pack_;  // Collects the tails of files.
  // The earlier run's record of the open stripe, and the unread chunks that have matched it.
  std::optional<SavedStripe> saved_stripe_;
  std::vector<ChunkPlan> matched_plans_;
  uint64_t step_count_ = 0;
  uint64_t restart_step_index_ = 0;  // Of the last call of restart_stripes.
  StepQueue steps_;
  TaskScope tasks_;
};

}  // namespace larkspur
