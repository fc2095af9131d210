#pragma once

#include <unordered_set>

#include "client/archive/saved_stripe.hpp"
#include "client/archive/source.hpp"
#include "client/source_upload/upload_sinks.hpp"

namespace larkspur {

std::string encode_saved_stripe(const SavedStripe& stripe);
// Returns nullopt for malformed `bytes`, and for more than 4 MiB.
std::optional<SavedStripe> decode_saved_stripe(std::string_view bytes);

// The StripeLog in the home, for one pass over a source.
class StoredStripes final : public StripeLog {
 public:
  // Which stripes the pass may adopt.
  struct Policy {
    bool requires_recent_receipts = false;
    std::optional<std::unordered_set<uint64_t>> plan_ids{};  // Nullopt allows all.
  };

  StoredStripes(SavingSink& sink, Policy policy) : sink_(sink), policy_(std::move(policy)) {}

  void record_stripe(const SavedStripe& stripe) override;
  bool contains_stripe(uint64_t plan_id) const override;
  Task<std::optional<SavedStripe>> read_stripe(uint64_t plan_id) override;
  void adopt_stripe() override;

  // Returns the policy that refuses old receipts, and files that may have changed unnoticed.
  Policy plan_second_pass(const SourceFindings& source) const;
  // Fails if a record of this pass has not replaced the earlier one.
  Task<Result<>> wait_for_records() const;

 private:
  SavingSink& sink_;
  Policy policy_;
  std::unordered_set<uint64_t> recorded_ids_;
  std::vector<SharedResult<void>> commits_;
  std::vector<EarlierChunks::Chunk*> chunks_;  // Of the last result of read_stripe.
};

}  // namespace larkspur
