#pragma once

#include "tapped_cluster.hpp"

namespace larkspur::fuzz {

// Returns encoded MessageInputs for the requests and fields that no workload of `tapped` sends.
std::vector<std::string> construct_requests(TappedCluster& tapped);

}  // namespace larkspur::fuzz
