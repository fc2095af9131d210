#include "node/app/history.hpp"

namespace larkspur::node_app {
namespace {

// A sample is kept while its age is at most this multiple of the distance to the previous one.
constexpr int64_t kResolution = 96;

}  // namespace

History History::from_json(std::string_view text) {
  History history;
  try {
    const Json json = Json::parse(text);
    for (const Json& item : json.at("samples")) {
      history.samples_.push_back({item.at("unix_time_s"), item.at("stored_bytes"),
                                  item.at("sent_bytes"), item.at("received_bytes"),
                                  item.at("earned_amount"), item.value("downtime_s", int64_t{0})});
    }
  } catch (const Json::exception&) {
    return {};
  }
  return history;
}

Json History::to_json() const {
  Json samples = Json::array();
  for (const HistorySample& sample : samples_) {
    samples.push_back({{"unix_time_s", sample.unix_time_s},
                       {"stored_bytes", sample.stored_bytes},
                       {"sent_bytes", sample.sent_bytes},
                       {"received_bytes", sample.received_bytes},
                       {"earned_amount", sample.earned_amount}});
    if (sample.downtime_s != 0) samples.back()["downtime_s"] = sample.downtime_s;
  }
  return {{"samples", std::move(samples)}};
}

void History::add_sample(const HistorySample& sample) {
  std::vector<HistorySample> kept;
  for (const HistorySample& old : samples_) {
    const int64_t age = sample.unix_time_s - old.unix_time_s;
    if (age <= 0) break;
    if (kept.empty() || (old.unix_time_s - kept.back().unix_time_s) * kResolution >= age) {
      kept.push_back(old);
    }
  }
  kept.push_back(sample);
  samples_ = std::move(kept);
}

}  // namespace larkspur::node_app
