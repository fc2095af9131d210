#pragma once

#include "common/protocol/chunk_store.hpp"
#include "common/protocol/network_config.hpp"

namespace larkspur {

// Returns a node's price per chunk: the floor below 50% fullness, then one step of a quadratic
// curve per 10%, and the ceiling from 90%. The steps are coarse so that members usually quote equal
// prices, which compute_agreement requires when a quote is missing.
Amount compute_node_price(const StoreUsage& usage, const NetworkParameters& parameters);

// Returns the price cap of a client that sets none. It admits groups that are less than 80% full.
Amount get_default_price_cap(const NetworkParameters& parameters);

}  // namespace larkspur
