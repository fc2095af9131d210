#pragma once

#include <memory>
#include <optional>

#include "client/chunk_transfer/client.hpp"
#include "client/home/home.hpp"
#include "client/home/state_database.hpp"
#include "client/home/team.hpp"
#include "client/network_session/network_follower.hpp"
#include "client/network_session/renewing_transport.hpp"
#include "client/network_session/transport_factory.hpp"
#include "client/network_session/work_counting_loop.hpp"

namespace larkspur {

// What a Session has of the local disk.
struct SessionFiles {
  NetworkConfig network;
  std::optional<Home> home{};
  bool stores_network = false;  // Whether a newer network file replaces that of `home`.
  // Both are absent for a session that only reads links.
  std::optional<RecoveryKit> secrets{};
  std::unique_ptr<StateDatabase> state{};
  std::optional<Team> team{};  // If present, the session acts for it, and `state` is its own.
};

// What the jobs of one account share: its files, its connections and the network file.
class Session {
 public:
  // `environment` runs on `loop`. That and `transports` must outlive the result.
  static Result<std::unique_ptr<Session>> open(Environment environment,
                                               const WorkCountingLoop& loop,
                                               TransportFactory& transports, SessionFiles files,
                                               ClientOptions options);

  const Environment& get_environment() const { return environment_; }
  const WorkCountingLoop& get_work_counts() const { return loop_; }
  const NetworkConfig& get_network() const { return files_.network; }
  StatementCodec get_codec() const { return {environment_.signatures, files_.network}; }
  // Asks the ledger and the bootstrap nodes for a newer network file.
  Task<> refresh_network() { return network_follower_->fetch_update(); }
  Client& get_client() { return *client_; }
  LedgerClient& get_ledger() { return *ledger_; }
  Result<std::unique_ptr<Transport>> create_ledger_transport(const KeyPair& key_pair) {
    return transports_.create_transport(TransportFactory::Target::kLedger, key_pair,
                                        files_.network);
  }
  // Both count the traffic of all jobs, with nodes and with the ledger.
  uint64_t get_sent_bytes() const;
  uint64_t get_received_bytes() const;

  bool has_secret() const { return files_.secrets.has_value(); }
  // These four require has_secret. In a team's session, only the second has those of the member.
  const RecoveryKit& get_secrets() const {
    return files_.team ? files_.team->get_secrets() : *files_.secrets;
  }
  const RecoveryKit& get_own_secrets() const { return *files_.secrets; }
  const Home& get_home() const { return *files_.home; }
  StateDatabase& get_state() const { return *files_.state; }
  // For a server, which outlasts `key rotate`: adopts the secrets that the home has now. From then
  // on, a call that the ledger refuses for a replaced key is repeated with the new one.
  Result<> renew_secrets();
  // Returns whether the ledger may have adopted a secret that the home still has as pending.
  bool has_pending_secret() const;

  // Returns null for the home's own account.
  const Team* get_team() const { return files_.team ? &*files_.team : nullptr; }
  // Returns whether the roster of `team` is as the ledger has signed it.
  bool is_roster_intact(const Team& team) const {
    return get_codec().verify_from_ledger<wire::TeamRoster>(team.get_envelope()).has_value();
  }
  // Has no effect unless `team` is a later version, or the session's roster is damaged.
  void update_team(const Team& team);
  // These two use the last known roster. The ledger and the other members enforce it.
  wire::TeamRole get_role() const {
    return files_.team ? files_.team->get_role() : wire::TEAM_ROLE_OWNER;
  }
  Result<> check_role(wire::TeamRole required_role, std::string_view action) const {
    return larkspur::check_role(get_role(), required_role, action);
  }

  // Completes the writes to the home. All jobs must have ended.
  Task<> close();

 private:
  Session(Environment environment, const WorkCountingLoop& loop, TransportFactory& transports,
          SessionFiles files);

  Result<> connect(ClientOptions options);
  Task<Result<>> handle_ledger_denial();

  Environment environment_;
  const WorkCountingLoop& loop_;
  TransportFactory& transports_;
  SessionFiles files_;
  RecordVerifier records_;
  std::unique_ptr<Transport> node_transport_;
  std::optional<RenewingTransport> ledger_transport_;
  std::optional<LedgerClient> ledger_;
  std::optional<NetworkFollower> network_follower_;
  std::optional<Client> client_;
};

}  // namespace larkspur
