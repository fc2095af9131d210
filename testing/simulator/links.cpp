#include "testing/simulator/links.hpp"

#include <array>
#include <cmath>

namespace larkspur::simulator {
namespace {

double draw_between(Random& random, double low, double high) {
  return std::lerp(low, high, random.generate_fraction());
}

sim::Link add_path_conditions(Random& random, sim::Link link) {
  link.latency = from_seconds(draw_between(random, 0.005, 0.05));
  link.loss_fraction = draw_between(random, 0.0005, 0.005);
  return link;
}

}  // namespace

sim::Link make_link(double up_mbit_per_second, double down_mbit_per_second) {
  constexpr double kBytesPerMbit = 125'000;
  return {.up_bytes_per_second = up_mbit_per_second * kBytesPerMbit,
          .down_bytes_per_second = down_mbit_per_second * kBytesPerMbit};
}

sim::Link draw_home_link(Random& random) {
  struct LinkClass {
    double min_up_mbit_per_second;
    double max_up_mbit_per_second;
    double down_to_up_ratio;
  };
  constexpr std::array<LinkClass, 3> kClasses = {{{5, 20, 5}, {20, 50, 10}, {100, 1000, 1}}};
  const LinkClass& drawn = kClasses.at(random.generate_below(kClasses.size()));
  const double up_rate =
      draw_between(random, drawn.min_up_mbit_per_second, drawn.max_up_mbit_per_second);
  return add_path_conditions(random, make_link(up_rate, up_rate * drawn.down_to_up_ratio));
}

sim::Link draw_test_bed_link(Random& random) {
  // The least and the greatest uplink, and then downlink, in Mbit/s.
  constexpr std::array<std::array<double, 4>, 3> kClasses = {
      {{5, 20, 30, 100}, {20, 50, 100, 500}, {100, 500, 500, 1000}}};
  const auto& [min_up, max_up, min_down, max_down] =
      kClasses.at(random.generate_below(kClasses.size()));
  const double up_rate = draw_between(random, min_up, max_up);
  return add_path_conditions(random, make_link(up_rate, draw_between(random, min_down, max_down)));
}

size_t draw_position_count(Random& random, const sim::Link& link,
                           const NetworkParameters& parameters) {
  const auto uplink_count = static_cast<size_t>(link.up_bytes_per_second / kUploadRatePerPosition);
  if (parameters.max_position_count == kVersion2PositionCount)
    return std::min(4UZ << random.generate_below(5), uplink_count);
  return std::min({8UZ << random.generate_below(6), uplink_count,
                   static_cast<size_t>(link.down_bytes_per_second / kDownloadRatePerPosition)});
}

sim::Link draw_client_link(Random& random) {
  constexpr std::array kRates = {20.0, 100.0, 1000.0};
  const double rate = kRates.at(random.generate_below(kRates.size()));
  return add_path_conditions(random, make_link(rate, rate));
}

}  // namespace larkspur::simulator
