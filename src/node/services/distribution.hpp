#pragma once

#include <list>

#include "common/core/task_scope.hpp"
#include "node/services/forwarder.hpp"

namespace larkspur::node {

// The copies of one chunk, from its coordinator to the other holders. The coordinator and each
// holder that has the chunk are senders, and a copy goes to the first one whose uplink has room.
class Distribution {
 public:
  // `request` is sent to each holder.
  Distribution(ServiceContext context, Forwarder& forwarder, const ChunkAddress& address,
               wire::StoreChunkRequest request, Forwarder::ChunkPtr chunk);
  Distribution(const Distribution&) = delete;
  Distribution& operator=(const Distribution&) = delete;
  ~Distribution();

  // Returns once all forwards have ended, and leaves the failed ones to repair. Returns whether the
  // chunk has arrived here.
  Task<bool> forward_chunk();
  // Lets waiting copies give up the payload's memory, and read it from the disk again.
  void mark_as_stored();
  // Returns the other members' attestations once they complete a majority, forwarding has ended, or
  // `timeout` has passed.
  Task<wire::CollectReceiptsResponse> collect_receipts(Duration timeout);
  Task<> wait_until_collected(Duration timeout);

 private:
  enum class State { kQueued, kRunning, kDelegated, kOverdue, kStored, kFailed };

  struct Copy {
    RecordPtr receiver;
    bool is_member;
    State state = State::kQueued;
    TimePoint state_time{};
    bool may_delegate = true;
    TimePoint retry_time{};
    bool needs_confirmation = false;
  };

  struct Choice {
    Copy* copy = nullptr;  // Null if the sender has nothing to send now.
    CopyPriority priority{CopyClass::kEarly, TimePoint::max()};
  };

  bool has_majority() const { return attestations_.size() >= required_attestation_count_; }
  bool has_copy(State state) const { return std::ranges::count(copies_, state, &Copy::state) > 0; }
  bool has_open_copy() const;
  bool is_verified() const;
  // Adds the copies of the present holders.
  void update_group();
  // Starts the urgent ones, fails the expired ones, and drops the payload if they can wait.
  void check_queued_copies();
  void update_backlog();
  void set_state(Copy& copy, State state);

  // `delegate` is null for the coordinator.
  Choice choose_copy(const RecordPtr& delegate);
  bool may_send(const RecordPtr& delegate, const Copy& copy) const;
  double get_sender_weight(const NodeRecord& node) const;
  bool has_preferred_sender(const RecordPtr& delegate, const Copy& copy) const;
  CopyPriority get_priority(const RecordPtr& delegate, const Copy& copy) const;

  Task<> run_own_sender();
  Task<> run_delegate(RecordPtr delegate);
  Task<Result<Reply<wire::ReserveUplinkResponse>>> fail_without_copy(RecordPtr delegate);
  void start_copy(Copy& copy, ForwardWindow::Permit share);
  Task<> run_own_copy(Copy& copy, ForwardWindow::Permit share);
  Task<Result<wire::StoreChunkResponse>> send_copy(Copy& copy, ForwardWindow::Permit share);
  Task<> run_delegated_copy(Copy& copy, RecordPtr delegate);
  void record_response(Copy& copy, const wire::StoreChunkResponse& response);
  // Shows the receivers that every member has the chunk, which saves each one a dial.
  Task<> confirm_chunk();

  ServiceContext context_;
  Forwarder& forwarder_;
  ChunkAddress address_;
  wire::StoreChunkRequest request_;
  uint64_t chunk_size_;
  Forwarder::ChunkPtr chunk_;  // Null once it is on the disk and no copy will start soon.
  std::weak_ptr<block_transfer::PartialChunk> running_chunk_;  // The same, while copies use it.
  TimePoint start_time_;
  Condition changed_;
  std::list<Copy> copies_;
  int64_t queued_bytes_ = 0;  // As counted by the Uplink.
  std::vector<wire::Attestation> attestations_;
  size_t required_attestation_count_ = 1;
  size_t delegate_count_ = 0;  // The dialable holders that take copies.
  bool is_stored_ = false;
  bool has_ended_ = false;
  bool is_collected_ = false;
  TaskScope tasks_;
};

}  // namespace larkspur::node
