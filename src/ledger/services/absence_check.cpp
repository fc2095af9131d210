#include "ledger/services/absence_check.hpp"

#include "common/core/async.hpp"
#include "common/rpc/possession.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/node_scan.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/services/copy_counter.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kChallengeOptions{.timeout = 8s, .priority = Priority::kClient};
// After this time, repair has brought a running node's chunk to the group that a census asks.
constexpr Duration kRepairDuration = 10min;

using Answer = Result<Reply<wire::ProvePossessionResponse>>;

bool is_denial(const Answer& answer) {
  return !answer && answer.error().is_answer && answer.error().code == ErrorCode::kUnavailable;
}

// Returns the nodes of `section` that can have `chunk` although no census has seen a copy, or
// nullopt if the ledger tables cannot exclude that it was saved.
Result<std::optional<std::set<NodeId>>> list_possible_holders(sql::Connection& connection,
                                                              const RequiredChunk& chunk,
                                                              AddressRange section) {
  ASSIGN_OR_RETURN(const accounting::ScanState scan, accounting::get_scan_state(connection));
  if (chunk.record_unix_time_s < scan.recovery_unix_time_s) return std::nullopt;
  ASSIGN_OR_RETURN(const auto payments, accounting::find_payments(connection, {&chunk.address, 1}));
  const auto payment = payments.find(chunk.address);
  // An unchanged client saves a team's manifest at the expense of that team.
  if (payment == payments.end() || payment->second.payer != chunk.team) return std::set<NodeId>();
  if (payment->second.unconfirmed_journal_id == 0) return std::nullopt;
  constexpr std::string_view kQuery = R"(
    SELECT node_id FROM nodes
    WHERE node_id >= $1 AND node_id <= $2 AND has_departed = 0 AND registration_unix_time_s <= $3
      AND (failure_unix_time_s = 0 OR failure_unix_time_s >= $3) AND last_seen_unix_time_s < $4)";
  const std::string suffix(NodeId::kSize - sizeof(Position), '\xff');
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          kQuery, {sql::Blob{encode_big_endian(section.first)},
                   sql::Blob{encode_big_endian(section.get_last()) + suffix},
                   chunk.record_unix_time_s, chunk.record_unix_time_s + kRepairDuration / 1s}));
  std::set<NodeId> ids;
  for (const sql::Row& row : rows) ids.insert(row[0].get_id<NodeId>());
  return ids;
}

}  // namespace

Task<Result<>> confirm_team_chunks(const Context& context, SnapshotPtr snapshot, AccountId team,
                                   std::vector<ChunkAddress> addresses) {
  CO_ASSIGN_OR_RETURN(const auto payments,
                      co_await context.read_database(accounting::find_payments, addresses));
  addresses.clear();
  for (const auto& [address, payment] : payments) {
    if (payment.payer == team && payment.unconfirmed_journal_id != 0) addresses.push_back(address);
  }
  if (!snapshot || addresses.empty()) co_return {};
  const std::vector<size_t> counts = co_await count_copies(context, snapshot, addresses, {});
  std::vector<accounting::UnconfirmedPayment> stored;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (counts[index] == 0) continue;
    // A member's report may move the row meanwhile.
    for (const int64_t journal_id : std::set{payments.at(addresses[index]).unconfirmed_journal_id,
                                             accounting::kReportedJournalId})
      stored.push_back({journal_id, addresses[index]});
  }
  if (stored.empty()) co_return {};
  co_return co_await context.write_expiring(accounting::confirm_payments, std::move(stored));
}

Task<bool> is_chunk_absent(const Context& context, SnapshotPtr snapshot, RequiredChunk chunk) {
  const NetworkParameters& parameters = context.get_parameters();
  const auto holders =
      co_await context.finder.find_nearest(chunk.address, parameters.get_copy_count());
  if (!snapshot || !holders) co_return false;
  int section_depth = parameters.section_depth;
  for (const RecordPtr& record : *holders) {
    section_depth =
        std::min({section_depth, get_section(*record).prefix_length,
                  std::countl_zero(record->id.get_prefix() ^ chunk.address.get_prefix())});
  }
  auto listing = co_await context.read_database(
      list_possible_holders, chunk,
      AddressRange::from_prefix(chunk.address.get_prefix(), section_depth));
  if (!listing || !*listing) co_return false;
  std::set<NodeId>& possible_holders = **listing;

  std::vector<RecordPtr> nodes = *holders;
  for (const NodeId& id : possible_holders) {
    RecordPtr record = snapshot->find_record(id);
    if (record && std::ranges::count(*holders, id, &NodeRecord::id) == 0)
      nodes.push_back(std::move(record));
  }
  const auto request = make_possession_request(chunk.address, context.random);
  std::vector<Task<Answer>> calls;
  calls.reserve(nodes.size());
  for (const RecordPtr& record : nodes) {
    calls.push_back(
        call_rpc(context.transport, get_destination(*record), request, kChallengeOptions));
  }
  const std::vector<Answer> answers = co_await gather(context.loop, std::move(calls));
  size_t denial_count = 0;  // In today's close group.
  for (size_t rank = 0; rank < answers.size(); ++rank) {
    // A copy that cannot be read now may be readable later.
    if (answers[rank] || answers[rank].error().code == ErrorCode::kIoError) co_return false;
    if (!is_denial(answers[rank])) continue;
    possible_holders.erase(nodes[rank]->id);
    if (rank < std::min<size_t>(holders->size(), parameters.group_size)) ++denial_count;
  }
  co_return std::cmp_greater_equal(denial_count, parameters.get_majority()) &&
      std::cmp_less(possible_holders.size(), parameters.get_majority());
}

}  // namespace larkspur::ledger
