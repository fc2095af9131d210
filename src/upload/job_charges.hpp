#pragma once

#include <map>

#include "session/job.hpp"

// The home's sums of what the jobs with one JobOptions::charge_key have paid.
namespace larkspur {

struct JobCharge {
  // A payment whose answer was lost counts after settle_job_payments.
  Amount paid_amount;
  // What is left of Budget::max_total if the ledger has made every payment that was sent.
  std::optional<Amount> remaining_limit;
};

// A payment that a job has sent, and whose outcome the home does not know.
struct JobPayment {
  ChunkAddress address;
  std::string batch_id;
  std::string charge_key;
};

Task<Result<JobCharge>> read_job_charge(StateDatabase& state, std::string charge_key);
// Returns each JobCharge::paid_amount by its key.
Task<Result<std::map<std::string, Amount>>> list_job_charges(StateDatabase& state);
// Has no effect without `budget.max_total`.
void record_remaining_limit(StateDatabase& state, std::string charge_key, const Budget& budget);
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
