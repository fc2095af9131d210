#pragma once

#include <map>

#include "client/network_session/job.hpp"

// The home's sums of what the jobs with one JobOptions::charge_key have paid.
namespace larkspur {

// A payment that a job has sent, and whose outcome the home does not know.
struct JobPayment {
  ChunkAddress address;
  std::string batch_id;
  std::string charge_key;
};

// A payment whose answer was lost counts after settle_job_payments.
Task<Result<Amount>> read_job_charge(StateDatabase& state, std::string charge_key);
// Returns each charge by its key.
Task<Result<std::map<std::string, Amount>>> list_job_charges(StateDatabase& state);
// Has no effect if the charge is at least `amount`.
void raise_job_charge(StateDatabase& state, std::string charge_key, Amount amount);
// Has no effect for an empty `charge_key`.
Result<> add_job_charge(sqlite::Database& database, const std::string& charge_key,
                        const ChunkAddress& address, Amount price);

void add_job_payments(StateDatabase& state, std::vector<JobPayment> payments);
void remove_job_payments(StateDatabase& state, std::string batch_id,
                         std::vector<ChunkAddress> addresses);
Task<Result<std::vector<JobPayment>>> list_job_payments(StateDatabase& state);
// Asks the ledger which of `payments` it has made, and adds those to their jobs' charges. None of
// them may still await its answer.
Task<Result<>> settle_job_payments(Job& job, std::vector<JobPayment> payments);

}  // namespace larkspur
