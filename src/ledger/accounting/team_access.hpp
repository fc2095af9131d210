#pragma once

#include "common/protocol/team_record.hpp"
#include "ledger/accounting/account_keys.hpp"

// For which account a request acts, and what its caller may do and spend there.
namespace larkspur::accounting {

// What a request states about its caller.
struct Credential {
  template <typename Request>
  static Credential from_request(const PublicKey& peer_key, const Request& request) {
    Credential credential{peer_key, request.team()};
    if constexpr (requires { request.is_rotated_key(); })
      credential.is_rotated_key = request.is_rotated_key();
    return credential;
  }

  PublicKey public_key;
  std::string team{};  // Empty for the caller's own account.
  bool is_rotated_key = false;
};

struct Actor {
  bool is_team() const { return account != key.account; }
  Result<> check_role(wire::TeamRole required_role, std::string_view action) const {
    return larkspur::check_role(role, required_role, action);
  }

  AccountKey key;     // The caller's own.
  AccountId account;  // That of `key`, or a team.
  wire::TeamRole role = wire::TEAM_ROLE_OWNER;
  // The others are set only for a team.
  std::optional<Amount> budget{};
  uint32_t member_number = 0;
  uint32_t generation = 0;
  int64_t roster_version = 0;
};

struct StoredRoster {
  wire::Signed envelope;
  wire::TeamRoster roster;   // Of version 0 if the ledger tables have none.
  bool is_outdated = false;  // A proof on the nodes shows that a later version was lost.
  // The administrator lets the owners replace the outdated roster. The lost one may have removed or
  // restricted any other member.
  bool admits_owners = false;
};

Result<StoredRoster> read_roster(Connection& connection, const AccountId& team);

// Sets StoredRoster::admits_owners. It has no effect unless `account` is a team with an outdated
// roster.
Result<> admit_owners(Connection& connection, const std::string& account);

// Returns kPermissionDenied for a team of which the caller is no member, and kUnavailable while its
// roster is outdated.
Result<Actor> resolve_actor(Connection& connection, const Credential& credential);
// The same for each of `credentials`, with a constant number of statements. The outer error is that
// of a statement, and an inner one is a refusal.
Result<std::vector<Result<Actor>>> resolve_actors(Connection& connection,
                                                  std::span<const Credential> credentials);

// Returns what counts against the budget of `member`. That includes all payments that a restore has
// recovered from the nodes, because their proofs name no member, and it may have lost a membership.
Result<wire::TeamState::Spending> get_spending(Connection& connection, const AccountId& team,
                                               const AccountId& member);
// Returns nullopt without a budget.
Result<std::optional<Amount>> get_remaining_budget(Connection& connection, const Actor& actor);
// Adds `amount` to the spending of a team's member, or fails with kSpendingLimit.
Result<> charge_budget(Connection& connection, const Actor& actor, Amount amount);
// Counts a new record against the part of its team's quota that a writer or reader may use, or
// fails with kSpendingLimit.
Result<> charge_member_quota(Connection& connection, const Actor& actor, size_t value_size,
                             Amount price_floor);
// Has no effect unless `payer` is a team.
Result<> add_recovered_spending(Connection& connection, const AccountId& payer, Amount amount);
// After a gap in the log, the replayed counters include payments that the journal lacks. This
// subtracts them from the recovered amount, even below 0, so that their recovery counts them once.
Result<> offset_missing_spending(Connection& connection);
// Ends that for the payments that no node has supplied. An absent node can supply them until the
// next restore, whose scan starts at a later time.
Result<> clear_spending_offsets(Connection& connection);

}  // namespace larkspur::accounting
