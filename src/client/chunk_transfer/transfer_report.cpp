#include "client/chunk_transfer/transfer_report.hpp"

#include <array>

namespace larkspur {
namespace {

struct BottleneckText {
  std::string_view name;
  std::string_view description;
};

constexpr std::array<std::string_view, kStageCount> kStageNames = {
    "source", "encryption", "lookup",     "quote",      "payment",
    "queue",  "transfer",   "forwarding", "decryption", "output"};

constexpr std::array<BottleneckText, kBottleneckCount> kBottleneckTexts = {{
    {"link", "the internet link"},
    {"bwlimit", "--bwlimit"},
    {"source", "reading the source"},
    {"output", "writing the output"},
    {"cpu", "this machine's processor"},
    {"memory", "this machine's memory"},
    {"router", "the router's connection limit"},
    {"nodes", "the nodes"},
    {"ledger", "the ledger"},
}};

}  // namespace

std::string_view get_stage_name(Stage stage) { return kStageNames.at(static_cast<size_t>(stage)); }

std::string_view get_bottleneck_name(Bottleneck bottleneck) {
  return kBottleneckTexts.at(static_cast<size_t>(bottleneck)).name;
}

std::string_view describe_bottleneck(Bottleneck bottleneck) {
  return kBottleneckTexts.at(static_cast<size_t>(bottleneck)).description;
}

}  // namespace larkspur
