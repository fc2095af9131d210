#include "ledger_log/log_model.hpp"

namespace larkspur::ledger_log {
namespace {

TEST(LogModelTest, KeepsConfirmedEntriesUnderRandomFaults) { run_log_model(0, 30); }

TEST(LogModelTest, CountsEachLossAsRestoreUnderSevereFaults) { run_log_model(0, 30, true); }

}  // namespace
}  // namespace larkspur::ledger_log
