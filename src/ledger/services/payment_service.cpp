#include "ledger/services/payment_service.hpp"

#include "common/core/async.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "ledger/services/bootstrap_files.hpp"

// Stands for both messages of Pay toward the RpcServer, which then neither parses nor serializes.
struct larkspur::ledger::PaymentService::Body {
  // NOLINTBEGIN(readability-identifier-naming): These are the methods of a protobuf message.
  static bool ParseFromArray(const void* /*data*/, int /*size*/) { return true; }
  static std::string GetTypeName() { return "PayRequest"; }
  std::string SerializeAsString() { return std::move(bytes); }
  // NOLINTEND(readability-identifier-naming)

  std::string bytes;
};

template <>
struct larkspur::Rpc<larkspur::ledger::PaymentService::Body> {
  using Response = ledger::PaymentService::Body;
  static constexpr MethodId kMethod = Rpc<wire::PayRequest>::kMethod;
};

namespace larkspur::ledger {
namespace {

// A thread gets about this many chunks at a time. The signatures of a full batch take one core 30
// ms or more, and waking a thread for each small batch takes a seventh of the event loop.
constexpr size_t kSliceSize = 16;
constexpr Duration kAdoptionTimeout = 5s;
constexpr Duration kLookupTimeout = 3s;
constexpr CallOptions kPriceOptions{.timeout = 1s};
// Each commit costs a flush of the disk, here and on each replica, and 500 bytes of log.
constexpr Duration kCommitInterval = 10ms;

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

// Returns a RequestGroups::Runner that calls `function` for each input, on one compute thread.
auto make_compute_runner(EventLoop& loop, auto function) {
  return [&loop, function](auto take_inputs) {
    return run_offloaded(loop, WorkKind::kCompute, [function, take_inputs] {
      std::vector<decltype(function(take_inputs().front()))> outputs;
      for (auto& input : take_inputs()) outputs.push_back(function(input));
      return Result<decltype(outputs)>(std::move(outputs));
    });
  };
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
      network_files_(network_files),
      request_reads_(context.loop, kSharedReadInterval,
                     [&context](auto take_requests) {
                       const auto read = [=](sql::Connection& connection, size_t group_size,
                                             const KeyPair& key_pair) {
                         return read_payment_requests(connection, take_requests(), group_size,
                                                      key_pair);
                       };
                       return context.read_database(read, context.get_parameters().group_size,
                                                    context.key_pair);
                     }),
      history_reads_(context.loop, kSharedReadInterval,
                     [&context](auto take_queries) {
                       return context.read_database([=](sql::Connection& connection) {
                         return accounting::find_batch_histories(connection, take_queries());
                       });
                     }),
      charges_(context.loop, kCommitInterval,
               [&context](auto take_batches) {
                 return context.write_expiring([take_batches](sql::Connection& connection) {
                   return accounting::charge_batches(connection, take_batches());
                 });
               }),
      pricings_(context.loop, 0s,
                make_compute_runner(context.loop,
                                    [](const Slice& slice) {
                                      return price_slice(*slice.input, slice.first_index);
                                    }),
                kSliceSize),
      encodings_(context.loop, 0s,
                 make_compute_runner(context.loop,
                                     [proofs = ProofCodec(context.get_codec(), context.key_pair)](
                                         PaymentReceipt& receipt) {
                                       return encode_response(proofs, std::move(receipt));
                                     }),
                 4 * kSliceSize) {
  server.add_method(this, &PaymentService::pay_batch);
}

Task<Result<PaymentService::Body>> PaymentService::pay_batch(const Body& /*request*/,
                                                             IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(auto request,
                      co_await request_reads_.submit({incoming.peer_key, incoming.body}));
  if (!request) co_return std::unexpected(request.error());
  const accounting::PayerState& payer = request->payer;
  Result<> can_pay = payer.actor.check_role(wire::TEAM_ROLE_WRITER, "a payment");
  if (can_pay)
    can_pay = accounting::check_spendable(payer.account, context_.get_parameters().price_floor);
  const PaymentAdmission::Claim claim{payer.actor.key.account, can_pay.has_value(),
                                      request->chunks.size()};
  CO_RETURN_IF_ERROR(context_.admission->acquire_permits(claim));
  const Permits permits(nullptr, [admission = context_.admission, claim](const void*) {
    admission->release_permits(claim);
  });

  CO_RETURN_IF_ERROR(co_await apply_history(*request, can_pay));
  PaymentReceipt receipt{request->batch.payer, request->batch.reference};
  CO_RETURN_IF_ERROR(co_await compute_prices(std::move(request->chunks), permits, receipt));
  for (size_t index = 0; index < receipt.prices.size(); ++index) {
    if (receipt.prices[index]) request->batch.orders[index].price = *receipt.prices[index];
  }
  CO_ASSIGN_OR_RETURN(receipt.outcome, co_await charge_batch(std::move(request->batch)));
  context_.admission->record_completion(claim);
  receipt.batch_interval = context_.admission->compute_pause(claim.payer);
  CO_ASSIGN_OR_RETURN(std::string response,
                      co_await encodings_.submit(std::move(receipt), claim.chunk_count + 1));
  co_return Body{std::move(response)};
}

Task<Result<>> PaymentService::apply_history(PaymentRequest& request, Result<> can_pay) {
  // This also reads the index pages of the addresses, so that the write lock is not held during
  // disk reads.
  CO_ASSIGN_OR_RETURN(auto history,
                      co_await history_reads_.submit(std::move(request.history_query)));
  request.batch.saved_payments = std::move(history.saved_payments);
  bool has_offer = false;
  for (size_t index = 0; index < request.chunks.size(); ++index) {
    if (history.payments[index]) request.chunks[index].quotes.clear();
    has_offer |= !request.chunks[index].quotes.empty();
  }
  if (can_pay || !has_offer) co_return {};
  // A client repeats its report only together with the batch.
  request.batch.orders.clear();
  request.batch.member.reset();
  if (!request.batch.saved_payments.empty())
    CO_RETURN_IF_ERROR(co_await charge_batch(std::move(request.batch)));
  co_return can_pay;
}

Task<Result<accounting::BatchOutcome>> PaymentService::charge_batch(
    accounting::PaymentBatch batch) {
  batch.unix_time_s = context_.get_unix_seconds();
  CO_ASSIGN_OR_RETURN(auto outcome, co_await charges_.submit(std::move(batch)));
  co_return outcome;
}

Task<Result<>> PaymentService::compute_prices(std::vector<QuotedChunk> chunks, Permits permits,
                                              PaymentReceipt& receipt) {
  CO_ASSIGN_OR_RETURN(SignerMap signers, co_await find_signers(chunks));
  CO_ASSIGN_OR_RETURN(const bool is_before_census, co_await lacks_census());
  const auto input = receipt.input = std::make_shared<const PricingInput>(
      std::move(chunks), std::move(signers), context_.get_codec(), context_.get_parameters(),
      beacons_.get_beacon(), is_before_census ? census_.get_listing() : census_.get_snapshot());
  std::vector<Task<Result<Prices>>> slices;
  for (size_t first_index = 0; first_index < input->chunks.size(); first_index += kSliceSize) {
    slices.push_back(pricings_.submit({input, first_index, permits},
                                      std::min(input->chunks.size() - first_index, kSliceSize)));
  }
  Prices& prices = receipt.prices;
  for (Result<Prices>& slice : co_await gather(context_.loop, std::move(slices)))
    std::ranges::move(slice.value(), std::back_inserter(prices));
  std::vector<Task<Result<>>> lookups;
  for (size_t index = 0; index < prices.size(); ++index) {
    // The nodes of the last census may have died since, and others have taken their place.
    const bool needs_lookup =
        prices[index] ? is_before_census && !input->snapshot
                      : input->snapshot && prices[index].error().code == ErrorCode::kNoAgreement;
    if (!needs_lookup) continue;
    lookups.push_back(run_with_timeout(
        context_.loop, kLookupTimeout,
        reprice_after_lookup(input, index, is_before_census, prices[index], permits)));
  }
  const bool may_charge =
      !lookups.empty() || std::ranges::any_of(prices, &Result<Amount>::has_value);
  if (is_before_census && may_charge)
    lookups.push_back(run_with_timeout(context_.loop, kLookupTimeout, wait_for_network_file()));
  for (const Result<>& result : co_await gather(context_.loop, std::move(lookups))) {
    if (!result && is_before_census)
      co_return make_busy_error("the ledger has not found the close groups yet");
  }
  co_return {};
}

Task<Result<bool>> PaymentService::lacks_census() {
  if (census_.get_snapshot()) co_return false;
  if (!has_seen_node_) {
    CO_ASSIGN_OR_RETURN(has_seen_node_, co_await context_.read_database(accounting::has_seen_node));
  }
  co_return has_seen_node_ && !census_.get_snapshot();
}

Task<Result<>> PaymentService::wait_for_network_file() {
  if (!has_exchanged_file_ && file_exchanges_.get_task_count() == 0)
    file_exchanges_.spawn(exchange_network_file());
  co_await file_exchanges_.wait_for_all();
  if (has_exchanged_file_) co_return {};
  co_return make_error(ErrorCode::kNetworkUnreachable, "no node has exchanged the network file");
}

Task<> PaymentService::exchange_network_file() {
  has_exchanged_file_ = (co_await exchange_with_random_group(context_, network_files_)).has_value();
}

Task<Result<>> PaymentService::reprice_after_lookup(std::shared_ptr<const PricingInput> input,
                                                    size_t index, bool needs_member_prices,
                                                    Result<Amount>& price, Permits permits) {
  CO_ASSIGN_OR_RETURN(auto nearest,
                      co_await context_.finder.find_nearest(
                          input->chunks[index].address, get_signer_rank_limit(input->parameters)));
  if (needs_member_prices) {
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
