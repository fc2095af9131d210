#pragma once

#include "ledger/census.hpp"
#include "rpc/admin_rpc.hpp"

namespace larkspur::ledger {

// Signs network files, and shares them with the other ledger processes through the books.
class NetworkPublisher {
 public:
  NetworkPublisher(const Context& context, RpcServer& server, NetworkFileExchange& files,
                   Census& census);

  // Runs forever.
  Task<> follow_books();

 private:
  Task<Result<wire::PublishNetworkResponse>> publish_network(
      const wire::PublishNetworkRequest& request, IncomingRequest& incoming);
  // Leaves the newer file in both this process and the books.
  Task<Result<>> synchronize_with_books();
  Task<Result<>> fetch_from_nodes();
  Task<Result<>> check_split(int new_depth);

  const Context& context_;
  NetworkFileExchange& files_;
  Census& census_;
};

}  // namespace larkspur::ledger
