#pragma once

#include <filesystem>
#include <list>
#include <set>

#include "client/archive/erasure_code.hpp"
#include "client/archive/reader.hpp"

namespace larkspur {

// Checks that stripes have the parity of their data, and that it is saved. It fetches only the data
// chunks that add_piece has not got. Calls must not overlap.
class ParityAudit {
 public:
  // add_file takes the chunks from the files below `source_root` that have them.
  explicit ParityAudit(ArchiveReader& reader, std::filesystem::path source_root = {})
      : reader_(reader), source_root_(std::move(source_root)) {}

  // Returns false if `piece` is in no stripe, or in one that has failed. `stored_chunk` has the
  // bytes of its chunk, or is empty. Fails with kUnavailable if that stripe has lacked a chunk.
  Task<Result<bool>> add_piece(Slice piece, Payload stored_chunk);
  // Calls add_piece for each piece of `file`, which the source has at `path`.
  Task<Result<bool>> add_file(Entry file, std::string path);
  // Checks the remaining stripes. Returns false if one for which add_piece has returned true since
  // the previous call has failed.
  Task<Result<bool>> finish_stripes();

 private:
  struct OpenStripe {
    Slice block;
    Stripe stripe;
    std::set<size_t> added_indexes{};
    std::shared_ptr<ParityAccumulator> parity = std::make_shared<ParityAccumulator>();
  };
  // The writer chooses the key of a block, so only its location and key together identify it.
  using StripeId = std::tuple<ChunkReference, uint32_t, uint32_t, CipherKey>;

  static StripeId get_stripe_id(const Slice& block) {
    return {block.chunk, block.offset, block.length, block.key};
  }
  // Returns no bytes unless the file at `path` has the whole chunk of `piece`.
  Task<Payload> rebuild_from_source(Leaf piece, std::string path);
  Task<bool> add_chunk(OpenStripe& open, size_t index, Payload chunk);
  Task<Result<bool>> fetch_other_chunks(OpenStripe& open);
  Task<Result<bool>> check_stripe(OpenStripe& open);
  Task<Result<>> finish_stripe(StripeId id);

  ArchiveReader& reader_;
  std::filesystem::path source_root_;
  std::map<StripeId, OpenStripe> open_stripes_;
  std::list<StripeId> accumulating_ids_;  // Of those that have a chunk, oldest first.
  std::map<StripeId, bool> verdicts_;
  std::set<StripeId> incomplete_ids_;
  bool has_new_failure_ = false;
};

}  // namespace larkspur
