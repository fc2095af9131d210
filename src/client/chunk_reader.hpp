#pragma once

#include "client/group_locator.hpp"
#include "client/peer_selector.hpp"
#include "client/transfer_window.hpp"
#include "core/task_scope.hpp"

namespace larkspur::client {

// Fetches verified chunks. It asks one holder at a time, hedges a slow one, and widens the search
// from the cached group to a lookup and then to the neighborhood.
class ChunkReader {
 public:
  ChunkReader(ClientContext context, GroupLocator& locator);

  // See Client::fetch_chunk.
  Task<Result<Payload>> fetch_chunk(ChunkAddress address);

 private:
  struct Search;

  Task<> run_search(Search& search, bool is_retry);
  Task<> widen_search(Search& search);
  // Looks up the holders, and meanwhile asks the nodes that the lookup ranks nearest so far.
  Task<Result<std::vector<RecordPtr>>> query_during_lookup(Search& search, TaskScope& requests);
  Task<> query_nodes(Search& search, TaskScope& requests, std::vector<RecordPtr> nodes,
                     size_t max_request_count);
  // Waits until the latest request has failed, or is slow enough for a hedge, whose slot it
  // returns.
  Task<Semaphore::Permit> wait_for_turn(Search& search);
  Duration get_hedge_delay() const;
  Task<> run_request(Search& search, PeerSelector::Lease lease, Semaphore::Permit hedge_slot);
  Task<Result<Payload>> request_chunk(ChunkAddress address, RecordPtr node, Duration timeout);

  ClientContext context_;
  GroupLocator& locator_;
  TransferWindow window_;
  Semaphore hedge_slots_;
  PeerSelector holders_;
};

}  // namespace larkspur::client
