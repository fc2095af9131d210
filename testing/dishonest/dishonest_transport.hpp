#pragma once

#include <map>
#include <memory>
#include <string>

#include "common/rpc/network_context.hpp"

// Test only: turns an unchanged Node into a dishonest one. The node still answers heartbeats and
// reachability checks, so that it stays in its groups, where it does the most harm.
namespace larkspur::dishonest {

enum class Behavior {
  kWrongBytes,             // Serves chunks with one changed bit.
  kReceiptWithoutStoring,  // Signs receipts for chunks that it never reads or fetches.
  kExtremeQuotes,          // Quotes the ceiling for three addresses in four, otherwise the floor.
  kWithheldQuotes,    // Never answers GetAttestation, and relays no attestations as a coordinator.
  kRefusedQuotes,     // Answers network_full in place of every quote.
  kWithheldForwards,  // Accepts chunks as a coordinator and forwards none.
  kFalseNeighbors,    // Lists the nodes near another address in lookups, and only itself in quotes.
  kEndlessBusy,       // Answers busy to every request about a chunk.
  kTrickledBytes,     // Delays each payload as a link of 2 KiB/s would.
  kSilence,           // Never answers a request about a chunk.
};

// Returns the behaviors by their names on the command line.
const std::map<std::string, Behavior>& get_behaviors_by_name();

// Returns the method and body of a request, or of the one that it carries to or from a relay.
std::pair<MethodId, std::string> unwrap_request(MethodId method, const std::string& body);

// Returns a transport that wraps `context.transport`, for the node of `identity`.
std::unique_ptr<Transport> make_transport(NetworkContext context, const NodeIdentity& identity,
                                          Behavior behavior);

}  // namespace larkspur::dishonest
