#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "common/core/time.hpp"

// Where the time of an upload or a download goes.
namespace larkspur {

enum class Direction { kUpload, kDownload };

// In the order in which a chunk passes them. Each direction uses only some.
enum class Stage {
  kSource,      // Reading the local file.
  kEncryption,  // With the wait for a core.
  kLookup,
  kQuote,
  kPayment,
  kQueue,       // Waiting for the link, or for a node's credit.
  kTransfer,    // With its dial.
  kForwarding,  // From the last byte to the receipts of a majority.
  kDecryption,  // With the hash, and the wait for a core.
  kOutput,      // Waiting for the local disk, or for the consumer of a stream.
};
inline constexpr size_t kStageCount = static_cast<size_t>(Stage::kOutput) + 1;

enum class Bottleneck {
  kLink,
  kBwlimit,
  kSource,
  kOutput,
  kCpu,
  kMemory,
  kRouter,
  kNodes,
  kLedger,
};
inline constexpr size_t kBottleneckCount = static_cast<size_t>(Bottleneck::kLedger) + 1;

// Both return the name in JSON output.
std::string_view get_stage_name(Stage stage);
std::string_view get_bottleneck_name(Bottleneck bottleneck);
// Returns a noun phrase for users, such as "the router's connection limit".
std::string_view describe_bottleneck(Bottleneck bottleneck);

struct StagePercentiles {
  Duration p50;
  Duration p99;
};

// Covers all transfers of one Client in one direction.
struct TransferReport {
  Bottleneck bottleneck = Bottleneck::kNodes;  // The one that has applied for the longest time.
  std::map<Stage, StagePercentiles> stages;
};

}  // namespace larkspur
