#include "ledger/services/team_service.hpp"

#include "common/core/async.hpp"
#include "ledger/accounting/catalog.hpp"
#include "ledger/services/absence_check.hpp"
#include "ledger/services/roster_copy.hpp"

namespace larkspur::ledger {

TeamService::TeamService(const Context& context, RpcServer& server, const Census& census)
    : context_(context), census_(census), updates_(context), absence_checks_(context) {
  server.add_method(this, &TeamService::attest_absence);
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
  if (request.has_copy_variant()) {
    CO_RETURN_IF_ERROR(
        co_await add_roster_copy(context_, credential, request.copy_variant(), response));
  }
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

Task<Result<wire::AttestAbsenceResponse>> TeamService::attest_absence(
    const wire::AttestAbsenceRequest& request, IncomingRequest& incoming) {
  const wire::ChunkAbsence& claim = request.absence();
  if (claim.addresses_size() > kMaxAbsentChunkCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "the request has {} addresses, more than {}",
                         claim.addresses_size(), kMaxAbsentChunkCount);
  }
  std::vector<ChunkAddress> addresses;
  for (const std::string& bytes : claim.addresses()) {
    CO_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_id<ChunkAddress>(bytes, "addresses"));
  }
  const auto credential = accounting::Credential::from_request(incoming.peer_key, request);
  if (claim.sequence() == 0 && !credential.team.empty()) {
    CO_ASSIGN_OR_RETURN(const accounting::Actor actor,
                        co_await context_.read_database(accounting::resolve_actor, credential));
    CO_RETURN_IF_ERROR(co_await confirm_team_chunks(context_, census_.get_snapshot(), actor.account,
                                                    std::move(addresses)));
    co_return wire::AttestAbsenceResponse();
  }
  CO_RETURN_IF_ERROR(absence_checks_.admit_request(incoming.peer_endpoint.address));
  const int64_t unix_time_s = context_.get_unix_seconds();
  CO_ASSIGN_OR_RETURN(const std::chrono::seconds age,
                      co_await context_.read_database(accounting::get_record_age, credential,
                                                      claim.sequence(), unix_time_s));
  // After a step of the clock, the census cannot tell which nodes were online at the record.
  if (age < 0s) co_return wire::AttestAbsenceResponse();
  std::vector<Task<bool>> checks;
  CO_ASSIGN_OR_RETURN(const auto team_key, parse_id<PublicKey>(request.team(), "team"));
  checks.reserve(addresses.size());
  for (const ChunkAddress& address : addresses) {
    checks.push_back(is_chunk_absent(context_, census_.get_snapshot(),
                                     {{team_key}, address, unix_time_s - age.count()}));
  }
  const std::vector<bool> is_absent = co_await gather(context_.loop, std::move(checks));
  wire::ChunkAbsence absence;
  absence.set_sequence(claim.sequence());
  for (int index = 0; index < claim.addresses_size(); ++index) {
    if (is_absent[index]) absence.add_addresses(claim.addresses(index));
  }
  wire::AttestAbsenceResponse response;
  if (absence.addresses().empty()) co_return response;
  const accounting::TeamSigner signer{context_.get_codec(), context_.key_pair,
                                      context_.get_unix_seconds()};
  CO_RETURN_IF_ERROR(co_await context_.write_database(accounting::append_absence_record, credential,
                                                      absence, signer,
                                                      context_.get_parameters().price_floor));
  response.set_is_appended(true);
  co_return response;
}

}  // namespace larkspur::ledger
