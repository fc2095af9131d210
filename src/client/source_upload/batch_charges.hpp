#pragma once

#include "client/network_session/job.hpp"

namespace larkspur {

// Returns the prices of those `addresses` that the payment request `batch_id` has charged. It pays
// nothing.
Task<Result<std::map<ChunkAddress, Amount>>> fetch_batch_charges(Job& job, std::string batch_id,
                                                                 std::set<ChunkAddress> addresses);

}  // namespace larkspur
