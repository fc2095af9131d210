#pragma once

#include "dht/group_finder.hpp"
#include "ledger/sql/transaction_queue.hpp"
#include "rpc/network_context.hpp"

namespace larkspur::ledger {

// What the parts of a ledger process share.
struct Context : NetworkContext {
  KeyPair key_pair;
  sql::TransactionQueue& transactions;
  GroupFinder& finder;

  int64_t get_unix_seconds() const { return to_unix_seconds(loop.get_unix_time()); }

  // Both call function(connection, arguments...) in a transaction. They copy the arguments, so none
  // may be a view. The ledger signs only what write_books has returned, which no failover loses.
  template <typename Function, typename... Arguments>
  auto read_books(Function function, Arguments... arguments) const {
    return transactions.read(bind_arguments(function, std::move(arguments)...));
  }
  template <typename Function, typename... Arguments>
  auto write_books(Function function, Arguments... arguments) const {
    return transactions.write(bind_arguments(function, std::move(arguments)...));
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
