#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "common/rpc/routing_rpc.hpp"
#include "tests/membership/router_network.hpp"

namespace larkspur::membership_sim {

// Answers no request, though the transport still accepts connections.
inline Task<Result<Message>> stay_silent(EventLoop& loop) {
  co_await sleep_for(loop, 24h);
  co_return Message();
}

inline Task<Result<Message>> answer_with(Result<Message> answer) { co_return answer; }

// Sends `receiver` a false report by `reporter` that `subject` has failed.
inline void send_false_report(sim::World& world, const Member& reporter, const Member& subject,
                              const Member& receiver, uint64_t subject_sequence = 0) {
  wire::FailureReport report;
  report.set_reporter_id_prefix(reporter.identity.id.get_prefix());
  report.set_subject_id_prefix(subject.identity.id.get_prefix());
  report.set_sequence(reporter.host.loop.get_unix_time().time_since_epoch().count());
  report.set_subject_sequence(subject_sequence);
  const NetworkContext context = reporter.get_router().get_context();
  wire::GossipRequest request;
  *request.add_failure_reports() = context.get_codec().sign(reporter.identity.key_pair, report);
  const Destination destination = get_destination(*receiver.get_router().get_own_record());
  ASSERT_TRUE(world.run_task(call_rpc(context.transport, destination, request)));
}

class RouterFixture : public testing::Test {
 protected:
  explicit RouterFixture(const sim::WorldOptions& options = {}) : network(options) {
    spdlog::set_level(spdlog::level::err);
  }

  // Starts `node_count` dialable members and runs until they have converged.
  void start_network(size_t node_count) {
    for (size_t index = 0; index < node_count; ++index) network.start_new_member();
    ASSERT_TRUE(network.wait_until_converged(30s));
    world.run_for(10s);
  }

  uint64_t count_evictions() const {
    uint64_t eviction_count = 0;
    for (const Member& member : network.members) {
      if (member.running) eviction_count += member.get_router().get_statistics().eviction_count;
    }
    return eviction_count;
  }

  RouterNetwork network;
  sim::World& world = network.world;
};

}  // namespace larkspur::membership_sim
