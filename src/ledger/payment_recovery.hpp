#pragma once

#include "ledger/node_registry.hpp"
#include "wire/admin.pb.h"

namespace larkspur::ledger {

// Collects from all nodes the proofs that were issued since the restored backup, and debits their
// payers for those that the books lack. It also recovers certificates and revocations. After an
// interruption it skips the nodes that it has finished. It counts as complete unless more than a
// tenth of the nodes fail; a payment is missed only if all its holders do.
Task<Result<wire::RecoverPaymentsResponse>> recover_payments(const Context& context,
                                                             NodeRegistry& registry);

}  // namespace larkspur::ledger
