#include "client/source_upload/upload_sinks.hpp"

#include "client/archive/erasure_code.hpp"
#include "client/network_session/account_entries.hpp"
#include "client/source_upload/batch_charges.hpp"
#include "client/source_upload/receipt_archive.hpp"

namespace larkspur {
namespace {

// The first byte of the value of an abandoned address's entry.
constexpr uint8_t kFormatVersion = 1;
// The home keeps the quotes and all receipts of this many chunks, in 1.5 GB.
constexpr uint64_t kRecentChunkCount = 1'000'000;
constexpr int kMaxSlowAttemptCount = 8;

}  // namespace

Task<Result<VariantPolicy>> load_variant_policy(Job& job) {
  CO_ASSIGN_OR_RETURN(AccountEntries entries,
                      co_await synchronize_entries(job, wire::COLLECTION_VARIANTS));
  // A newer entry may select another variant, and ignoring it would pay for its chunk again.
  for (const auto& [key, value] : entries) {
    if (const auto version = static_cast<uint8_t>(value[0]); version > kFormatVersion) {
      co_return make_error(ErrorCode::kUnsupportedVersion,
                           "the account's list of variants has version {}, but this program reads "
                           "version {}",
                           version, kFormatVersion);
    }
  }
  const CipherKey key = job.get_secret().derive_variant_key();
  VariantPolicy policy{.tag_key = derive_key(key, "payment tags")};
  if (entries.empty()) co_return policy;
  policy.is_abandoned = [key, abandoned = std::make_shared<AccountEntries>(std::move(entries))](
                            const ChunkAddress& address) {
    return abandoned->contains(derive_key(key, address.get_view()).to_bytes());
  };
  co_return policy;
}

Task<Result<wire::UploadCharge>> collect_settled_charge(Job& job, const UploadLog& log,
                                                        std::map<int64_t, Amount> counted_charges) {
  CO_ASSIGN_OR_RETURN(const UnansweredBatches batches, co_await log.list_unanswered_offers());
  for (const auto& [batch_id, payments] : batches) {
    std::set<ChunkAddress> addresses;
    for (const UnansweredPayment& payment : payments) addresses.insert(payment.address);
    CO_ASSIGN_OR_RETURN(const auto prices, co_await fetch_batch_charges(job, batch_id, addresses));
    for (const UnansweredPayment& payment : payments) {
      if (const auto price = prices.find(payment.address); price != prices.end())
        log.record_late_charge(batch_id, payment, price->second);
    }
  }
  co_return co_await log.collect_charge(std::move(counted_charges));
}

SavingSink::SavingSink(Job& job, const VariantPolicy& variants, UploadLog log,
                       std::shared_ptr<UploadSummary> summary, std::function<void()> on_input_ended)
    : job_(job),
      variants_(variants),
      records_(std::make_shared<Records>(std::move(log), std::move(summary))),
      input_(job.get_client().announce_input()),
      on_input_ended_(std::move(on_input_ended)) {}

void SavingSink::announce_size(uint64_t byte_count) {
  const uint64_t data_count = byte_count / kMaxChunkSize;
  remaining_chunk_count_ = data_count + (data_count / kStripeDataCount + 1) * kStripeParityCount;
}

Task<Semaphore::Permit> SavingSink::reserve_chunk() {
  Client& client = job_.get_client();
  if (remaining_chunk_count_ > 0) input_ = client.announce_input(remaining_chunk_count_--);
  return client.acquire_upload_permit(kMaxChunkSize);
}

void SavingSink::record_preparation(Duration read_duration, Duration encryption_duration) {
  chunk_transfer::StageTimes& stages = job_.get_client().get_stages(Direction::kUpload);
  stages.add_duration(Stage::kSource, read_duration);
  stages.add_duration(Stage::kEncryption, encryption_duration);
}

Task<Result<ChunkReference>> SavingSink::store_chunk(ChunkAddress address, Payload chunk,
                                                     ReferenceCallback on_paid) {
  if (const auto saved = saved_references_.find(address); saved != saved_references_.end()) {
    co_return saved->second;
  }
  const auto [running, is_first] = running_saves_.try_emplace(address, job_.get_loop());
  const SharedResult<ChunkReference> result = running->second;
  if (!is_first) co_return co_await result.wait_for_result();
  const auto reference = co_await save_chunk(address, std::move(chunk), std::move(on_paid));
  if (reference) saved_references_.emplace(address, *reference);
  running_saves_.erase(address);
  result.set_result(reference);
  co_return reference;
}

Task<Result<ChunkReference>> SavingSink::save_chunk(ChunkAddress address, Payload chunk,
                                                    ReferenceCallback on_paid) {
  if (!get_log().find_saved_chunk(address)) get_log().record_offer(address);
  std::optional<ChunkReference> published;
  const size_t size = chunk.get_size();
  ChunkVariant current{std::move(chunk)};
  SaveOptions options{.variants = variants_,
                      .budget = job_.get_budget(),
                      .payment_label = get_log().get_payment_label(),
                      .on_paid = std::bind_front(&Records::record_payment, records_),
                      .find_saved_chunk = std::bind_front(&UploadLog::find_saved_chunk, &get_log()),
                      .on_final_address =
                          [&](const ChunkReference& reference, Amount price) {
                            // SaveOptions::on_paid has not seen a proof that came from the nodes.
                            if (!records_->prepaid_chunks.contains(reference.address))
                              records_->record_payment(reference.address, price, false);
                            if (!published) on_paid(published.emplace(reference));
                          },
                      .prepare_transfer = std::bind_front(&SavingSink::settle_charge, this)};
  options.variants.on_selected = [&](const Payload& payload, uint8_t variant) {
    current = {payload, variant};
  };
  CO_ASSIGN_OR_RETURN(SavedChunk saved,
                      co_await job_.get_retry_policy().run_with_retries(
                          retry_scope_, [&] { return try_save(address, current, options); },
                          ErrorCode::kNoAgreement));
  const ChunkReference reference = saved.reference;
  if (published != reference) {
    co_return make_error(ErrorCode::kInternal,
                         "chunk {} was saved under another address than the manifest names",
                         address.to_hex());
  }
  const Amount price = saved.price;
  UploadSummary& summary = *records_->summary;
  if (saved.is_sent) summary.sent_size += size;
  if (!saved.receipts.empty()) {
    archive_old_receipts();
    if (!saved.is_sent) CO_RETURN_IF_ERROR(co_await settle_charge(reference.address));
    CO_RETURN_IF_ERROR(
        co_await get_log().record_saved_chunk(reference.address, size, std::move(saved),
                                              to_unix_seconds(job_.get_loop().get_unix_time())));
  }
  if (const auto prepaid = records_->prepaid_chunks.extract(reference.address))
    summary.prepaid_amount -= prepaid.mapped();
  count_chunk(get_log().get_earlier_chunks().find_chunk(reference.address), price);
  co_return reference;
}

Task<Result<SavedChunk>> SavingSink::try_save(ChunkAddress address, ChunkVariant& chunk,
                                              const SaveOptions& options) {
  const Duration timeout =
      limit_attempt_duration(RetryPolicy::kDefaultDuration, job_.get_options().retry_duration);
  for (int attempt_count = 1;; ++attempt_count) {
    const TimePoint start_time = job_.get_loop().get_time();
    const uint64_t sent_bytes = job_.get_session().get_sent_bytes();
    chunk = {apply_variant(chunk.payload, chunk.variant)};
    Result<SavedChunk> saved =
        co_await job_.get_client().save_chunk(address, chunk.payload, options);
    // Without a slow transfer, the client gives up after the timeout.
    if (saved || saved.error().code != ErrorCode::kUnavailable ||
        attempt_count == kMaxSlowAttemptCount ||
        job_.get_loop().get_time() - start_time < 2 * timeout ||
        job_.get_session().get_sent_bytes() - sent_bytes < kMaxChunkSize)
      co_return saved;
  }
}

void SavingSink::count_chunk(EarlierChunks::Chunk* earlier, Amount price) {
  if (earlier != nullptr && std::exchange(earlier->is_counted, true)) return;
  ++records_->summary->chunk_count;
  cost_ += price;
}

// It archives twice as many chunks as it adds, so that the home of an earlier release catches up.
void SavingSink::archive_old_receipts() {
  if (recorded_count_++ % (kReceiptBlockChunkCount / 2) != 0) return;
  job_.get_state().submit_mutation(
      [majority = job_.get_network().parameters.get_majority()](sqlite::Database& database) {
        return archive_receipts(database, majority, kRecentChunkCount);
      });
}

Task<Result<>> SavingSink::settle_charge(ChunkAddress address) {
  CO_ASSIGN_OR_RETURN(const auto batch_ids, co_await get_log().list_unanswered_batches(address));
  for (const std::string& batch_id : batch_ids) {
    const Semaphore::Permit slot = co_await query_slots_.acquire();
    CO_ASSIGN_OR_RETURN(const auto prices, co_await fetch_batch_charges(job_, batch_id, {address}));
    if (!prices.empty()) co_return co_await get_log().record_transfer(address);
  }
  co_return {};
}

void SavingSink::Records::record_payment(const ChunkAddress& address, Amount price,
                                         bool is_charged) {
  if (!is_charged && log.find_saved_chunk(address)) return;
  summary->prepaid_amount += price - std::exchange(prepaid_chunks[address], price);
  if (is_charged) {
    ++summary->paid_chunk_count;
    summary->paid_amount += price;
  }
  log.record_payment(address, price, is_charged);
}

Task<Result<ChunkReference>> CountingSink::store_chunk(ChunkAddress address, Payload chunk,
                                                       ReferenceCallback /*on_paid*/) {
  const auto [entry, is_first] = results_.try_emplace(address, job_.get_loop());
  const SharedResult<ChunkReference> result = entry->second;
  if (is_first) result.set_result(co_await count_chunk(address, std::move(chunk)));
  co_return co_await result.wait_for_result();
}

Task<Result<ChunkReference>> CountingSink::count_chunk(ChunkAddress address, Payload chunk) {
  CO_ASSIGN_OR_RETURN(const PaymentStatus status,
                      co_await job_.get_retry_policy().run_with_retries([&] {
                        return job_.get_client().find_payment(address, chunk, variants_);
                      }));
  if (!status.is_paid) ++unpaid_count_;
  if (unpaid_count_ <= max_unpaid_count_) co_return status.reference;
  co_return make_error(ErrorCode::kInsufficientFunds, "more than {} chunks are unpaid",
                       max_unpaid_count_);
}

}  // namespace larkspur
