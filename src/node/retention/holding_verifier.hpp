#pragma once

#include <set>

#include "common/core/stopwatch.hpp"
#include "common/core/task_scope.hpp"
#include "common/rpc/replication_rpc.hpp"
#include "node/replication/chunk_access.hpp"
#include "node/replication/section_tracker.hpp"
#include "node/replication/source_tracker.hpp"

namespace larkspur::retention {

enum class Provers : uint8_t {
  kHolders,
  // Also the active nodes with a surplus copy. Full nodes that exchange ranks can store nothing
  // before they have deleted something.
  kHoldersAndSurplus,
};

// The one rule for when a copy may go: a group's worth of other nodes have just proved that they
// have its bytes. Only an active node proves a chunk, and none that it is about to give up itself.
// So the last node that gives up a chunk leaves group_size copies.
class HoldingVerifier {
 public:
  // Keeps this node from proving some chunks for as long as it exists.
  class Lock {
   public:
    Lock(HoldingVerifier& verifier, std::vector<ChunkAddress> locked_addresses);
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock();

    // Returns whether the proofs are too old for a deletion. Their age counts from before the
    // requests, because an answer can wait in a socket while this process is paused.
    bool have_proofs_expired() const;

    const std::vector<ChunkAddress> addresses;  // At most kMaxProvedAddressCount.

   private:
    HoldingVerifier& verifier_;
    Stopwatch age_;
  };

  HoldingVerifier(replication::ReplicationContext context, replication::ChunkAccess& access,
                  replication::SourceTracker& peers, const replication::SectionTracker& section,
                  RpcServer& server);

  // Asks the network for the other nodes that can be holders in `section`.
  Task<Result<std::vector<RecordPtr>>> list_other_nodes(AddressRange section);
  // Returns the members and then the standbys of `address` as they are without this node.
  Task<Result<std::vector<RecordPtr>>> find_other_holders(ChunkAddress address);
  // Returns the addresses of `lock` whose copies may go until its proofs expire. Only group_size
  // holders read a chunk, unless one of them fails or is slow.
  Task<std::vector<ChunkAddress>> verify_holdings(const Lock& lock,
                                                  Provers provers = Provers::kHolders);

 private:
  struct Proof {
    RecordPtr holder;
    std::string digest;
  };
  // The state of one address during verify_holdings.
  struct Challenge {
    std::vector<RecordPtr> unasked_holders;  // The last one is asked first.
    size_t pending_count = 0;                // Of the requests.
    std::vector<Proof> unchecked_proofs;
    size_t valid_count = 0;
    std::set<NodeId> suspect_ids;  // Each has sent a wrong digest, and must verify its copy.
    std::optional<Digest> content_digest;
  };
  using Challenges = std::map<ChunkAddress, Challenge>;  // The undecided ones.

  Task<Result<wire::ProveHoldingsResponse>> handle_prove_holdings(
      const wire::ProveHoldingsRequest& request, IncomingRequest& incoming);
  std::vector<RecordPtr> select_other_nodes(std::vector<RecordPtr> records) const;
  bool can_prove(const ChunkAddress& address, bool includes_surplus) const;
  Task<Challenges> make_challenges(std::span<const ChunkAddress> addresses, Provers provers);
  // Appends the nodes of other failure domains that may have been holders with more bands.
  void add_former_holders(Position target, std::vector<RecordPtr>& holders) const;
  // Asks as many holders as each challenge lacks proofs, or with `is_hedge` all.
  void send_requests(Challenges& challenges, const std::string& nonce, bool is_hedge,
                     Provers provers, TaskScope& calls);
  Task<> request_proofs(RecordPtr holder, wire::ProveHoldingsRequest request,
                        Challenges& challenges);
  // Counts the valid ones among the unchecked proofs. Fails if the chunk cannot be read.
  Task<Result<>> check_proofs(ChunkAddress address, std::string nonce, Challenge& challenge);
  // Reads the own copy, or fetches one from the holders of `proofs` if it is damaged or missing.
  Task<Result<Payload>> load_payload(ChunkAddress address, std::vector<Proof> proofs);
  Task<Digest> compute_content_digest(std::string nonce, Payload payload);

  replication::ReplicationContext context_;
  replication::ChunkAccess& access_;
  replication::SourceTracker& peers_;
  const replication::SectionTracker& section_;
  std::multiset<ChunkAddress> locked_addresses_;
  std::set<NodeId> slow_holders_;  // Their last request has caused a hedge.
  // The last listing of a section that the table does not have.
  std::optional<AddressRange> listed_section_;
  std::vector<RecordPtr> listed_records_;
  TimePoint listing_time_;
};

}  // namespace larkspur::retention
