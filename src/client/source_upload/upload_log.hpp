#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_set>
#include <vector>

#include "client/chunk_transfer/types.hpp"
#include "client/home/state_database.hpp"
#include "client/source_upload/earlier_chunks.hpp"
#include "common/core/random.hpp"
#include "wire/home.pb.h"

// The home's record of unfinished uploads, payments and receipts.
namespace larkspur {

inline constexpr std::string_view kRepairSourcePrefix = "repair ";

struct UnfinishedUpload {
  std::string source;  // An absolute path, "-", or kRepairSourcePrefix and a quoted name.
  std::string name;
  int64_t unix_time_s = 0;
  uint64_t size = 0;
  uint64_t saved_size = 0;
  Amount paid_amount;
  Amount prepaid_amount;  // For the chunks that are paid but not saved.
  // Absent if a home of version 3 or earlier has recorded the upload.
  std::optional<wire::UploadOptions> options{};
  std::string card_id{};     // See Source.
  std::string charge_key{};  // Of the run; see JobOptions.
  // Returns SaveOptions::payment_label for the token of the upload's wire::UploadCharge.
  std::function<std::string(int64_t charge_token)> make_payment_label{};
};

// A payment request whose answer the home lacks, and the upload that has offered its chunk.
struct UnansweredPayment {
  int64_t upload_id = 0;
  ChunkAddress address;
};
using UnansweredBatches = std::map<std::string, std::vector<UnansweredPayment>>;  // By batch id.

// Records one upload. An unfinished upload with the same source path and size is continued; the
// size tells apart the cards that are mounted on one path. Each stream is a new upload. Streams
// with one `card_id` form a series, in which each run replaces the interrupted ones before it.
class UploadLog {
 public:
  // With `is_file`, it replaces the idle uploads of its path, whatever their content.
  static Task<Result<UploadLog>> begin_upload(StateDatabase& state, Random& random,
                                              UnfinishedUpload upload, bool is_file = false);

  // Returns the price of a chunk that an earlier run of this upload saved, unless the upload has
  // paused for a day since.
  std::optional<Amount> find_saved_chunk(const ChunkAddress& address) const;
  const std::string& get_payment_label() const;
  // Returns the token of its wire::UploadCharge, which is equal in all its runs.
  int64_t get_token() const;
  EarlierChunks& get_earlier_chunks() const { return *earlier_chunks_; }

  // See StripeLog.
  SharedResult<void> record_stripe(uint64_t plan_id, std::string bytes) const;
  bool has_earlier_stripes() const { return !earlier_plan_ids_.empty(); }
  bool has_earlier_stripe(uint64_t plan_id) const { return earlier_plan_ids_.contains(plan_id); }
  // Returns no bytes for an absent record.
  Task<Result<std::string>> read_stripe(uint64_t plan_id) const;

  // It must precede the chunk's payment.
  void record_offer(const ChunkAddress& address) const;
  // Returns those of this upload and of the attempts that it may merge.
  Task<Result<UnansweredBatches>> list_unanswered_offers() const;
  // Adds to the cost of its upload the `price` that batch `batch_id` has charged for `payment`.
  void record_late_charge(std::string batch_id, UnansweredPayment payment, Amount price) const;
  void record_payment(const ChunkAddress& address, Amount price, bool is_charged) const;
  // Returns once the chunk's payment is durable. If the home has no charge for it, returns the ids
  // of its unanswered payment requests.
  Task<Result<std::vector<std::string>>> list_unanswered_batches(const ChunkAddress& address) const;
  // Adds the charge that one of those requests has made.
  Task<Result<>> record_transfer(const ChunkAddress& address) const;
  Task<Result<>> record_saved_chunk(const ChunkAddress& address, size_t size, SavedChunk chunk,
                                    int64_t unix_time_s = 0) const;
  // Both first merge into this upload its earlier attempts from another path or before a file
  // changed: the unfinished uploads of the same size or path, or that it can contain, that have
  // been idle since this run began, and at least half of whose chunks it has.
  //
  // Returns what this upload has paid in all its runs. `counted_charges` is from the CatalogIndex.
  Task<Result<wire::UploadCharge>> collect_charge(std::map<int64_t, Amount> counted_charges) const;
  Task<Result<>> finish_upload() const;

 private:
  struct Run;

  explicit UploadLog(StateDatabase& state) : state_(&state) {}

  StateDatabase* state_;
  std::shared_ptr<const Run> run_;
  std::shared_ptr<EarlierChunks> earlier_chunks_;
  std::unordered_set<uint64_t> earlier_plan_ids_;
};

// Adds the payment request for `addresses` to the unanswered ones, or removes it from them.
SharedResult<void> record_payment_batch(StateDatabase& state, std::string batch_id,
                                        std::vector<ChunkAddress> addresses, bool is_answered);

Task<Result<std::vector<UnfinishedUpload>>> list_unfinished_uploads(StateDatabase& state);
// Runs on another thread.
using UploadFilter = std::function<bool(std::string_view source, std::string_view name)>;
// Returns whether `is_selected` has accepted one of those that list_unfinished_uploads has.
Task<Result<bool>> forget_unfinished_uploads(StateDatabase& state, UploadFilter is_selected);

struct ChunkEvidence {
  ChunkAddress address;
  Amount price;
  wire::Signed proof;
  wire::StoredStatements quotes;
  wire::StoredStatements receipts;
};

// Omits the addresses for which this home has no receipts.
Task<Result<std::vector<ChunkEvidence>>> read_evidence(StateDatabase& state,
                                                       std::vector<ChunkAddress> addresses);

}  // namespace larkspur
