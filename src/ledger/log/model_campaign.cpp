#include "ledger/log/log_model.hpp"

namespace larkspur::ledger_log {
namespace {

using enum LogModel::Mode;

constexpr uint64_t kSeedCountPerTest = 1000;

class LogModelCampaign : public testing::TestWithParam<uint64_t> {};

TEST_P(LogModelCampaign, KeepsConfirmedEntriesUnderRandomFaults) {
  run_log_model(GetParam() * kSeedCountPerTest, kSeedCountPerTest, kOrdinary);
}

TEST_P(LogModelCampaign, CountsEachLossAsRestoreUnderSevereFaults) {
  run_log_model(GetParam() * kSeedCountPerTest, kSeedCountPerTest, kSevere);
}

TEST_P(LogModelCampaign, KeepsConfirmedEntriesUnderTakeoversAndSetChanges) {
  run_log_model(GetParam() * kSeedCountPerTest, kSeedCountPerTest, kAutomatic);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LogModelCampaign, testing::Range<uint64_t>(0, 20));

}  // namespace
}  // namespace larkspur::ledger_log
