#pragma once

#include "node/membership/pinger.hpp"

namespace larkspur::membership {

// Runs `call` for each of `siblings`, in random order and within a window.
Task<> call_siblings(const LocalView& view, std::vector<RecordPtr> siblings,
                     std::function<Task<>(RecordPtr)> call);

// Sends a change of the own positions to every sibling over the kept connections. That takes a few
// round trips, and half of the requests of gossip. A sibling that misses it compares its table.
class PositionAnnouncer {
 public:
  PositionAnnouncer(const LocalView& view, Pinger& pinger)
      : view_(view),
        pinger_(pinger),
        previous_record_(view.get_own_record()),
        scope_(view.context.loop) {}

  // Must be called for each own record. Returns false if that needs gossip instead: its route has
  // changed, many siblings would need a dial, or the table lacks some.
  bool announce_record();

 private:
  Task<> ping_siblings(std::vector<RecordPtr> siblings);
  Task<> ping_sibling(RecordPtr sibling);

  const LocalView& view_;
  Pinger& pinger_;
  RecordPtr previous_record_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
