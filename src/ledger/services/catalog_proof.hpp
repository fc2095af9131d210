#pragma once

#include "ledger/accounting/catalog.hpp"
#include "ledger/services/context.hpp"

// The PaymentProof of price 0 with which a client stores a catalog record or a roster copy.
namespace larkspur::ledger {

wire::Signed sign_catalog_proof(const Context& context, const accounting::OwnedRecord& record);
Result<accounting::OwnedRecord> verify_catalog_proof(const Context& context,
                                                     const wire::Signed& envelope);

}  // namespace larkspur::ledger
