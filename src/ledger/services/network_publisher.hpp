#pragma once

#include "common/core/semaphore.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "ledger/accounting/commands.hpp"
#include "ledger/services/census.hpp"
#include "ledger/services/checkpoint_import.hpp"
#include "ledger/services/node_poll.hpp"

namespace larkspur::ledger {

// Signs network files, and shares them with the other ledger processes through the ledger tables.
class NetworkPublisher {
 public:
  NetworkPublisher(const Context& context, RpcServer& server, NetworkFileExchange& files,
                   Census& census, CheckpointImport& checkpoint_import, NodePoll& node_poll);

  // Runs forever.
  Task<> follow_database();
  // Like ReplicatedDatabase::wait_until_recovered, but also adopts the network file of the replayed
  // log.
  Task<Result<ledger_log::Term>> wait_until_current();
  // Publishes a file that names the last forced set, of the log or of a displaced file, unless the
  // current one does.
  Task<Result<>> publish_forced_set();
  // Publishes a file that states the number of `payout`, unless this process just has. The current
  // file may have that number from a discarded payout, so only a new file tells other copies.
  Task<Result<>> publish_payout(wire::Payout payout);
  // Leaves the newer file in both this process and the ledger tables. These count as restored if
  // they lack both that file and the payout that it states.
  Task<Result<>> synchronize_with_database();

 private:
  Task<Result<wire::PublishNetworkResponse>> publish_network(
      const wire::PublishNetworkRequest& request, IncomingRequest& incoming);
  // Signs, logs and adopts `changed`, and returns its text. Fails with kBusy unless `predecessor`,
  // from which it derives, is still current.
  Task<Result<std::string>> publish_successor(NetworkConfig predecessor, NetworkConfig changed,
                                              std::optional<accounting::Command> command = {});
  // Old ledger tables may lack a file, whose sequence number must not be used again. Fails if they
  // may be old and no node has answered. `request` may name the only bootstrap nodes that still
  // run.
  Task<Result<>> fetch_newest_file(const wire::PublishNetworkRequest& request);
  // Fails if the database is restored and most nodes are absent, since their file may replace a new
  // one.
  Task<Result<>> poll_if_restored();
  Task<Result<>> check_split(int new_depth);
  // Fails if `changed` sets a time from which too many nodes would be refused for their version.
  Task<Result<>> check_activation(NetworkParameters changed);

  const Context& context_;
  NetworkFileExchange& files_;
  Census& census_;
  CheckpointImport& checkpoint_import_;
  NodePoll& node_poll_;
  ledger_log::Term synchronized_term_ = 0;
  Semaphore payout_mutex_{context_.loop, 1};
  std::tuple<ledger_log::Term, int64_t, std::string> published_payout_;  // With its reference.
};

}  // namespace larkspur::ledger
