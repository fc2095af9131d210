#pragma once

#include "common/protocol/network_config.hpp"
#include "ledger/log/log_writer.hpp"
#include "ledger/sql/transaction_queue.hpp"

namespace larkspur::ledger {

// Ends the term of `writer` whenever the disk of the SQLite file behind `queue` stalls, if
// `network` has another process that could take over. It syncs the file's directory, since a
// commit can also wait for minutes behind a payout.
Task<> probe_disk(EventLoop& loop, const NetworkConfig& network, sql::TransactionQueue& queue,
                  ledger_log::LogWriter& writer);

}  // namespace larkspur::ledger
