#pragma once

#include "common/dht/group_finder.hpp"
#include "common/rpc/network_context.hpp"
#include "ledger/services/payment_admission.hpp"
#include "ledger/services/replicated_database.hpp"

namespace larkspur::ledger {

// What the parts of a ledger process share.
struct Context : NetworkContext {
  KeyPair key_pair;
  ReplicatedDatabase& log;
  GroupFinder& finder;
  // Offloaded work shares it, because that outlasts a cancelled request.
  std::shared_ptr<PaymentAdmission> admission = std::make_shared<PaymentAdmission>(loop);

  // Precedes each step of a census or an audit. It takes longer as payments queue, at most 1 s.
  Task<> yield_to_payments() const {
    if (const Duration pause = admission->compute_pause(); pause >= 1ms)
      co_await sleep_for(loop, pause);
  }

  int64_t get_unix_seconds() const { return to_unix_seconds(loop.get_unix_time()); }

  // These call function(connection, arguments...) in a transaction. They copy the arguments, so
  // none may be a view. The ledger signs only what a logged write has returned, which is never
  // lost.
  template <typename Function, typename... Arguments>
  auto read_database(Function function, Arguments... arguments) const {
    return log.get_queue().read(bind_arguments(function, std::move(arguments)...));
  }
  template <typename Function, typename... Arguments>
  auto write_database(Function function, Arguments... arguments) const {
    return log.write(ledger_log::EntryKind::kPermanent,
                     bind_arguments(function, std::move(arguments)...));
  }
  // For payments and audits, which are too many to stay in the log for ever.
  template <typename Function, typename... Arguments>
  auto write_expiring(Function function, Arguments... arguments) const {
    return log.write(ledger_log::EntryKind::kExpiring,
                     bind_arguments(function, std::move(arguments)...));
  }
  // For the tables and columns that are not logged. It needs no majority.
  template <typename Function, typename... Arguments>
  auto write_unlogged(Function function, Arguments... arguments) const {
    return log.get_queue().write(bind_arguments(function, std::move(arguments)...));
  }

 private:
  template <typename Function, typename... Arguments>
  static auto bind_arguments(Function function, Arguments... arguments) {
    return [function, ... arguments = std::move(arguments)](sql::Connection& connection) {
      return function(connection, arguments...);
    };
  }
};

}  // namespace larkspur::ledger
