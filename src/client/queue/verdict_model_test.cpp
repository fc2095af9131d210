#include "client/queue/verdict_model_fixture.hpp"

namespace larkspur {
namespace {

TEST_P(VerdictModelTest, SafeCardsComeBackAndLabelsAreTrueOfTheirDates) { run_steps(120); }

INSTANTIATE_TEST_SUITE_P(Seeds, VerdictModelTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace larkspur
