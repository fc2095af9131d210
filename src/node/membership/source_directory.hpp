#pragma once

#include <deque>
#include <map>
#include <set>

#include "common/dht/source_coverage.hpp"
#include "node/membership/pinger.hpp"

namespace larkspur::membership {

// The sources that have announced themselves to this node, like Kademlia's provider records. A
// source is listed once this node has reached it on a new connection. It never enters the table.
class SourceDirectory {
 public:
  SourceDirectory(const LocalView& view, Pinger& pinger, RpcServer& server);

  // Returns the sources that may have the chunk, and keeps `address` for the unreachable ones.
  std::vector<RecordPtr> handle_search(const ChunkAddress& address);

 private:
  struct Source {
    RecordPtr record;
    dht::SourceCoverage coverage;
    TimePoint expiry_time;
  };
  struct Search {
    ChunkAddress address;
    TimePoint expiry_time;
  };

  Task<Result<wire::AnnounceSourceResponse>> announce_source(
      const wire::AnnounceSourceRequest& request, IncomingRequest& incoming);
  // Returns whether readers can reach the node. Fails with kBusy if too many dials are running.
  Task<Result<bool>> verify_route(RecordPtr record);
  void store_source(RecordPtr record, dht::SourceCoverage coverage);
  void remove_expired_entries();

  const LocalView& view_;
  Pinger& pinger_;
  std::map<NodeId, Source> sources_;  // One for each node, so that none can fill the directory.
  std::set<NodeId> dialled_ids_;
  std::deque<Search> searches_;  // Oldest first.
};

}  // namespace larkspur::membership
