#pragma once

#include <string>

#include "common/core/random.hpp"
#include "common/protocol/invitation_token.hpp"
#include "ledger/accounting/schema.hpp"
#include "wire/admin.pb.h"

namespace larkspur::accounting {

inline constexpr std::string_view kTokenPrefix = kInvitationTokenPrefix;
inline constexpr Duration kDefaultInvitationLifetime = 30 * 24h;

std::string generate_invitation_token(Random& random);
// Returns a hash of `token`. The ledger tables hold only this, so that reading them reveals no
// token.
std::string compute_invitation_id(std::string_view token);

Result<wire::CreateInvitationsResponse> create_invitations(
    Connection& connection, const wire::CreateInvitationsRequest& request, int64_t unix_time_s);

// Nodes that have registered stay valid.
Result<wire::RevokeInvitationResponse> revoke_invitation(
    Connection& connection, const wire::RevokeInvitationRequest& request);

Result<wire::ListInvitationsResponse> list_invitations(Connection& connection,
                                                       const wire::ListInvitationsRequest& request);

// Consumes one use, or returns kInvalidInvitation with the reason.
Result<> redeem_invitation(Connection& connection, std::string_view id, int64_t unix_time_s);

// For a database that may lack a revocation or a use of any invitation.
Result<> expire_invitations(Connection& connection, int64_t unix_time_s);
// Refuses the unused invitations until resume_invitations, so that the administrator can first
// repeat a revocation.
Result<> suspend_invitations(Connection& connection);
Result<> resume_invitations(Connection& connection);

}  // namespace larkspur::accounting
