#include "client/network_session/account_entries.hpp"

namespace larkspur {
namespace {

using sqlite::Blob;
using sqlite::Database;

Task<Result<>> store_local_entries(Job& job, wire::Collection collection, AccountEntries entries) {
  auto insert = [collection, entries = std::move(entries)](Database& database) -> Result<> {
    for (const auto& [key, value] : entries) {
      RETURN_IF_ERROR(database.execute("INSERT OR IGNORE INTO account_entries VALUES (?, ?, ?)",
                                       {std::to_underlying(collection), Blob{key}, Blob{value}}));
    }
    return {};
  };
  return job.get_state().submit_mutation(std::move(insert)).wait_for_result();
}

Task<Result<AccountEntries>> fetch_ledger_entries(Job& job, wire::Collection collection) {
  AccountEntries entries;
  wire::ListEntriesRequest request;
  request.set_collection(collection);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await job.call_ledger(request));
    if (page.entries().empty()) co_return entries;
    for (const wire::AccountEntry& entry : page.entries()) entries[entry.key()] = entry.value();
    request.set_after_key(entries.rbegin()->first);
  }
}

Task<Result<wire::PutEntryResponse>> send_entry(Job& job, wire::Collection collection,
                                                const std::string& key, const std::string& value) {
  wire::PutEntryRequest request;
  request.set_collection(collection);
  request.set_key(key);
  request.set_value(value);
  return job.call_ledger(std::move(request));
}

}  // namespace

Task<Result<AccountEntries>> read_local_entries(Job& job, wire::Collection collection) {
  return job.get_state().run_query([collection](Database& database) -> Result<AccountEntries> {
    AccountEntries entries;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT key, value FROM account_entries WHERE collection = ?",
        {std::to_underlying(collection)},
        [&](const sqlite::Row& row) { entries.emplace(row.get_bytes(0), row.get_bytes(1)); }));
    return entries;
  });
}

Task<Result<AccountEntries>> synchronize_entries(Job& job, wire::Collection collection) {
  CO_ASSIGN_OR_RETURN(AccountEntries entries, co_await read_local_entries(job, collection));
  CO_ASSIGN_OR_RETURN(AccountEntries at_ledger, co_await fetch_ledger_entries(job, collection));
  for (const auto& [key, value] : entries) {
    if (at_ledger.erase(key) == 0) {
      CO_RETURN_IF_ERROR(co_await send_entry(job, collection, key, value));
    }
  }
  if (!at_ledger.empty()) {
    CO_RETURN_IF_ERROR(co_await store_local_entries(job, collection, at_ledger));
  }
  entries.merge(at_ledger);
  co_return entries;
}

}  // namespace larkspur
