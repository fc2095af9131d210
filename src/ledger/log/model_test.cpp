#include "ledger/log/log_model.hpp"

namespace larkspur::ledger_log {
namespace {

TEST(LogModelTest, KeepsConfirmedEntriesUnderRandomFaults) { run_log_model(0, 30); }

TEST(LogModelTest, CountsEachLossAsRestoreUnderSevereFaults) { run_log_model(0, 30, true); }

// Its elections compare several diverged logs over links with a round trip of up to 1.2 s.
TEST(LogModelTest, RecoversInTimeOnSlowLinks) { run_log_model(9952, 1, true); }

}  // namespace
}  // namespace larkspur::ledger_log
