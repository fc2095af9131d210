#include "ledger/accounting/teams.hpp"

#include <set>

#include "common/core/keystream.hpp"
#include "common/rpc/team_rpc.hpp"
#include "ledger/accounting/accounts.hpp"
#include "ledger/accounting/catalog.hpp"

namespace larkspur::accounting {
namespace {

constexpr size_t kMaxEncryptedFieldSize = 128;
constexpr size_t kMaxRosterSize = 128 * kKiB;
constexpr int64_t kMaxJoinedTeamCount = 1000;
// Anyone can create a team, so this bounds what is stored for one that has never had money.
constexpr size_t kMaxUnfundedRosterSize = 8 * kKiB;

// Requires a roster that check_roster has accepted.
AccountId get_member_account(const wire::TeamMember& member) {
  return {PublicKey::from_bytes(member.account()).value()};
}

Result<> check_roster(const wire::TeamRoster& roster) {
  if (roster.members_size() > kMaxTeamMemberCount || get_generation(roster) > kMaxTeamGeneration) {
    return make_error(ErrorCode::kPermissionDenied,
                      "a team has at most {} members and {} key rotations", kMaxTeamMemberCount,
                      kMaxTeamGeneration);
  }
  std::set<std::string> accounts;
  const auto is_valid = [&](const wire::TeamMember& member) {
    return member.account().size() == PublicKey::kSize && member.account() != roster.team() &&
           accounts.insert(member.account()).second && member.role() >= wire::TEAM_ROLE_READER &&
           member.role() <= wire::TEAM_ROLE_OWNER && member.budget() >= 0 &&
           member.sealed_secrets().size() <= kMaxEncryptedFieldSize &&
           member.admission_tag().size() <= kMaxEncryptedFieldSize;
  };
  if (!std::ranges::all_of(roster.members(), is_valid) || roster.ByteSizeLong() > kMaxRosterSize ||
      roster.encrypted_name().size() > kMaxEncryptedFieldSize ||
      roster.earlier_secrets().size() % CipherKey::kSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the roster repeats an account, or has an invalid role, budget or size");
  }
  if (std::ranges::count(roster.members(), wire::TEAM_ROLE_OWNER, &wire::TeamMember::role) > 0)
    return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the last owner can neither be removed nor get another role; add another "
                    "owner first");
}

Result<> check_creation(Connection& connection, const AccountId& team, const AccountId& creator,
                        const wire::Signed& envelope, const StatementCodec& codec) {
  ASSIGN_OR_RETURN(const auto acceptance, codec.verify<wire::KeyAcceptance>(team.key, envelope));
  ASSIGN_OR_RETURN(const AccountKey key, resolve_caller(connection, team.key));
  ASSIGN_OR_RETURN(const auto account, find_account(connection, key.account.to_text()));
  if (!account && acceptance.account() == creator.key.get_view()) return {};
  return make_error(ErrorCode::kAlreadyExists, "the team's key belongs to another account");
}

Result<> check_succession(const wire::TeamRoster& previous, const wire::TeamRoster& roster) {
  const bool has_removal = std::ranges::any_of(previous.members(), [&](const auto& member) {
    return find_member(roster, get_member_account(member)) == nullptr;
  });
  const bool is_rotation = get_generation(roster) == get_generation(previous) + 1;
  // At the limit, a removal still ends the member's access to the ledger.
  const bool may_keep_secret = !has_removal || get_generation(previous) == kMaxTeamGeneration;
  if (roster.encrypted_name() == previous.encrypted_name() &&
      (is_rotation || (may_keep_secret && roster.earlier_secrets() == previous.earlier_secrets())))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a roster must keep the name, and a removal must replace the catalog secret");
}

Result<int64_t> get_key_generation(Connection& connection, const wire::TeamMember& member) {
  return connection.query_integer("SELECT MAX(generation) FROM account_keys WHERE account = $1",
                                  {get_member_account(member).to_text()});
}

Result<> check_new_member(Connection& connection, const AccountId& account) {
  RETURN_IF_ERROR(get_account(connection, account.to_text()));
  ASSIGN_OR_RETURN(const bool is_team, is_team_account(connection, account));
  if (!is_team) return {};
  return make_error(ErrorCode::kInvalidArgument, "account {} is a team, and so cannot be a member",
                    account.to_text());
}

// Sets the fields of `roster` that only the ledger may set, except for the version.
Result<> complete_roster(Connection& connection, const wire::TeamRoster& previous,
                         const AccountId& author, wire::TeamRoster& roster) {
  const bool is_rotation = get_generation(roster) != get_generation(previous);
  roster.set_last_member_number(previous.last_member_number());
  roster.set_has_departed_author(find_member(roster, author) == nullptr ||
                                 (!is_rotation && previous.has_departed_author()));
  for (wire::TeamMember& member : *roster.mutable_members()) {
    const wire::TeamMember* known = find_member(previous, get_member_account(member));
    if (known == nullptr) {
      RETURN_IF_ERROR(check_new_member(connection, get_member_account(member)));
      roster.set_last_member_number(roster.last_member_number() + 1);
    }
    member.set_number(known == nullptr ? roster.last_member_number() : known->number());
    ASSIGN_OR_RETURN(const int64_t generation, known == nullptr || is_rotation
                                                   ? get_key_generation(connection, member)
                                                   : known->key_generation());
    member.set_key_generation(generation);
  }
  return {};
}

// A team that the ledger tables lack can have only payments that a restore has recovered.
Result<> create_team_rows(Connection& connection, const std::string& team) {
  RETURN_IF_ERROR(create_account(connection, team));
  ASSIGN_OR_RETURN(const auto is_new,
                   connection.find_row(
                       "INSERT INTO teams VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING account",
                       {team, sql::Blob()}));
  if (!is_new) return {};
  constexpr std::string_view kStatement = R"(
    INSERT INTO team_counters (account, recovered_amount) VALUES ($1, (
      SELECT COALESCE(SUM(amount), 0) FROM journal WHERE kind = 'payment'
        AND substr(debit_account, 1, 8) = substr($1, 1, 8) AND debit_account || '' = $1)))";
  return connection.execute(kStatement, {team});
}

Result<> store_roster(Connection& connection, const std::string& team,
                      const wire::TeamRoster& roster, const wire::Signed& envelope) {
  std::vector<sql::Row> rows;
  for (const wire::TeamMember& member : roster.members())
    rows.push_back({get_member_account(member).to_text(), team});
  RETURN_IF_ERROR(connection.insert_rows(
      "INSERT INTO team_members (member, team) VALUES {} ON CONFLICT DO NOTHING", rows));
  return connection.execute("UPDATE teams SET roster = $1 WHERE account = $2",
                            {sql::Blob{envelope.SerializeAsString()}, team});
}

Result<> mark_joined(Connection& connection, const AccountId& team, const AccountId& member) {
  return connection.execute(
      "UPDATE team_members SET has_joined = 1 WHERE member = $1 AND team = $2 AND has_joined = 0",
      {member.to_text(), team.to_text()});
}

// Returns whether a return to `previous` would give anybody a secret, a role or a budget back.
bool is_restriction(const wire::TeamRoster& previous, const wire::TeamRoster& roster) {
  return get_generation(roster) != get_generation(previous) ||
         std::ranges::any_of(previous.members(), [&](const wire::TeamMember& earlier) {
           const wire::TeamMember* member = find_member(roster, get_member_account(earlier));
           return member == nullptr || member->role() < earlier.role() ||
                  (member->has_budget() &&
                   (!earlier.has_budget() || member->budget() < earlier.budget()));
         });
}

// A restriction gets its record beyond the quota and in a frozen team, so that nothing prevents it.
Result<> append_marker(Connection& connection, const AccountId& team, int64_t version,
                       bool is_required, const TeamSigner& signer, Amount price_floor) {
  wire::TeamRecord record;
  record.set_sequence(version);
  const std::string value = sign_team_record(signer.codec, signer.key_pair, team, record);
  if (!is_required) {
    const Result<> charge = charge_entry(connection, team.to_text(), value.size(), price_floor);
    if (!charge) return is_temporary(charge.error().code) ? charge : Result<>();
  }
  return append_record(connection, team.to_text(), compute_chunk_address(value), value);
}

}  // namespace

Result<int64_t> take_sequence(Connection& connection, const AccountId& team, int64_t unix_time_s) {
  constexpr std::string_view kStatement = R"(
    UPDATE team_counters
    SET last_sequence = CASE WHEN last_sequence < $1 THEN $1 ELSE last_sequence + 1 END
    WHERE account = $2 RETURNING last_sequence)";
  return connection.query_integer(kStatement, {unix_time_s * kSequencesPerSecond, team.to_text()});
}

Result<> raise_sequence(Connection& connection, const AccountId& team, int64_t sequence) {
  return connection.execute(
      "UPDATE team_counters SET last_sequence = $1 WHERE account = $2 AND last_sequence < $1",
      {sequence, team.to_text()});
}

Result<> restore_author(Connection& connection, const AccountId& team, uint32_t member_number) {
  ASSIGN_OR_RETURN(const StoredRoster stored, read_roster(connection, team));
  const auto& members = stored.roster.members();
  const auto author = std::ranges::find(members, member_number, &wire::TeamMember::number);
  if (author == members.end()) return {};
  return mark_joined(connection, team, get_member_account(*author));
}

Result<> restore_member(Connection& connection, const AccountId& team, const AccountId& member) {
  RETURN_IF_ERROR(connection.execute(
      "INSERT INTO team_members (member, team) VALUES ($1, $2) ON CONFLICT DO NOTHING",
      {member.to_text(), team.to_text()}));
  return mark_joined(connection, team, member);
}

Result<std::chrono::seconds> get_record_age(Connection& connection, const Credential& credential,
                                            int64_t sequence, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const Actor actor, resolve_actor(connection, credential));
  ASSIGN_OR_RETURN(
      const int64_t last_sequence,
      connection.query_integer("SELECT MAX(last_sequence) FROM team_counters WHERE account = $1",
                               {actor.account.to_text()}));
  // A restore can have lost `last_sequence`.
  const int64_t age_s = unix_time_s - sequence / kSequencesPerSecond;
  if (actor.is_team() && sequence > 0 && (sequence <= last_sequence || age_s > 0))
    return std::chrono::seconds(age_s);
  return make_error(ErrorCode::kInvalidArgument, "no record of a team has sequence {}", sequence);
}

Result<wire::TeamState> get_team_state(Connection& connection, const Credential& credential) {
  ASSIGN_OR_RETURN(const auto team_key, parse_id<PublicKey>(credential.team, "team"));
  ASSIGN_OR_RETURN(const StoredRoster stored, read_roster(connection, {team_key}));
  Result<Actor> actor = resolve_actor(connection, credential);
  if (!actor && stored.is_outdated && actor.error().code == ErrorCode::kUnavailable)
    actor.error().code = ErrorCode::kNotFound;
  RETURN_IF_ERROR(actor);
  wire::TeamState state;
  *state.mutable_roster() = stored.envelope;
  bool is_exposed = stored.roster.has_departed_author();
  for (const wire::TeamMember& member : stored.roster.members()) {
    ASSIGN_OR_RETURN(*state.add_spending(),
                     get_spending(connection, actor->account, get_member_account(member)));
    ASSIGN_OR_RETURN(const int64_t generation, get_key_generation(connection, member));
    is_exposed |= generation > member.key_generation();
  }
  // An automatic change would confirm the members of an outdated roster.
  state.set_needs_rotation(is_exposed && !stored.is_outdated &&
                           get_generation(stored.roster) < kMaxTeamGeneration);
  ASSIGN_OR_RETURN(const int64_t has_joined,
                   connection.query_integer(
                       "SELECT has_joined FROM team_members WHERE member = $1 AND team = $2",
                       {actor->key.account.to_text(), actor->account.to_text()}));
  state.set_needs_join(has_joined == 0);
  return state;
}

Result<> join_team(Connection& connection, const Credential& credential) {
  ASSIGN_OR_RETURN(const Actor actor, resolve_actor(connection, credential));
  const std::string member = actor.key.account.to_text();
  RETURN_IF_ERROR(mark_joined(connection, actor.account, actor.key.account));
  ASSIGN_OR_RETURN(
      const int64_t team_count,
      connection.query_integer(
          "SELECT COUNT(*) FROM team_members WHERE member = $1 AND has_joined = 1", {member}));
  if (team_count <= kMaxJoinedTeamCount) return {};
  return make_error(ErrorCode::kPermissionDenied, "an account can join at most {} teams",
                    kMaxJoinedTeamCount);
}

Result<wire::ListTeamsResponse> list_teams(Connection& connection, const PublicKey& caller) {
  ASSIGN_OR_RETURN(const AccountKey key, resolve_caller(connection, caller));
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT team FROM team_members WHERE member = $1 AND has_joined = 1",
                            {key.account.to_text()}));
  wire::ListTeamsResponse response;
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(const AccountId team, AccountId::from_text(row[0].get_text()));
    ASSIGN_OR_RETURN(const StoredRoster stored, read_roster(connection, team));
    if (find_member(stored.roster, key.account) != nullptr) response.add_teams(team.key.to_bytes());
  }
  return response;
}

Result<wire::UpdateTeamResponse> update_team(Connection& connection, const PublicKey& caller,
                                             const wire::UpdateTeamRequest& request,
                                             const TeamSigner& signer, Amount price_floor) {
  wire::TeamRoster roster = request.roster();
  ASSIGN_OR_RETURN(const auto team_key, parse_id<PublicKey>(roster.team(), "team"));
  const AccountId team{team_key};
  const Credential credential{caller, roster.team(), request.is_rotated_key()};
  ASSIGN_OR_RETURN(const AccountKey author, resolve_caller(connection, caller));
  RETURN_IF_ERROR(check_rotation_known(author, request.is_rotated_key()));
  ASSIGN_OR_RETURN(const StoredRoster stored, read_roster(connection, team));
  const wire::TeamRoster& previous = stored.roster;
  wire::UpdateTeamResponse response;
  if (roster.version() != previous.version()) {
    ASSIGN_OR_RETURN(*response.mutable_state(), get_team_state(connection, credential));
    return response;
  }

  RETURN_IF_ERROR(check_roster(roster));
  if (previous.version() == 0) {
    RETURN_IF_ERROR(
        check_creation(connection, team, author.account, request.acceptance(), signer.codec));
    RETURN_IF_ERROR(create_team_rows(connection, team.to_text()));
  } else {
    ASSIGN_OR_RETURN(const Actor actor, resolve_actor(connection, credential));
    RETURN_IF_ERROR(actor.check_role(wire::TEAM_ROLE_OWNER, "a change of the members"));
    RETURN_IF_ERROR(check_succession(previous, roster));
  }
  RETURN_IF_ERROR(complete_roster(connection, previous, author.account, roster));
  ASSIGN_OR_RETURN(const bool is_funded, has_had_credit(connection, team.to_text()));
  if (!is_funded &&
      roster.ByteSizeLong() > std::max(kMaxUnfundedRosterSize, previous.ByteSizeLong())) {
    return make_error(ErrorCode::kInsufficientFunds,
                      "a team of this size first needs a deposit or transfer to account {}",
                      team.to_text());
  }

  RETURN_IF_ERROR(raise_sequence(connection, team, previous.version()));
  ASSIGN_OR_RETURN(const int64_t sequence, take_sequence(connection, team, signer.unix_time_s));
  roster.set_version(sequence);
  RETURN_IF_ERROR(
      store_roster(connection, team.to_text(), roster, signer.codec.sign(signer.key_pair, roster)));
  if (is_funded) {
    RETURN_IF_ERROR(append_marker(connection, team, roster.version(),
                                  is_restriction(previous, roster), signer, price_floor));
  }
  if (previous.version() == 0) RETURN_IF_ERROR(join_team(connection, credential));
  response.set_is_updated(true);
  if (find_member(roster, author.account) != nullptr) {
    ASSIGN_OR_RETURN(*response.mutable_state(), get_team_state(connection, credential));
  }
  return response;
}

Result<> adopt_roster(Connection& connection, const StatementCodec& codec,
                      const wire::Signed& envelope) {
  ASSIGN_OR_RETURN(const auto roster, codec.verify_from_ledger<wire::TeamRoster>(envelope));
  ASSIGN_OR_RETURN(const auto team_key, parse_id<PublicKey>(roster.team(), "team"));
  const AccountId team{team_key};
  ASSIGN_OR_RETURN(const StoredRoster stored, read_roster(connection, team));
  if (roster.version() <= stored.roster.version()) return {};
  RETURN_IF_ERROR(create_team_rows(connection, team.to_text()));
  RETURN_IF_ERROR(raise_sequence(connection, team, roster.version()));
  return store_roster(connection, team.to_text(), roster, envelope);
}

Result<> require_roster_version(Connection& connection, const AccountId& team, int64_t version) {
  RETURN_IF_ERROR(create_team_rows(connection, team.to_text()));
  RETURN_IF_ERROR(raise_sequence(connection, team, version));
  return connection.execute(
      "UPDATE team_counters SET min_version = $1 WHERE account = $2 AND ABS(min_version) < $1",
      {version, team.to_text()});
}

}  // namespace larkspur::accounting
