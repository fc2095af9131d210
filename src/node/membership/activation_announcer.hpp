#pragma once

#include "node/membership/admission.hpp"
#include "node/membership/position_announcer.hpp"

namespace larkspur::membership {

// The first phase of an activation: tells every sibling which bands this node is about to activate,
// and awaits the answers. Each of them then no longer signs in this node's place, however late it
// admits this node or receives its next record.
class ActivationAnnouncer {
 public:
  ActivationAnnouncer(LocalView& view, Pinger& pinger, Admission& admission)
      : view_(view), pinger_(pinger), admission_(admission), scope_(view.context.loop) {}

  // See Membership::announce_activation.
  BandMask announce_activation(BandMask mask);

 private:
  Task<> run_announcement();
  Task<Result<>> collect_acknowledgements();
  // Returns the siblings that may sign now or soon: those of the table, and those that it awaits.
  std::vector<RecordPtr> list_receivers() const;
  // Returns once the sibling has answered, cannot be dialled, or is no longer a receiver. Without
  // overload it waits for at most kEvictionDelay.
  Task<> request_acknowledgement(RecordPtr sibling);
  // Returns the records that two siblings have and this node lacks.
  Task<std::vector<RecordPtr>> find_concurrent_joiners();
  // Succeeds once `responder` is the last that is needed.
  Task<Result<>> query_joiners(RecordPtr responder, std::vector<RecordPtr>& joiners,
                               size_t& answer_count);

  LocalView& view_;
  Pinger& pinger_;
  Admission& admission_;
  bool is_acknowledged_ = false;
  TaskScope scope_;
};

}  // namespace larkspur::membership
