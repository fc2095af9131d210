#include "client/source_upload/job_charges.hpp"

#include "client/source_upload/batch_charges.hpp"

namespace larkspur {
namespace {

using sqlite::Blob;
using sqlite::Database;
using sqlite::Row;

constexpr std::string_view kDeletePayment =
    "DELETE FROM job_payments WHERE address = ? AND batch_id = ?";

// `payments` are of one batch.
Task<Result<>> settle_batch(Job& job, std::vector<JobPayment> payments) {
  std::set<ChunkAddress> addresses;
  for (const JobPayment& payment : payments) addresses.insert(payment.address);
  CO_ASSIGN_OR_RETURN(const auto prices,
                      co_await fetch_batch_charges(job, payments.front().batch_id, addresses));
  auto update = [payments = std::move(payments), prices](Database& database) -> Result<> {
    for (const auto& [address, batch_id, key] : payments) {
      RETURN_IF_ERROR(database.execute(kDeletePayment, {address, Blob{batch_id}}));
      if (database.get_changed_row_count() > 0 && prices.contains(address))
        RETURN_IF_ERROR(add_job_charge(database, key, address, prices.at(address)));
    }
    return {};
  };
  co_return co_await job.get_state().submit_mutation(std::move(update)).wait_for_result();
}

// Runs the query `sql` as a mutation, so that it follows the records of the payments.
template <typename Value>
Task<Result<Value>> read_rows(StateDatabase& state, std::string_view sql,
                              std::function<void(const Row&, Value&)> add_row) {
  const auto value = std::make_shared<Value>();
  auto select = [sql, add_row, value](Database& database) {
    *value = {};
    return database.for_each_row(sql, {}, [&](const Row& row) { add_row(row, *value); });
  };
  CO_RETURN_IF_ERROR(co_await state.submit_mutation(std::move(select)).wait_for_result());
  co_return std::move(*value);
}

}  // namespace

Task<Result<Amount>> read_job_charge(StateDatabase& state, std::string charge_key) {
  const auto amount = std::make_shared<Amount>();
  // As a mutation, it follows the records of the payments.
  auto select = [key = std::move(charge_key), amount](Database& database) {
    return database.for_each_row("SELECT amount FROM job_charges WHERE key = ?", {key},
                                 [&](const Row& row) { *amount = {row.get_integer(0)}; });
  };
  CO_RETURN_IF_ERROR(co_await state.submit_mutation(std::move(select)).wait_for_result());
  co_return *amount;
}

void raise_job_charge(StateDatabase& state, std::string charge_key, Amount amount) {
  state.submit_mutation([key = std::move(charge_key), amount](Database& database) {
    return database.execute(
        "INSERT INTO job_charges VALUES (?1, ?2, NULL)"
        " ON CONFLICT DO UPDATE SET amount = max(amount, ?2)",
        {key, amount.value});
  });
}

Task<Result<std::map<std::string, Amount>>> list_job_charges(StateDatabase& state) {
  return read_rows<std::map<std::string, Amount>>(
      state, "SELECT key, amount FROM job_charges", [](const Row& row, auto& amounts) {
        amounts.emplace(row.get_bytes(0), Amount{row.get_integer(1)});
      });
}

Result<> add_job_charge(Database& database, const std::string& charge_key,
                        const ChunkAddress& address, Amount price) {
  if (charge_key.empty()) return {};
  RETURN_IF_ERROR(database.execute("DELETE FROM job_payments WHERE address = ? AND key = ?",
                                   {address, charge_key}));
  return database.execute(
      "INSERT INTO job_charges VALUES (?1, ?2, NULL)"
      " ON CONFLICT DO UPDATE SET amount = amount + ?2",
      {charge_key, price.value});
}

void add_job_payments(StateDatabase& state, std::vector<JobPayment> payments) {
  if (payments.empty()) return;
  state.submit_mutation([payments = std::move(payments)](Database& database) -> Result<> {
    for (const auto& [address, batch_id, key] : payments) {
      RETURN_IF_ERROR(database.execute("INSERT INTO job_payments VALUES (?, ?, ?)",
                                       {address, Blob{batch_id}, key}));
    }
    return {};
  });
}

void remove_job_payments(StateDatabase& state, std::string batch_id,
                         std::vector<ChunkAddress> addresses) {
  state.submit_mutation([batch_id = std::move(batch_id),
                         addresses = std::move(addresses)](Database& database) -> Result<> {
    for (const ChunkAddress& address : addresses)
      RETURN_IF_ERROR(database.execute(kDeletePayment, {address, Blob{batch_id}}));
    return {};
  });
}

Task<Result<std::vector<JobPayment>>> list_job_payments(StateDatabase& state) {
  return read_rows<std::vector<JobPayment>>(
      state, "SELECT address, batch_id, key FROM job_payments", [](const Row& row, auto& payments) {
        if (const auto address = ChunkAddress::from_bytes(row.get_bytes(0))) {
          payments.push_back(
              {*address, std::string(row.get_bytes(1)), std::string(row.get_bytes(2))});
        }
      });
}

Task<Result<>> settle_job_payments(Job& job, std::vector<JobPayment> payments) {
  std::map<std::string, std::vector<JobPayment>> batches;
  for (const JobPayment& payment : payments) batches[payment.batch_id].push_back(payment);
  for (auto& [id, batch] : batches)
    CO_RETURN_IF_ERROR(co_await settle_batch(job, std::move(batch)));
  co_return {};
}

}  // namespace larkspur
