#include "client/archive/parity_audit.hpp"

#include "client/archive/same_content.hpp"
#include "common/core/async.hpp"
#include "common/core/file.hpp"

namespace larkspur {
namespace {

// Each holds its parity in memory. The pieces of a source fill its stripes in order.
constexpr size_t kMaxAccumulatingCount = 4;
constexpr size_t kConcurrentFetchCount = 16;

std::optional<size_t> find_data_index(const Stripe& stripe, const ChunkReference& chunk) {
  const auto data = std::span(stripe.members).first(stripe.data_count);
  const auto member = std::ranges::find(data, chunk, &StripeMember::chunk);
  return member == data.end() ? std::nullopt : std::optional<size_t>(member - data.begin());
}

// A repeated member would make one lost chunk several erasures.
bool has_full_redundancy(const Stripe& stripe) {
  std::set<ChunkAddress> addresses;
  for (const StripeMember& member : stripe.members) addresses.insert(member.chunk.address);
  return addresses.size() == stripe.members.size() &&
         (stripe.members.size() - stripe.data_count) * kStripeDataCount >=
             stripe.data_count * kStripeParityCount;
}

Task<> store_chunk(Payload chunk, Payload& output) {
  output = std::move(chunk);
  co_return;
}

}  // namespace

Task<Result<bool>> ParityAudit::add_piece(Slice piece, Payload stored_chunk) {
  if (!piece.stripe) co_return false;
  const StripeId id = get_stripe_id(*piece.stripe);
  if (incomplete_ids_.contains(id))
    co_return make_error(ErrorCode::kUnavailable, "no node supplies a chunk of the file's stripe");
  const auto verdict = verdicts_.find(id);
  if (verdict != verdicts_.end() && !verdict->second) co_return false;
  if (!open_stripes_.contains(id)) {
    CO_ASSIGN_OR_RETURN(Stripe stripe,
                        co_await reader_.get_chunk_loader().read_stripe(*piece.stripe));
    if (verdict != verdicts_.end()) co_return find_data_index(stripe, piece.chunk).has_value();
    open_stripes_.emplace(id, OpenStripe{*piece.stripe, std::move(stripe)});
  }
  OpenStripe& open = open_stripes_.at(id);
  const std::optional<size_t> index = find_data_index(open.stripe, piece.chunk);
  if (!index || stored_chunk.get_size() == 0) co_return index.has_value();
  if (std::ranges::count(accumulating_ids_, id) == 0) accumulating_ids_.push_back(id);
  if (!co_await add_chunk(open, *index, apply_variant(stored_chunk, piece.chunk.variant)))
    co_return false;
  if (accumulating_ids_.size() > kMaxAccumulatingCount)
    CO_RETURN_IF_ERROR(co_await finish_stripe(accumulating_ids_.front()));
  co_return true;
}

Task<Payload> ParityAudit::rebuild_from_source(Leaf piece, std::string path) {
  const Slice& slice = piece.span.slice;
  if (source_root_.empty() || slice.offset != 0 || slice.length != kMaxChunkSize) co_return {};
  auto read_piece = [file_path = path.empty() ? source_root_ : source_root_ / path,
                     offset = piece.offset]() -> Result<Payload> {
    ASSIGN_OR_RETURN(const File file, File::open(file_path, FileAccess::kReadRegular));
    PayloadBuffer buffer(kMaxChunkSize);
    ASSIGN_OR_RETURN(const size_t size, file.read_at(offset, buffer.get_span()));
    return std::move(buffer).to_payload().get_slice(0, size);
  };
  const Result<Payload> bytes =
      co_await run_offloaded(reader_.get_loop(), WorkKind::kBlockingIo, std::move(read_piece));
  Payload stored_chunk;
  const auto keep_chunk = [&](ChunkAddress /*address*/, Payload chunk) {
    return store_chunk(std::move(chunk), stored_chunk);
  };
  if (bytes) std::ignore = co_await reader_.compare_piece(slice, *bytes, keep_chunk);
  co_return stored_chunk;
}

Task<Result<bool>> ParityAudit::add_file(Entry file, std::string path) {
  for (LeafCursor pieces(reader_, file);;) {
    CO_ASSIGN_OR_RETURN(const auto piece, co_await pieces.read_next());
    if (!piece) co_return true;
    const Slice& slice = piece->span.slice;
    Payload chunk;
    if (slice.stripe && !verdicts_.contains(get_stripe_id(*slice.stripe)))
      chunk = co_await rebuild_from_source(*piece, path);
    CO_ASSIGN_OR_RETURN(const bool has_stripe, co_await add_piece(slice, std::move(chunk)));
    if (!has_stripe) co_return false;
  }
}

// `chunk` is of variant 0. Returns false unless it has the size that the stripe declares.
Task<bool> ParityAudit::add_chunk(OpenStripe& open, size_t index, Payload chunk) {
  if (chunk.get_size() != open.stripe.members[index].size) co_return false;
  if (!open.added_indexes.insert(index).second) co_return true;
  const auto accumulate = [parity = open.parity, index, chunk] {
    parity->add_chunks(index, {&chunk, 1});
    return true;
  };
  co_return co_await run_offloaded(reader_.get_loop(), WorkKind::kCompute, accumulate);
}

// Returns false if one of them is unreadable, or has another size than the stripe declares.
Task<Result<bool>> ParityAudit::fetch_other_chunks(OpenStripe& open) {
  const Stripe& stripe = open.stripe;
  const auto block = std::make_shared<const Slice>(open.block);
  while (open.added_indexes.size() < stripe.data_count) {
    std::vector<size_t> indexes;
    std::deque<Slice> pieces;
    std::vector<Task<Result<Payload>>> fetches;
    for (size_t index = 0; index < stripe.data_count && indexes.size() < kConcurrentFetchCount;
         ++index) {
      if (open.added_indexes.contains(index)) continue;
      indexes.push_back(index);
      pieces.push_back({.chunk = stripe.members[index].chunk, .key = {}, .stripe = block});
      fetches.push_back(reader_.get_chunk_loader().read_data_chunk(pieces.back()));
    }
    const auto chunks = co_await gather(reader_.get_loop(), std::move(fetches));
    for (size_t rank = 0; rank < chunks.size(); ++rank) {
      if (!chunks[rank] && is_missing_chunk(chunks[rank].error().code))
        incomplete_ids_.insert(get_stripe_id(open.block));
      if (!chunks[rank] && is_unreadable_entry(chunks[rank].error().code)) co_return false;
      CO_ASSIGN_OR_RETURN(const Payload chunk, chunks[rank]);
      if (!co_await add_chunk(open, indexes[rank], chunk)) co_return false;
    }
  }
  co_return true;
}

Task<Result<bool>> ParityAudit::check_stripe(OpenStripe& open) {
  const Stripe& stripe = open.stripe;
  if (!has_full_redundancy(stripe)) co_return false;
  CO_ASSIGN_OR_RETURN(const bool is_complete, co_await fetch_other_chunks(open));
  if (!is_complete) co_return false;
  for (size_t row = 0; stripe.data_count + row < stripe.members.size(); ++row) {
    const ChunkReference& reference = stripe.members[stripe.data_count + row].chunk;
    const Payload chunk = apply_variant(
        apply_parity_key(stripe.key, row, open.parity->get_parity(row)), reference.variant);
    if (compute_chunk_address(chunk.get_bytes()) != reference.address) co_return false;
    // This sends only a chunk that is paid but missing, and fails with kNotFound if it is unpaid.
    const Result<> saved = co_await reader_.get_source().restore_chunk(reference.address, chunk);
    if (!saved && saved.error().code == ErrorCode::kNotFound) co_return false;
    CO_RETURN_IF_ERROR(saved);
  }
  co_return true;
}

Task<Result<>> ParityAudit::finish_stripe(StripeId id) {
  accumulating_ids_.remove(id);
  OpenStripe open = std::move(open_stripes_.extract(id).mapped());
  CO_ASSIGN_OR_RETURN(const bool is_valid, co_await check_stripe(open));
  verdicts_[id] = is_valid;
  has_new_failure_ |= !is_valid;
  co_return {};
}

Task<Result<bool>> ParityAudit::finish_stripes() {
  while (!open_stripes_.empty())
    CO_RETURN_IF_ERROR(co_await finish_stripe(open_stripes_.begin()->first));
  co_return !std::exchange(has_new_failure_, false);
}

}  // namespace larkspur
