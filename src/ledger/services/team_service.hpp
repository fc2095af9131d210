#pragma once

#include "common/rpc/team_rpc.hpp"
#include "ledger/services/census.hpp"
#include "ledger/services/rate_limiter.hpp"

namespace larkspur::ledger {

// Serves the rosters of teams, and attests that a writer has withheld a manifest.
class TeamService {
 public:
  TeamService(const Context& context, RpcServer& server, const Census& census);

 private:
  Task<Result<wire::GetTeamResponse>> get_team(const wire::GetTeamRequest& request,
                                               IncomingRequest& incoming);
  Task<Result<wire::UpdateTeamResponse>> update_team(const wire::UpdateTeamRequest& request,
                                                     IncomingRequest& incoming);
  Task<Result<wire::ListTeamsResponse>> list_teams(const wire::ListTeamsRequest& request,
                                                   IncomingRequest& incoming);
  Task<Result<wire::AttestAbsenceResponse>> attest_absence(
      const wire::AttestAbsenceRequest& request, IncomingRequest& incoming);

  const Context& context_;
  const Census& census_;
  RateLimiter updates_;
  RateLimiter absence_checks_;
};

}  // namespace larkspur::ledger
