#pragma once

#include "client/chunk_transfer/coordinator_table.hpp"
#include "client/chunk_transfer/fair_share_ranks.hpp"
#include "client/chunk_transfer/transfer_window.hpp"

namespace larkspur::chunk_transfer {

// Gives each paid chunk a coordinator and a slot of the client's link, both at once. A chunk for
// which no node has credit waits in the queue of its section, and so holds no slot that a chunk of
// another section could use. The oldest chunk goes first, which favors the sections that lag.
class UploadScheduler {
 public:
  struct Candidate {
    RecordPtr record;
    double cost_factor = 1;
  };

  struct Request {
    ChunkAddress address;
    uint64_t byte_count = 0;
    std::vector<Candidate> holders;
    // Optional. Returns whether a fast node of the section may coordinate although it is no holder.
    std::function<bool(const NodeRecord&)> may_use_outsider{};
    // Retries pass first attempts, so that an outage ends within one retry budget.
    bool is_retry = false;
    size_t job_rank = 0;  // See Budget::rank.
    // Such chunks are forwarded slowly, so they pass the others, and none is among the last.
    bool needs_relayed_member = false;
  };

  // One chunk at one coordinator. The scheduler must outlive it.
  class Lease {
   public:
    Lease(UploadScheduler& scheduler, RecordPtr record, uint64_t byte_count,
          Semaphore::Permit slot);
    Lease(const Lease&) = delete;
    ~Lease();

    const RecordPtr& get_record() const { return record_; }
    bool has_credit() const { return has_credit_; }
    uint32_t get_fair_share_rank() const;
    // Each of these returns the slot.
    void record_handover();
    void record_success();
    void record_error(const Error& error);

   private:
    void finish_offer();

    UploadScheduler& scheduler_;
    RecordPtr record_;
    bool has_credit_;
    CoordinatorTable::TransferPointer transfer_;
    Semaphore::Permit slot_;
    std::optional<uint32_t> offer_index_;  // Until the handover. See FairShareRanks.
    bool has_outcome_ = false;
  };
  using LeasePtr = std::shared_ptr<Lease>;

  UploadScheduler(const NetworkContext& context, TransferWindow& window);

  CoordinatorTable& get_table() { return table_; }
  void add_report(const RecordPtr& record, const CoordinatorTable::Report& report);
  // Both require a holder in `request`.
  Task<LeasePtr> acquire_lease(Request request);
  // Selects the best holder at once, without a slot and whatever its credit.
  LeasePtr overcommit_lease(const Request& request);
  RecordPtr select_fastest_holder(const std::vector<Candidate>& holders) const;

  // Returns how many chunks a new one of that job would wait for.
  size_t count_waiters(size_t job_rank) const;

 private:
  // Whether it is a first attempt, the job's rank, whether dialable members suffice, and the order
  // of arrival.
  using Rank = std::tuple<bool, size_t, bool, uint64_t>;

  struct Waiter {
    Request request;
    Condition assigned;
    LeasePtr lease{};
  };
  struct Section {
    std::map<Rank, Waiter*> waiters;
    TimePoint retry_time{};  // Before this, only news of its nodes can give a waiter a coordinator.
  };
  struct Outsider {
    RecordPtr record;
    double cost_s;
    bool is_available;
  };
  struct Assignment {
    Section* section;
    Rank rank;
    RecordPtr coordinator;
  };

  Section& get_section(Position position);
  void notify_change(const NodeId& id);
  Task<> dispatch_chunks();
  std::optional<Assignment> find_assignment();
  std::optional<Assignment> find_assignment(Section& section);
  // Returns them by increasing cost.
  std::vector<Outsider> list_outsiders(const ChunkAddress& address);
  RecordPtr select_coordinator(const Request& request,
                               const std::vector<Outsider>& outsiders) const;

  NetworkContext context_;
  TransferWindow& window_;
  CoordinatorTable table_;
  FairShareRanks fair_share_ranks_;
  std::map<AddressRange, Section> sections_;
  std::map<size_t, size_t> waiter_counts_;  // By job rank, without zeros.
  uint64_t arrival_count_ = 0;
  Condition changed_;
  TaskScope dispatcher_;
};

}  // namespace larkspur::chunk_transfer
