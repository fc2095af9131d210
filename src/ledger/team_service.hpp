#pragma once

#include "ledger/context.hpp"
#include "ledger/rate_limiter.hpp"
#include "rpc/team_rpc.hpp"

namespace larkspur::ledger {

// Serves the rosters of teams.
class TeamService {
 public:
  TeamService(const Context& context, RpcServer& server);

 private:
  Task<Result<wire::GetTeamResponse>> get_team(const wire::GetTeamRequest& request,
                                               IncomingRequest& incoming);
  Task<Result<wire::UpdateTeamResponse>> update_team(const wire::UpdateTeamRequest& request,
                                                     IncomingRequest& incoming);
  Task<Result<wire::ListTeamsResponse>> list_teams(const wire::ListTeamsRequest& request,
                                                   IncomingRequest& incoming);

  const Context& context_;
  RateLimiter updates_;
};

}  // namespace larkspur::ledger
