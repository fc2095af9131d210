#pragma once

#include "ledger/sql/row_changes.hpp"
#include "wire/transaction.pb.h"

namespace larkspur::accounting {

struct Transaction {
  wire::TransactionKind kind = wire::TRANSACTION_KIND_CHANGE;
  sql::RowChanges changes{};
};

Result<std::string> encode_transaction(const sql::Schema& schema, const Transaction& transaction);
// The removed rows of the result have only their keys. Fails with kUnsupportedVersion for a table
// or column that `schema` lacks. The limit of `bytes` is that of protobuf, 2 GiB.
Result<Transaction> decode_transaction(const sql::Schema& schema, const std::string& bytes);

}  // namespace larkspur::accounting
