#include "ledger/accounting/invitations.hpp"

#include "common/core/hash.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "ledger/accounting/text.hpp"

namespace larkspur::accounting {
namespace {

constexpr size_t kIdDigitCount = 32;
// The value of invitations.is_revoked besides 0 and 1.
constexpr int64_t kSuspended = 2;

Result<> validate_request(const wire::CreateInvitationsRequest& request) {
  RETURN_IF_ERROR(validate_text(request.note(), "note"));
  const auto is_id = [](const std::string& id) {
    return id.size() == kIdDigitCount && decode_hex(id);
  };
  if (std::cmp_greater(request.ids_size(), kMaxAdminBatchSize) ||
      !std::ranges::all_of(request.ids(), is_id)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected at most {} invitation ids of {} hexadecimal digits",
                      kMaxAdminBatchSize, kIdDigitCount);
  }
  if (request.position_limit() > kMaxPositionCount) {
    return make_error(ErrorCode::kInvalidArgument, "position limit {} exceeds {}",
                      request.position_limit(), kMaxPositionCount);
  }
  constexpr int64_t kMaxLifetimeSeconds = int64_t{100} * 365 * 86400;
  if (request.use_count() < 1 || request.lifetime_s() < 1 ||
      request.lifetime_s() > kMaxLifetimeSeconds) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an invitation needs at least 1 use and a lifetime of 1 s to 100 years, not "
                      "{} uses and {} s",
                      request.use_count(), request.lifetime_s());
  }
  return {};
}

}  // namespace

std::string generate_invitation_token(Random& random) {
  return std::string(kTokenPrefix) + encode_hex(random.generate_bytes(kInvitationTokenEntropySize));
}

std::string compute_invitation_id(std::string_view token) {
  return compute_sha256({trim_text(token)}).to_hex().substr(0, kIdDigitCount);
}

Result<wire::CreateInvitationsResponse> create_invitations(
    Connection& connection, const wire::CreateInvitationsRequest& request, int64_t unix_time_s) {
  RETURN_IF_ERROR(validate_request(request));
  wire::CreateInvitationsResponse response;
  response.set_expiry_unix_time_s(unix_time_s + request.lifetime_s());
  const int64_t position_limit =
      request.position_limit() == 0 ? kNoPositionLimit : request.position_limit();
  std::vector<sql::Row> rows;
  for (const std::string& id : request.ids()) {
    rows.push_back({id, request.use_count(), response.expiry_unix_time_s(), request.note(), 0,
                    position_limit});
  }
  RETURN_IF_ERROR(
      connection.insert_rows("INSERT INTO invitations VALUES {} ON CONFLICT DO NOTHING", rows));
  return response;
}

Result<wire::RevokeInvitationResponse> revoke_invitation(
    Connection& connection, const wire::RevokeInvitationRequest& request) {
  RETURN_IF_ERROR(validate_text(request.id(), "invitation id"));
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("UPDATE invitations SET is_revoked = 1 WHERE id = $1 "
                                       "RETURNING id",
                                       {request.id()}));
  if (row) return wire::RevokeInvitationResponse();
  return make_error(ErrorCode::kNotFound, "no invitation has id {}", request.id());
}

Result<wire::ListInvitationsResponse> list_invitations(
    Connection& connection, const wire::ListInvitationsRequest& request) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT id, remaining_use_count, expiry_unix_time_s, is_revoked, note, "
                            "position_limit FROM invitations WHERE id > $1 ORDER BY id LIMIT $2",
                            {request.after_id(), kPageSize}));
  wire::ListInvitationsResponse response;
  for (const sql::Row& row : rows) {
    wire::InvitationSummary& item = *response.add_items();
    item.set_id(row[0].get_text());
    item.set_remaining_use_count(row[1].get_integer());
    item.set_expiry_unix_time_s(row[2].get_integer());
    item.set_is_revoked(row[3].get_integer() == 1);
    item.set_is_suspended(row[3].get_integer() == kSuspended);
    item.set_note(row[4].get_text());
    item.set_position_limit(row[5].get_integer());
  }
  return response;
}

Result<> redeem_invitation(Connection& connection, std::string_view id, int64_t unix_time_s) {
  const auto refuse = [](std::string_view reason) {
    return make_error(ErrorCode::kInvalidInvitation,
                      "the invitation token {}; ask the administrator for a new one", reason);
  };
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("SELECT is_revoked, expiry_unix_time_s, remaining_use_count "
                                       "FROM invitations WHERE id = $1",
                                       {id}));
  if (!row) return refuse("is unknown on this network");
  if ((*row)[0].get_integer() == 1) return refuse("was revoked");
  if ((*row)[1].get_integer() <= unix_time_s) return refuse("has expired");
  if ((*row)[2].get_integer() == 0) return refuse("has no uses left");
  if ((*row)[0].get_integer() == kSuspended) {
    return make_error(ErrorCode::kUnavailable,
                      "the invitation token is suspended until the administrator has run "
                      "`larkspur-ledger reconcile`; repeat the command then");
  }
  return connection.execute(
      "UPDATE invitations SET remaining_use_count = remaining_use_count - 1 WHERE id = $1", {id});
}

Result<> expire_invitations(Connection& connection, int64_t unix_time_s) {
  return connection.execute(
      "UPDATE invitations SET expiry_unix_time_s = $1 "
      "WHERE expiry_unix_time_s > $1 AND remaining_use_count > 0 AND is_revoked <> 1",
      {unix_time_s});
}

Result<> suspend_invitations(Connection& connection) {
  return connection.execute(
      "UPDATE invitations SET is_revoked = $1 WHERE is_revoked = 0 AND remaining_use_count > 0",
      {kSuspended});
}

Result<> resume_invitations(Connection& connection) {
  return connection.execute("UPDATE invitations SET is_revoked = 0 WHERE is_revoked = $1",
                            {kSuspended});
}

}  // namespace larkspur::accounting
