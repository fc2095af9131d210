#include "ledger/accounting/registration_limits.hpp"

namespace larkspur::accounting {
namespace {

constexpr int64_t kDefaultAccountNodeLimit = 32;
constexpr std::string_view kNotRevokedCondition =
    "node_id NOT IN (SELECT node_id FROM sanctions WHERE kind = 0)";

Result<int64_t> get_account_node_limit(Connection& connection, const std::string& account,
                                       std::string_view invitation_id,
                                       const NetworkParameters& parameters) {
  if (parameters.account_node_limit > 0) return parameters.account_node_limit;
  if (parameters.failure_domain == FailureDomain::kNode) return std::numeric_limits<int64_t>::max();
  // An invitation with many uses is the administrator's consent to that many more nodes.
  constexpr std::string_view kQuery = R"(
    SELECT MAX(remaining_use_count + (SELECT COUNT(*) FROM nodes
                                      WHERE payout_account = $1 AND invitation_id = id))
    FROM invitations
    WHERE id IN (SELECT invitation_id FROM nodes WHERE payout_account = $1 UNION SELECT $2))";
  ASSIGN_OR_RETURN(const int64_t use_count,
                   connection.query_integer(kQuery, {account, invitation_id}));
  return kDefaultAccountNodeLimit + std::max<int64_t>(use_count - 1, 0);
}

Result<> check_section_size(Connection& connection, const NodeId& id, int section_depth) {
  const auto section = AddressRange::from_prefix(id.get_prefix(), section_depth);
  const std::string query = fmt::format(
      "SELECT COUNT(*) FROM nodes WHERE node_id BETWEEN $1 AND $2 AND state <> 'offline' "
      "AND {}",
      kNotRevokedCondition);
  ASSIGN_OR_RETURN(
      const int64_t node_count,
      connection.query_integer(query, {sql::Blob{encode_big_endian(section.first)},
                                       sql::Blob{encode_big_endian(section.get_last())}}));
  if (node_count < kMaxSectionNodeCount) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "this node's section has {} nodes; the administrator must first run "
                    "`larkspur-ledger publish --param section_depth={}`",
                    node_count, section_depth + 1);
}

}  // namespace

Result<uint32_t> check_registration_limits(Connection& connection, const Registration& registration,
                                           std::string_view invitation_id,
                                           const NetworkParameters& parameters) {
  RETURN_IF_ERROR(check_section_size(connection, registration.id, parameters.section_depth));
  const std::string account = registration.payout_account.to_text();
  ASSIGN_OR_RETURN(
      const auto totals,
      connection.find_row(
          fmt::format("SELECT COUNT(*), CAST(SUM(CASE position_limit WHEN {} THEN {} ELSE "
                      "position_limit END) AS BIGINT) FROM nodes WHERE payout_account = $1 AND {}",
                      kNoPositionLimit, parameters.max_position_count, kNotRevokedCondition),
          {account}));
  const int64_t node_count = (*totals)[0].get_integer();
  const int64_t position_count = (*totals)[1].get_integer();
  ASSIGN_OR_RETURN(const int64_t node_limit,
                   get_account_node_limit(connection, account, invitation_id, parameters));
  ASSIGN_OR_RETURN(int64_t position_limit,
                   connection.query_integer("SELECT position_limit FROM invitations WHERE id = $1",
                                            {invitation_id}));
  if (parameters.account_position_limit > 0) {
    position_limit = std::min<int64_t>({static_cast<int64_t>(count_allowed_bands(position_limit)),
                                        registration.position_limit,
                                        parameters.account_position_limit - position_count});
    if (position_limit == kNoPositionLimit && parameters.max_position_count > kNoPositionLimit)
      --position_limit;
  }
  if (node_count < node_limit && position_limit > 0) return position_limit;
  return make_error(ErrorCode::kPermissionDenied,
                    "payout account {} has {} nodes with {} positions, which is the network's {}; "
                    "the administrator can raise it, or revoke retired nodes",
                    account, node_count, position_count,
                    position_limit > 0 ? "account_node_limit" : "account_position_limit");
}

}  // namespace larkspur::accounting
