#include "replication/repair_service.hpp"

#include "core/async.hpp"
#include "placement/pattern_queries.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxRunningQueryCount = 8;
constexpr size_t kMaxWaitingQueryCount = 256;

Result<> check_count(int count, size_t limit, std::string_view field_name) {
  if (static_cast<size_t>(count) <= limit) return {};
  return make_error(ErrorCode::kProtocolError, "{} has {} entries, limit is {}", field_name, count,
                    limit);
}

template <typename T>
Task<Result<T>> run_with_permit(Semaphore& semaphore, Task<Result<T>> task) {
  const Semaphore::Permit permit = co_await semaphore.acquire();
  co_return co_await task;
}

}  // namespace

RepairService::RepairService(ReplicationContext context, ChunkStore& store, ChunkAccess& access,
                             const Reconciler& reconciler, const JoinDeferral& deferral,
                             AntiEntropy& anti_entropy, HintedHandoff& hinted_handoff,
                             RpcServer& server)
    : context_(context),
      store_(store),
      access_(access),
      reconciler_(reconciler),
      deferral_(deferral),
      anti_entropy_(anti_entropy),
      hinted_handoff_(hinted_handoff),
      query_slots_(context.loop, kMaxRunningQueryCount) {
  server.add_method(this, &RepairService::handle_summarize_patterns);
  server.add_method(this, &RepairService::handle_list_pattern);
  server.add_method(this, &RepairService::handle_offer_chunks);
  server.add_method(this, &RepairService::handle_push_chunk);
}

template <typename T>
Task<Result<T>> RepairService::admit_query(Task<Result<T>> query) {
  if (query_slots_.get_waiter_count() >= kMaxWaitingQueryCount) {
    co_return make_busy_error("too many index queries wait", 1s);
  }
  co_return co_await run_with_timeout(context_.loop, RemoteIndexClient::kTimeout,
                                      run_with_permit(query_slots_, std::move(query)));
}

Task<Result<wire::SummarizePatternsResponse>> RepairService::handle_summarize_patterns(
    const wire::SummarizePatternsRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(check_count(request.patterns_size(), kMaxPatternCount, "patterns"));
  std::vector<placement::KeyPattern> patterns;
  for (const wire::KeyPattern& encoded : request.patterns()) {
    CO_ASSIGN_OR_RETURN(patterns.emplace_back(), decode_pattern(encoded));
  }
  CO_ASSIGN_OR_RETURN(const auto summaries,
                      co_await admit_query(placement::summarize_patterns(store_, patterns)));
  wire::SummarizePatternsResponse response;
  bool lacks_chunks = false;
  for (int index = 0; index < request.patterns_size(); ++index) {
    *response.add_summaries() = encode_summary(summaries[index]);
    if (index < request.chunk_counts_size() &&
        request.chunk_counts(index) > summaries[index].chunk_count &&
        !reconciler_.awaits_refill(patterns[index])) {
      lacks_chunks = true;
    }
  }
  if (lacks_chunks) anti_entropy_.check_peer(incoming.peer_key);
  co_return response;
}

Task<Result<wire::ListPatternResponse>> RepairService::handle_list_pattern(
    const wire::ListPatternRequest& request, IncomingRequest& /*incoming*/) {
  CO_ASSIGN_OR_RETURN(const placement::KeyPattern pattern, decode_pattern(request.pattern()));
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await admit_query(placement::list_pattern(store_, pattern, std::nullopt,
                                                                   kMaxListedAddressCount)));
  wire::ListPatternResponse response;
  for (const ChunkEntry& entry : entries) response.add_addresses(entry.address.to_bytes());
  co_return response;
}

Task<Result<wire::OfferChunksResponse>> RepairService::handle_offer_chunks(
    const wire::OfferChunksRequest& request, IncomingRequest& /*incoming*/) {
  CO_RETURN_IF_ERROR(check_count(request.addresses_size(), kMaxOfferedAddressCount, "addresses"));
  std::vector<ChunkAddress> addresses;
  for (const std::string& bytes : request.addresses()) {
    CO_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_id<ChunkAddress>(bytes, "address"));
  }
  co_return co_await admit_query(answer_offers(std::move(addresses)));
}

Task<Result<wire::OfferChunksResponse>> RepairService::answer_offers(
    std::vector<ChunkAddress> addresses) {
  wire::OfferChunksResponse response;
  for (const ChunkAddress& address : addresses) {
    CO_ASSIGN_OR_RETURN(const bool is_stored, co_await placement::contains_chunk(store_, address));
    response.add_answers(select_answer(address, is_stored));
  }
  co_return response;
}

wire::OfferAnswer RepairService::select_answer(const ChunkAddress& address, bool is_stored) const {
  const Result<> accepted = check_push(address);
  // A surplus copy does not count, or two leaving nodes could each rely on the other.
  if (!accepted && accepted.error().code == ErrorCode::kWrongGroup)
    return wire::OFFER_ANSWER_NOT_NOW;
  if (is_stored) return wire::OFFER_ANSWER_STORED;
  if (!accepted) return wire::OFFER_ANSWER_NO_SPACE;
  return access_.is_arriving(address) || deferral_.is_deferred(address)
             ? wire::OFFER_ANSWER_NOT_NOW
             : wire::OFFER_ANSWER_MISSING;
}

Task<Result<wire::PushChunkResponse>> RepairService::handle_push_chunk(
    const wire::PushChunkRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto address, parse_id<ChunkAddress>(request.address(), "address"));
  CO_RETURN_IF_ERROR(check_push(address));
  const auto on_verified = [&](const Payload& payload) {
    ++context_.counters.fetched_chunk_count;
    context_.counters.fetched_bytes += payload.get_size();
    if (request.is_fresh()) hinted_handoff_.add_pushed_chunk(address);
  };
  CO_RETURN_IF_ERROR(co_await access_.receive_chunk(address, request.proof(), incoming,
                                                    PayloadClass::kRepairWrite, on_verified));
  co_return wire::PushChunkResponse();
}

Result<> RepairService::check_push(const ChunkAddress& address) const {
  const std::optional<placement::Cell> cell = find_own_cell(address.get_prefix());
  if (!cell) return make_error(ErrorCode::kWrongGroup, "the node is not a holder of the address");
  if (!reconciler_.is_enabled(*cell)) {
    return make_error(ErrorCode::kDiskFull, "the node is too full for standby copies");
  }
  return access_.check_capacity();
}

// Beyond the known ranges the table can rank this node too high, but the sender has looked it up.
std::optional<placement::Cell> RepairService::find_own_cell(Position position) const {
  const placement::HolderMap& map = reconciler_.get_map();
  if (const placement::Cell* cell = map.find_cell(position)) return *cell;
  if (map.is_within_known_range(position)) return std::nullopt;
  const NetworkParameters& parameters = context_.get_parameters();
  const std::vector<RecordPtr> holders =
      context_.membership.rank_nearest(position, parameters.get_copy_count(), PositionSet::kActive);
  const size_t rank =
      std::ranges::find(holders, context_.get_own_id(), &NodeRecord::id) - holders.begin();
  if (rank == holders.size()) return std::nullopt;
  return placement::Cell{.is_member = rank < parameters.group_size};
}

}  // namespace larkspur::replication
