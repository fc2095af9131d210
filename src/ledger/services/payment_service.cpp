#include "ledger/services/payment_service.hpp"

#include <set>

#include "common/core/async.hpp"
#include "common/core/hash.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/services/bootstrap_files.hpp"
#include "ledger/services/proof_codec.hpp"

namespace larkspur::ledger {
namespace {

// The signatures of a full batch take one core 30 ms or more, so several threads share them.
constexpr size_t kSliceSize = 16;
// It only distinguishes two batches of one payer with one address, and batches that share it can
// share a journal entry. Earlier releases stored all 32.
constexpr size_t kStoredBatchIdSize = 8;
constexpr Duration kAdoptionTimeout = 5s;
constexpr Duration kLookupTimeout = 3s;
constexpr CallOptions kPriceOptions{.timeout = 1s};

std::vector<Result<Amount>> price_slice(const PricingInput& input, size_t first_index) {
  std::vector<Result<Amount>> prices;
  const size_t end_index = std::min(first_index + kSliceSize, input.chunks.size());
  for (size_t index = first_index; index < end_index; ++index) {
    const QuotedChunk& chunk = input.chunks[index];
    std::span<const RecordPtr> neighbors;
    if (input.snapshot) neighbors = input.snapshot->get_neighbors(chunk.address.get_prefix());
    prices.push_back(compute_price(input, chunk, neighbors));
  }
  return prices;
}

wire::PayResponse make_response(const ProofCodec& proofs, const accounting::PaymentBatch& batch,
                                std::span<const Result<Amount>> prices,
                                const accounting::BatchOutcome& outcome) {
  wire::PayResponse response;
  response.set_balance(outcome.balance.value);
  std::set<ChunkAddress> charged_addresses;
  for (size_t index = 0; index < batch.orders.size(); ++index) {
    wire::PaymentResult& result = *response.add_results();
    const auto& payment = outcome.payments[index];
    if (!payment) {
      const Error error =
          prices[index] ? Error{ErrorCode::kCorruptData, "the tag is bound to an unpaid address"}
                        : prices[index].error();
      result.set_error_code(std::to_underlying(error.code));
      result.set_error_message(error.message);
      continue;
    }
    *result.mutable_proof() = proofs.sign_proof(*payment);
    if (payment->address != batch.orders[index].address) {
      result.set_paid_address(payment->address.to_bytes());
      continue;
    }
    // An address that the batch repeats is reported as charged once.
    result.set_is_charged(payment->payer == batch.payer &&
                          payment->reference.starts_with(batch.reference) &&
                          charged_addresses.insert(payment->address).second);
  }
  return response;
}

Task<Result<std::vector<accounting::UnconfirmedPayment>>> find_saved_payments(
    const Context& context, AccountId payer, const wire::PayRequest& request) {
  if (request.saved_addresses().empty()) co_return {};
  if (std::cmp_greater(request.saved_addresses_size(), kMaxPaymentBatchSize)) {
    co_return make_error(ErrorCode::kInvalidArgument, "saved_addresses has {} elements, over {}",
                         request.saved_addresses_size(), kMaxPaymentBatchSize);
  }
  std::vector<ChunkAddress> addresses;
  for (const std::string& bytes : request.saved_addresses()) {
    CO_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_id<ChunkAddress>(bytes, "saved_addresses"));
  }
  co_return co_await context.read_database(accounting::find_unconfirmed_payments, payer, addresses);
}

Result<> check_labels(const wire::PayRequest& request) {
  const auto is_too_long = [](const std::string& label) {
    return label.size() > kMaxPaymentLabelSize;
  };
  const auto lacks_label = [&](const wire::ChunkPayment& chunk) {
    return std::cmp_greater(chunk.label_number(), request.labels_size());
  };
  if (request.labels_size() <= request.chunks_size() &&
      std::ranges::none_of(request.labels(), is_too_long) &&
      std::ranges::none_of(request.chunks(), lacks_label))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a label is absent, surplus, or has more than {} bytes", kMaxPaymentLabelSize);
}

// A former member can compute a team's tags, but not these, and so cannot bind them from another
// account.
void scope_tags(const KeyPair& ledger_key, const AccountId& team, std::span<QuotedChunk> chunks) {
  const Digest key = compute_hmac(ledger_key.seed.get_view(), "team tags" + team.key.to_bytes());
  for (QuotedChunk& chunk : chunks) {
    if (chunk.tag) chunk.tag->bytes = compute_hmac(key.get_view(), chunk.tag->get_view()).bytes;
  }
}

// One transaction, so that the request waits for one round trip to the replicas.
Result<accounting::BatchOutcome> confirm_and_charge(
    sql::Connection& connection, std::span<const accounting::UnconfirmedPayment> saved_payments,
    const accounting::PaymentBatch& batch) {
  RETURN_IF_ERROR(accounting::confirm_payments(connection, saved_payments));
  return accounting::charge_batch(connection, batch);
}

Task<> fetch_price(const Context& context, RecordPtr member, std::map<NodeId, Amount>& prices) {
  const auto reply = co_await call_rpc(context.transport, get_destination(*member),
                                       wire::GetUsageRequest(), kPriceOptions);
  if (reply) prices[member->id] = {reply->body.price()};
}

// Stands in for a census of `nearest`. It needs prices only if a signer is no member.
Task<SnapshotPtr> inspect_group(const Context& context, const QuotedChunk& chunk,
                                std::vector<RecordPtr> nearest) {
  const auto members = std::span(nearest).first(
      std::min<size_t>(nearest.size(), context.get_parameters().group_size));
  const auto is_member = [&](const ClaimedQuote& quote) {
    return std::ranges::count(members, quote.signer_id, &NodeRecord::id) > 0;
  };
  std::map<NodeId, Amount> prices;
  if (!std::ranges::all_of(chunk.quotes, is_member)) {
    TaskScope requests(context.loop);
    for (const RecordPtr& member : members) requests.spawn(fetch_price(context, member, prices));
    co_await requests.wait_for_all();
  }
  co_return std::make_shared<const NodeSnapshot>(std::move(nearest), nullptr, TimePoint(),
                                                 std::set<NodeId>(), std::move(prices));
}

}  // namespace

PaymentService::PaymentService(const Context& context, RpcServer& server, NodeRegistry& registry,
                               const BeaconService& beacons, const Census& census,
                               NetworkFileExchange& network_files)
    : context_(context),
      registry_(registry),
      beacons_(beacons),
      census_(census),
      network_files_(network_files) {
  server.add_method(this, &PaymentService::pay_batch);
}

Task<Result<wire::PayResponse>> PaymentService::pay_batch(const wire::PayRequest& request,
                                                          IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(auto chunks, parse_batch(request, context_.get_parameters().group_size));
  CO_RETURN_IF_ERROR(check_labels(request));
  const auto credential = accounting::Credential::from_request(incoming.peer_key, request);
  CO_ASSIGN_OR_RETURN(const auto caller,
                      co_await context_.read_database(accounting::resolve_actor, credential));
  accounting::PaymentBatch batch{
      .payer = caller.account,
      .reference = encode_hex(request.batch_id().substr(0, kStoredBatchIdSize))};
  batch.labels.insert(batch.labels.end(), request.labels().begin(), request.labels().end());
  if (caller.is_team()) {
    batch.member = credential;
    scope_tags(context_.key_pair, caller.account, chunks);
  }
  CO_ASSIGN_OR_RETURN(const auto account, co_await context_.read_database(accounting::find_account,
                                                                          batch.payer.to_text()));
  Result<> can_pay = caller.check_role(wire::TEAM_ROLE_WRITER, "a payment");
  if (can_pay)
    can_pay = accounting::check_spendable(account.value_or(accounting::Account()),
                                          context_.get_parameters().price_floor);
  const PaymentAdmission::Claim claim{caller.key.account, can_pay.has_value(), chunks.size()};
  CO_RETURN_IF_ERROR(admission_->acquire_permits(claim));
  const Permits permits(
      nullptr, [admission = admission_, claim](const void*) { admission->release_permits(claim); });
  CO_ASSIGN_OR_RETURN(const auto saved_payments,
                      co_await find_saved_payments(context_, batch.payer, request));
  auto response =
      co_await charge_chunks(std::move(batch), std::move(chunks), saved_payments, can_pay, permits);
  // A client repeats its report only together with the batch.
  if (!response && !is_temporary(response.error().code) && !saved_payments.empty())
    CO_RETURN_IF_ERROR(
        co_await context_.write_expiring(accounting::confirm_payments, saved_payments));
  co_return response;
}

Task<Result<wire::PayResponse>> PaymentService::charge_chunks(
    accounting::PaymentBatch batch, std::vector<QuotedChunk> chunks,
    std::vector<accounting::UnconfirmedPayment> saved_payments, Result<> can_pay, Permits permits) {
  // This also reads the index pages of the addresses, so that the write lock is not held during
  // disk reads. No signature is verified for paid content, or for a payer without funds.
  batch.orders.assign(chunks.begin(), chunks.end());
  CO_ASSIGN_OR_RETURN(const auto earlier, co_await context_.read_database(
                                              accounting::find_content_payments, batch.orders));
  for (size_t index = 0; index < chunks.size(); ++index) {
    if (earlier[index]) chunks[index].quotes.clear();
    if (!chunks[index].quotes.empty()) CO_RETURN_IF_ERROR(can_pay);
  }

  CO_ASSIGN_OR_RETURN(Prices prices, co_await compute_prices(std::move(chunks), permits));
  for (size_t index = 0; index < prices.size(); ++index) {
    if (prices[index]) batch.orders[index].price = *prices[index];
  }
  batch.unix_time_s = context_.get_unix_seconds();
  CO_ASSIGN_OR_RETURN(auto outcome, co_await context_.write_expiring(
                                        confirm_and_charge, std::move(saved_payments), batch));

  co_return co_await run_offloaded(
      context_.loop, WorkKind::kCompute,
      [proofs = ProofCodec(context_.get_codec(), context_.key_pair), batch = std::move(batch),
       prices = std::move(prices), permits,
       outcome = std::move(outcome)] { return make_response(proofs, batch, prices, outcome); });
}

Task<Result<PaymentService::Prices>> PaymentService::compute_prices(std::vector<QuotedChunk> chunks,
                                                                    Permits permits) {
  CO_ASSIGN_OR_RETURN(SignerMap signers, co_await find_signers(chunks));
  const auto input = std::make_shared<const PricingInput>(
      std::move(chunks), std::move(signers), context_.get_codec(), context_.get_parameters(),
      beacons_.get_beacon(), census_.get_snapshot());
  std::vector<Task<Prices>> slices;
  for (size_t first_index = 0; first_index < input->chunks.size(); first_index += kSliceSize) {
    slices.push_back(
        run_offloaded(context_.loop, WorkKind::kCompute,
                      [input, first_index, permits] { return price_slice(*input, first_index); }));
  }
  Prices prices;
  for (Prices& slice : co_await gather(context_.loop, std::move(slices))) {
    std::ranges::move(slice, std::back_inserter(prices));
  }
  // A process that has no census yet knows no group, although the network has nodes.
  bool lacks_groups = false;
  if (!input->snapshot) {
    CO_ASSIGN_OR_RETURN(lacks_groups, co_await context_.read_database(accounting::has_seen_node));
  }
  std::vector<Task<Result<>>> lookups;
  for (size_t index = 0; index < prices.size(); ++index) {
    // The nodes of the last census may have died since, and others have taken their place.
    const bool needs_lookup =
        prices[index] ? lacks_groups
                      : input->snapshot && prices[index].error().code == ErrorCode::kNoAgreement;
    if (!needs_lookup) continue;
    lookups.push_back(run_with_timeout(context_.loop, kLookupTimeout,
                                       reprice_after_lookup(input, index, prices[index], permits)));
  }
  if (lacks_groups && !lookups.empty())
    lookups.push_back(run_with_timeout(context_.loop, kLookupTimeout, exchange_network_file()));
  for (const Result<>& result : co_await gather(context_.loop, std::move(lookups))) {
    if (!result && lacks_groups)
      co_return make_busy_error("the ledger has not found the close groups yet");
  }
  co_return prices;
}

Task<Result<>> PaymentService::exchange_network_file() {
  const Semaphore::Permit lock = co_await exchange_mutex_.acquire();
  if (has_exchanged_file_) co_return {};
  CO_RETURN_IF_ERROR(co_await exchange_with_random_group(context_, network_files_));
  has_exchanged_file_ = true;
  co_return {};
}

Task<Result<>> PaymentService::reprice_after_lookup(std::shared_ptr<const PricingInput> input,
                                                    size_t index, Result<Amount>& price,
                                                    Permits permits) {
  CO_ASSIGN_OR_RETURN(auto nearest,
                      co_await context_.finder.find_nearest(
                          input->chunks[index].address, get_signer_rank_limit(input->parameters)));
  if (!input->snapshot) {
    const QuotedChunk& chunk = input->chunks[std::exchange(index, 0)];
    SnapshotPtr snapshot = co_await inspect_group(context_, chunk, nearest);
    input =
        std::make_shared<const PricingInput>(std::vector{chunk}, input->signers, input->codec,
                                             input->parameters, input->beacon, std::move(snapshot));
  }
  auto compute = [input, index, permits, nearest = std::move(nearest)] {
    return compute_price(*input, input->chunks[index], nearest);
  };
  price = co_await run_offloaded(context_.loop, WorkKind::kCompute, std::move(compute));
  co_return {};
}

Task<Result<SignerMap>> PaymentService::find_signers(const std::vector<QuotedChunk>& chunks) {
  std::vector<NodeId> ids;
  for (const QuotedChunk& chunk : chunks) {
    for (const ClaimedQuote& quote : chunk.quotes) ids.push_back(quote.signer_id);
  }
  CO_ASSIGN_OR_RETURN(SignerMap signers, co_await registry_.find_signers(ids));

  // A node that registered after the restored backup is unknown, but has its certificate.
  const auto is_unknown = [&](const ClaimedQuote& quote) {
    return !signers.contains(quote.signer_id) && registry_.may_attest(quote.signer_id);
  };
  std::vector<Task<Result<>>> adoptions;
  for (const QuotedChunk& chunk : chunks) {
    if (std::ranges::none_of(chunk.quotes, is_unknown)) continue;
    adoptions.push_back(
        run_with_timeout(context_.loop, kAdoptionTimeout, adopt_group(chunk.address)));
  }
  if (adoptions.empty()) co_return signers;
  co_await gather(context_.loop, std::move(adoptions));
  co_return co_await registry_.find_signers(std::move(ids));
}

Task<Result<>> PaymentService::adopt_group(ChunkAddress address) {
  CO_ASSIGN_OR_RETURN(auto holders, co_await context_.finder.find_nearest(
                                        address, context_.get_parameters().get_copy_count()));
  co_return co_await registry_.adopt_certificates(std::move(holders));
}

}  // namespace larkspur::ledger
