#include "ledger/team_service.hpp"

#include "ledger/accounting/teams.hpp"

namespace larkspur::ledger {

TeamService::TeamService(const Context& context, RpcServer& server)
    : context_(context), updates_(context) {
  server.add_method(this, &TeamService::get_team);
  server.add_method(this, &TeamService::update_team);
  server.add_method(this, &TeamService::list_teams);
}

Task<Result<wire::GetTeamResponse>> TeamService::get_team(const wire::GetTeamRequest& request,
                                                          IncomingRequest& incoming) {
  if (request.has_roster()) {
    CO_RETURN_IF_ERROR(co_await context_.write_database(accounting::adopt_roster,
                                                        context_.get_codec(), request.roster()));
  }
  const accounting::Credential credential{incoming.peer_key, request.team_account(),
                                          request.is_rotated_key()};
  wire::GetTeamResponse response;
  CO_ASSIGN_OR_RETURN(*response.mutable_state(),
                      co_await context_.read_database(accounting::get_team_state, credential));
  if (request.joins_team())
    CO_RETURN_IF_ERROR(co_await context_.write_database(accounting::join_team, credential));
  co_return response;
}

Task<Result<wire::UpdateTeamResponse>> TeamService::update_team(
    const wire::UpdateTeamRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(updates_.admit_request(incoming.peer_endpoint.address));
  const accounting::TeamSigner signer{context_.get_codec(), context_.key_pair,
                                      context_.get_unix_seconds()};
  co_return co_await context_.write_database(accounting::update_team, incoming.peer_key, request,
                                             signer, context_.get_parameters().price_floor);
}

Task<Result<wire::ListTeamsResponse>> TeamService::list_teams(
    const wire::ListTeamsRequest& /*request*/, IncomingRequest& incoming) {
  co_return co_await context_.read_database(accounting::list_teams, incoming.peer_key);
}

}  // namespace larkspur::ledger
