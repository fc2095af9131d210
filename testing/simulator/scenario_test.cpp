#include "testing/simulator/scenario.hpp"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "testing/simulator/campaign.hpp"

namespace larkspur::simulator {
namespace {

TEST(Scenario, ASeedReproducesARunOnAnyNumberOfThreads) {
  spdlog::set_level(spdlog::level::off);
  const auto run = [](uint64_t seed, size_t thread_count) {
    return run_scenario(list_random_scenarios().front(),
                        {.seed = seed, .node_count = 18, .thread_count = thread_count})
        .figures;
  };
  const Json figures = run(1, 1);
  EXPECT_EQ(figures, run(1, 2));
  EXPECT_NE(figures["trace_digest"], run(2, 1)["trace_digest"]);
}

TEST(Scenario, AdmissionProbesOfASynchronizedStartCauseNoTrafficPeak) {
  spdlog::set_level(spdlog::level::off);
  const Scenario& scenario =
      *std::ranges::find(list_routing_scenarios(), "synchronized-start", &Scenario::name);
  for (const uint64_t seed : {721, 729})
    EXPECT_THAT(run_scenario(scenario, {.seed = seed}).violations, testing::IsEmpty()) << seed;
}

TEST(Campaign, ReportsTheSeedsThatViolateACheckOrAbort) {
  const auto run = [](void (*body)(Simulation&)) {
    return run_campaign({.first_seed = 7,
                         .seed_count = 2,
                         .process_count = 2,
                         .scenario = Scenario{.name = "test", .run = body}})
        .value();
  };
  using testing::ElementsAre;
  EXPECT_THAT(run([](Simulation&) {}), ElementsAre());
  EXPECT_THAT(run([](Simulation& simulation) { simulation.expect_that(false, "this fails"); }),
              ElementsAre(7, 8));
  EXPECT_THAT(run([](Simulation&) { std::abort(); }), ElementsAre(7, 8));
}

}  // namespace
}  // namespace larkspur::simulator
