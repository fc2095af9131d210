#include "testing/simulator/violation.hpp"

#include <array>
#include <utility>

namespace larkspur::simulator {

std::string_view get_check_name(Check check) {
  constexpr std::array kNames = {"P1 saved",     "P2 correct reads", "P3 repair",
                                 "P4 paid once", "P5 no hang",       "durable receipts",
                                 "admission",    "recipients",       "repair traffic",
                                 "lookups",      "convergence",      "scenario"};
  return kNames.at(std::to_underlying(check));
}

}  // namespace larkspur::simulator
