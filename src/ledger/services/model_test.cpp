#include "ledger/services/model_fixture.hpp"

namespace larkspur::ledger {
namespace {

TEST_P(ModelTest, BalancesAndPayoutsMatchModel) { run_steps(); }

INSTANTIATE_TEST_SUITE_P(, ModelTest, testing::Range<uint64_t>(0, 8));
// After a restore, a replica's disk or the database is replaced while the two logs are compared.
INSTANTIATE_TEST_SUITE_P(NeedlessRestore, ModelTest, testing::Values(366, 698));
// The same happens while a follower compares them.
INSTANTIATE_TEST_SUITE_P(NeedlessUndo, ModelTest, testing::Values(128, 360));
// A database that has gone back refills two erased replicas with a second history.
INSTANTIATE_TEST_SUITE_P(RefilledReplicas, ModelTest, testing::Values(8053));
// Two copies of the database in one term add a marker for the same restarted replica.
INSTANTIATE_TEST_SUITE_P(ConcurrentMarkers, ModelTest, testing::Values(4730));
// A process that has started during a partition ends the writer's term 20 s after it.
INSTANTIATE_TEST_SUITE_P(LatePreemption, ModelTest, testing::Values(3901));

}  // namespace
}  // namespace larkspur::ledger
