#include "client/archive/stripe_decoder.hpp"

#include <set>

#include "client/archive/erasure_code.hpp"
#include "common/core/async.hpp"
#include "common/core/shared_result.hpp"

namespace larkspur {
namespace {

constexpr size_t kConcurrentFetchCount = 48;

// An index counts the data chunks of the stripe, and then its parity chunks.
struct ReceivedChunks {
  std::set<size_t> indexes;
  ParityAccumulator data;
  std::map<size_t, Payload> parity_rows;
};

Result<> add_received_chunk(const Stripe& stripe, size_t index, const Payload& stored,
                            ReceivedChunks& received) {
  const StripeMember& member = stripe.members[index];
  if (stored.get_size() != member.size) {
    return make_manifest_error("a stripe declares {} bytes for a chunk of {}", member.size,
                               stored.get_size());
  }
  const Payload chunk = apply_variant(stored, member.chunk.variant);
  if (index < stripe.data_count) {
    received.data.add_chunks(index, {&chunk, 1});
  } else {
    const size_t row = index - stripe.data_count;
    received.parity_rows[row] = apply_parity_key(stripe.key, row, chunk.get_bytes());
  }
  received.indexes.insert(index);
  return {};
}

Result<DecodedChunks> compute_other_chunks(const Stripe& stripe, ReceivedChunks& received) {
  std::vector<size_t> data_indexes;
  for (size_t index = 0; index < stripe.data_count; ++index) {
    if (!received.indexes.contains(index)) data_indexes.push_back(index);
  }
  const auto data = received.data.decode_chunks(data_indexes, received.parity_rows);
  auto next_data = data.begin();
  DecodedChunks chunks;
  for (size_t index = 0; index < stripe.members.size(); ++index) {
    if (received.indexes.contains(index)) continue;
    const auto& [reference, size] = stripe.members[index];
    Payload chunk;
    if (index < stripe.data_count) {
      chunk = (next_data++)->get_slice(0, size);
      received.data.add_chunks(index, {&chunk, 1});
    } else {
      const size_t row = index - stripe.data_count;
      chunk = apply_parity_key(stripe.key, row, received.data.get_parity(row));
    }
    chunk = apply_variant(chunk, reference.variant);
    if (compute_chunk_address(chunk.get_bytes()) != reference.address) {
      return make_manifest_error("the parity does not match chunk {}", reference.address.to_hex());
    }
    chunks[reference.address] = std::move(chunk);
  }
  return chunks;
}

class StripeDecoder {
 public:
  StripeDecoder(EventLoop& loop, ChunkSource& source, Stripe stripe, const ChunkAddress& missing,
                Semaphore::Permit slot)
      : loop_(loop),
        source_(source),
        stripe_(std::make_shared<const Stripe>(std::move(stripe))),
        missing_(missing),
        slot_(std::move(slot)),
        received_lock_(loop, 1),
        result_(loop),
        workers_(loop) {
    for (size_t count = 0; count < kConcurrentFetchCount; ++count) workers_.spawn(run_worker());
  }

  Task<Result<DecodedChunks>> wait_for_result() { return result_.wait_for_result(); }

 private:
  Task<> run_worker() {
    while (next_index_ < stripe_->members.size()) {
      const Result<> result = co_await fetch_member(next_index_++);
      if (!result) co_return result_.set_result(std::unexpected(result.error()));
    }
  }

  Task<Result<>> fetch_member(size_t index) {
    const ChunkAddress address = stripe_->members[index].chunk.address;
    if (address == missing_) {
      missing_index_ = index;
      co_return count_missing_chunk(index);
    }
    fetch_ranks_.emplace(index, source_.add_fetch_rank(address, fetch_ranks_.size()));
    const Result<Payload> stored = co_await source_.fetch_redundant_chunk(
        address, [this, index] { record_overdue_chunk(index); });
    remove_fetch_rank(index);
    if (stored) co_return co_await add_member(index, *stored);
    if (!is_missing_chunk(stored.error().code)) network_error_ = stored.error();
    co_return count_missing_chunk(index);
  }

  void remove_fetch_rank(size_t index) {
    fetch_ranks_.erase(index);
    size_t next_rank = 0;
    for (const auto& [member_index, rank] : fetch_ranks_) *rank = next_rank++;
  }

  void record_overdue_chunk(size_t index) {
    remove_fetch_rank(index);
    overdue_indexes_.insert(index);
    if (overdue_indexes_.size() + stripe_->data_count <= stripe_->members.size()) return;
    slot_ = {};
    if (missing_index_) workers_.spawn(fetch_late_chunk(*std::exchange(missing_index_, {})));
  }

  // The chunk for which the decoding began may only be late, and other readers share the result.
  Task<> fetch_late_chunk(size_t index) {
    const Result<Payload> stored = co_await source_.fetch_redundant_chunk(missing_, [] {});
    if (!stored) co_return;
    --missing_count_;
    late_chunks_[missing_] = *stored;
    if (const Result<> added = co_await add_member(index, *stored); !added)
      result_.set_result(std::unexpected(added.error()));
  }

  Result<> count_missing_chunk(size_t index) {
    record_overdue_chunk(index);
    const size_t parity_count = stripe_->members.size() - stripe_->data_count;
    if (++missing_count_ <= parity_count) return {};
    if (network_error_) return std::unexpected(*network_error_);
    return make_error(ErrorCode::kUnavailable,
                      "no node supplies chunk {}, and its stripe lacks more chunks than the {} "
                      "that its parity can replace",
                      missing_.to_hex(), parity_count);
  }

  Task<Result<>> add_member(size_t index, Payload stored) {
    const Semaphore::Permit lock = co_await received_lock_.acquire();
    if (received_->indexes.size() == stripe_->data_count) co_return {};
    const auto add = [stripe = stripe_, index, stored, received = received_] {
      return add_received_chunk(*stripe, index, stored, *received);
    };
    CO_RETURN_IF_ERROR(co_await run_offloaded(loop_, WorkKind::kCompute, add));
    if (received_->indexes.size() < stripe_->data_count) co_return {};
    const auto compute = [stripe = stripe_, received = received_] {
      return compute_other_chunks(*stripe, *received);
    };
    CO_ASSIGN_OR_RETURN(DecodedChunks chunks,
                        co_await run_offloaded(loop_, WorkKind::kCompute, compute));
    chunks.merge(late_chunks_);
    result_.set_result(std::move(chunks));
    co_return {};
  }

  EventLoop& loop_;
  ChunkSource& source_;
  std::shared_ptr<const Stripe> stripe_;
  ChunkAddress missing_;
  std::optional<size_t> missing_index_;  // Until that chunk is fetched after all.
  DecodedChunks late_chunks_;
  Semaphore::Permit slot_;
  std::set<size_t> overdue_indexes_;
  std::map<size_t, FetchRank> fetch_ranks_;  // By index, of the fetches that are not overdue.
  std::shared_ptr<ReceivedChunks> received_ = std::make_shared<ReceivedChunks>();
  Semaphore received_lock_;
  size_t next_index_ = 0;
  size_t missing_count_ = 0;
  // The error of a member that is not known to be missing.
  std::optional<Error> network_error_;
  SharedResult<DecodedChunks> result_;
  TaskScope workers_;
};

}  // namespace

Task<Result<DecodedChunks>> decode_stripe(EventLoop& loop, ChunkSource& source, Stripe stripe,
                                          ChunkAddress missing, Semaphore::Permit slot) {
  StripeDecoder decoder(loop, source, std::move(stripe), missing, std::move(slot));
  co_return co_await decoder.wait_for_result();
}

}  // namespace larkspur
