#include "ledger/log/log_model.hpp"

namespace larkspur::ledger_log {
namespace {

using enum LogModel::Mode;

TEST(LogModelTest, KeepsConfirmedEntriesUnderRandomFaults) { run_log_model(0, 30, kOrdinary); }

TEST(LogModelTest, CountsEachLossAsRestoreUnderSevereFaults) { run_log_model(0, 30, kSevere); }

TEST(LogModelTest, KeepsConfirmedEntriesUnderTakeoversAndSetChanges) {
  run_log_model(0, 30, kAutomatic);
}

TEST(LogModelTest, RecoversInTimeOnSlowLinks) { run_log_model(9952, 30, kSevereWithSlowRecovery); }

// Only a slow replica has the first entry of another set.
TEST(LogModelTest, WaitsForTheReplicaWithTheNewestSet) {
  run_log_model(1079, 1, kAutomatic);
  run_log_model(2847, 1, kSevere);
}

}  // namespace
}  // namespace larkspur::ledger_log
