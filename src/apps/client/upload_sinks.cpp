#include "apps/client/upload_sinks.hpp"

#include "core/scope_exit.hpp"

namespace larkspur::client_app {
namespace {

// The first byte of the value of an abandoned address's entry.
constexpr uint8_t kFormatVersion = 1;

}  // namespace

Task<Result<AbandonedAddresses>> AbandonedAddresses::load(Session& session) {
  CO_ASSIGN_OR_RETURN(AccountEntries entries,
                      co_await synchronize_entries(session, wire::COLLECTION_VARIANTS));
  // A newer entry may select another variant, and ignoring it would pay for its chunk again.
  for (const auto& [key, value] : entries) {
    if (const auto version = static_cast<uint8_t>(value[0]); version > kFormatVersion) {
      co_return make_error(ErrorCode::kUnsupportedVersion,
                           "the account's list of variants has version {}, but this program reads "
                           "version {}",
                           version, kFormatVersion);
    }
  }
  co_return AbandonedAddresses(session, std::move(entries));
}

bool AbandonedAddresses::contains(const ChunkAddress& address) const {
  return !entries_.empty() && entries_.contains(compute_entry_key(address));
}

Task<Result<>> AbandonedAddresses::add_address(ChunkAddress address) {
  const std::string key = compute_entry_key(address);
  const std::string format_version = encode_big_endian(kFormatVersion);
  CO_RETURN_IF_ERROR(
      co_await append_entry(*session_, wire::COLLECTION_VARIANTS, key, format_version));
  entries_.emplace(key, format_version);
  co_return {};
}

std::string AbandonedAddresses::compute_entry_key(const ChunkAddress& address) const {
  return derive_key(session_->get_secret().derive_variant_key(), address.get_view()).to_bytes();
}

SavingSink::SavingSink(Session& session, AbandonedAddresses& abandoned, const UploadLog& log)
    : AccountSink(session, abandoned), log_(log) {
  session.set_payment_observer([this](const ChunkAddress& address, Amount price, bool is_charged) {
    prepaid_chunks_[address] = price;
    log_.record_payment(address, price, is_charged);
    if (const auto entry = payment_callbacks_.extract(address)) entry.mapped()();
  });
}

Task<Result<>> SavingSink::store_chunk(ChunkAddress address, Payload chunk,
                                       std::function<void()> on_paid) {
  if (saved_addresses_.contains(address)) co_return {};
  const auto [running, is_first] = running_saves_.try_emplace(address, get_session().get_loop());
  const SharedResult<void> result = running->second;
  if (is_first) {
    payment_callbacks_.emplace(address, std::move(on_paid));
    const ScopeExit remove_callback([&] { payment_callbacks_.erase(address); });
    const Result<Amount> price = co_await save_chunk(address, std::move(chunk));
    if (price) {
      saved_addresses_.insert(address);
      prepaid_chunks_.erase(address);
      running_saves_.erase(address);
      cost_ += *price;
    }
    // A failure stays, so that a repeated chunk cannot be paid under an address being abandoned.
    result.set_result(price ? Result<>() : std::unexpected(price.error()));
  }
  co_return co_await result.wait_for_result();
}

Task<Result<Amount>> SavingSink::save_chunk(ChunkAddress address, Payload chunk) {
  if (const auto price = log_.find_saved_chunk(address)) co_return *price;
  Client& client = get_session().get_client();
  CO_ASSIGN_OR_RETURN(SavedChunk saved, co_await get_session().get_retry_policy().run_with_retries(
                                            [&] { return client.save_chunk(address, chunk); },
                                            ErrorCode::kNoAgreement));
  const Amount price = saved.price;
  CO_RETURN_IF_ERROR(co_await log_.record_saved_chunk(address, chunk.get_size(), std::move(saved)));
  co_return price;
}

Amount SavingSink::get_prepaid_amount() const {
  Amount sum;
  for (const auto& [address, price] : prepaid_chunks_) sum += price;
  return sum;
}

Task<Result<>> CountingSink::store_chunk(ChunkAddress address, Payload /*chunk*/,
                                         std::function<void()> /*on_paid*/) {
  if (addresses_.insert(address).second) batch_.push_back(address);
  if (batch_.size() == kMaxPaymentBatchSize) CO_RETURN_IF_ERROR(co_await count_batch());
  if (unpaid_count_ <= max_unpaid_count_) co_return {};
  co_return make_error(ErrorCode::kInsufficientFunds, "more than {} chunks are unpaid",
                       max_unpaid_count_);
}

Task<Result<>> CountingSink::count_batch() {
  const std::vector<ChunkAddress> batch = std::exchange(batch_, {});
  if (batch.empty()) co_return {};
  Client& client = get_session().get_client();
  CO_ASSIGN_OR_RETURN(const uint64_t paid_count,
                      co_await get_session().get_retry_policy().run_with_retries(
                          [&] { return client.count_paid_chunks(batch); }));
  unpaid_count_ += batch.size() - paid_count;
  co_return {};
}

}  // namespace larkspur::client_app
