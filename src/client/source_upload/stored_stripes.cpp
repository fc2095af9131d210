#include "client/source_upload/stored_stripes.hpp"

#include <numeric>

#include "wire/upload_log.pb.h"

namespace larkspur {
namespace {

// A smaller stripe is read again in less time than a second pass would take to start.
constexpr size_t kMinRecordedChunkCount = 16;
constexpr size_t kMaxRecordSize = 4 * kMiB;
constexpr size_t kReferenceSize = ChunkAddress::kSize + 1;

template <typename Id>
Id take_id(std::string_view& bytes) {
  return *Id::from_bytes(std::exchange(bytes, bytes.substr(Id::kSize)).substr(0, Id::kSize));
}

ChunkReference take_reference(std::string_view& bytes) {
  const auto address = take_id<ChunkAddress>(bytes);
  return {address, static_cast<uint8_t>(std::exchange(bytes, bytes.substr(1))[0])};
}

std::vector<ChunkReference> list_references(const SavedStripe& stripe) {
  std::vector<ChunkReference> references;
  std::ranges::transform(stripe.data, std::back_inserter(references), &WrittenChunk::reference);
  references.insert(references.end(), stripe.parity.begin(), stripe.parity.end());
  return references;
}

}  // namespace

std::string encode_saved_stripe(const SavedStripe& stripe) {
  wire::SavedStripe message;
  message.mutable_plan_ids()->Add(stripe.plan_ids.begin(), stripe.plan_ids.end());
  message.set_keys(stripe.key.to_bytes());
  for (const WrittenChunk& chunk : stripe.data) {
    message.add_piece_counts(chunk.piece_keys.size());
    for (const CipherKey& key : chunk.piece_keys) message.mutable_keys()->append(key.get_view());
  }
  for (const auto& [address, variant] : list_references(stripe))
    message.mutable_references()->append(address.get_view()).push_back(static_cast<char>(variant));
  message.set_is_full(stripe.is_full);
  return message.SerializeAsString();
}

std::optional<SavedStripe> decode_saved_stripe(std::string_view bytes) {
  wire::SavedStripe message;
  if (bytes.size() > kMaxRecordSize ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  std::string_view references = message.references();
  std::string_view keys = message.keys();
  const auto& counts = message.piece_counts();
  if (counts.empty() || counts.size() != message.plan_ids_size() ||
      references.size() % kReferenceSize != 0 ||
      references.size() <= counts.size() * kReferenceSize ||
      keys.size() !=
          std::accumulate(counts.begin(), counts.end(), uint64_t{1}) * CipherKey::kSize) {
    return std::nullopt;
  }
  SavedStripe stripe{{message.plan_ids().begin(), message.plan_ids().end()},
                     {},
                     {},
                     take_id<CipherKey>(keys),
                     message.is_full()};
  for (const uint32_t count : counts) {
    WrittenChunk& chunk = stripe.data.emplace_back(take_reference(references));
    while (chunk.piece_keys.size() < count) chunk.piece_keys.push_back(take_id<CipherKey>(keys));
  }
  while (!references.empty()) stripe.parity.push_back(take_reference(references));
  return stripe;
}

// Nothing else would notice a damaged key, so the record starts with its SHA-256.
void StoredStripes::record_stripe(const SavedStripe& stripe) {
  if (stripe.data.size() < kMinRecordedChunkCount) return;
  const std::string bytes = encode_saved_stripe(stripe);
  commits_.push_back(sink_.get_log().record_stripe(stripe.plan_ids[0],
                                                   compute_sha256({bytes}).to_bytes() + bytes));
  recorded_ids_.insert(stripe.plan_ids[0]);
}

Task<Result<>> StoredStripes::wait_for_records() const {
  for (const SharedResult<void>& commit : commits_)
    CO_RETURN_IF_ERROR(co_await commit.wait_for_result());
  co_return {};
}

bool StoredStripes::contains_stripe(uint64_t plan_id) const {
  return sink_.get_log().has_earlier_stripe(plan_id) &&
         (!policy_.plan_ids || policy_.plan_ids->contains(plan_id));
}

Task<std::optional<SavedStripe>> StoredStripes::read_stripe(uint64_t plan_id) {
  const std::string record = (co_await sink_.get_log().read_stripe(plan_id)).value_or("");
  const auto bytes = std::string_view(record).substr(std::min(Digest::kSize, record.size()));
  if (!record.starts_with(compute_sha256({bytes}).get_view())) co_return std::nullopt;
  std::optional<SavedStripe> stripe = decode_saved_stripe(bytes);
  if (!stripe) co_return std::nullopt;
  chunks_.clear();
  for (const ChunkReference& reference : list_references(*stripe)) {
    EarlierChunks::Chunk* chunk =
        sink_.get_log().get_earlier_chunks().find_chunk(reference.address);
    if (chunk == nullptr || (policy_.requires_recent_receipts && !chunk->is_recent))
      co_return std::nullopt;
    chunks_.push_back(chunk);
  }
  co_return stripe;
}

void StoredStripes::adopt_stripe() {
  sink_.skip_chunks(chunks_.size());
  for (EarlierChunks::Chunk* chunk : chunks_) {
    sink_.count_chunk(chunk, chunk->price);
  }
}

StoredStripes::Policy StoredStripes::plan_second_pass(const SourceFindings& source) const {
  Policy policy{.requires_recent_receipts = true};
  // What this run has read needs only the checks of any other upload.
  if (!source.has_change_times)
    policy.plan_ids = source.has_reliable_times ? recorded_ids_ : std::unordered_set<uint64_t>();
  return policy;
}

}  // namespace larkspur
