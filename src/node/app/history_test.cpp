#include "node/app/history.hpp"

#include <gmock/gmock.h>

namespace larkspur::node_app {
namespace {

TEST(HistoryTest, KeepsEveryRangeOfAYearInFewSamples) {
  constexpr int64_t kYearSeconds = 365 * 86400;
  History history;
  for (int64_t time = 0; time <= kYearSeconds; time += 300) history.add_sample({time});
  const auto& samples = history.get_samples();
  EXPECT_EQ(samples.front().unix_time_s, 0);
  EXPECT_LT(samples.size(), 800);
  for (size_t index = 1; index < samples.size(); ++index) {
    const int64_t age = kYearSeconds - samples[index - 1].unix_time_s;
    EXPECT_LE(samples[index].unix_time_s - samples[index - 1].unix_time_s, 300 + age / 24);
  }
}

TEST(HistoryTest, StaysOrderedWhenTheClockIsSetBack) {
  History history;
  for (const int64_t time : {100, 200, 300, 200}) history.add_sample({time});
  EXPECT_THAT(history.get_samples(), testing::ElementsAre(HistorySample{100}, HistorySample{200}));
}

TEST(HistoryTest, RestoresSavedSamplesAndIgnoresOtherText) {
  History history;
  history.add_sample({1, 2, 3, 4, 5, 6});
  EXPECT_EQ(History::from_json(history.to_json().dump()).get_samples(), history.get_samples());
  EXPECT_THAT(History::from_json(R"({"samples": [1]})").get_samples(), testing::IsEmpty());
}

}  // namespace
}  // namespace larkspur::node_app
