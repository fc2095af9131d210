#pragma once

#include "client/network_session/job.hpp"

namespace larkspur {

// Makes the ledger add a record to the catalog, and returns its proof.
using RecordAppender = std::function<Task<Result<wire::Signed>>(std::string value)>;

// Stores the first of `variants` on its group, under the `proof` that the ledger signed for it. If
// that group does not answer while that of another variant does, it appends and stores that one.
Task<Result<>> store_record_on_nodes(Job& job, std::vector<std::string> variants,
                                     wire::Signed proof, RecordAppender append_record);

// Stores the copy of the roster of the job's team in the same way. Returns false if the ledger
// gives the team none.
Task<Result<bool>> store_roster_on_nodes(Job& job);

}  // namespace larkspur
