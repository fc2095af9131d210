#pragma once

#include "ledger/accounting/schema.hpp"
#include "wire/access.pb.h"

// The keys of treasurers and monitors. A removed key keeps its row, so that it stays invalid.
namespace larkspur::accounting {

// The name of the key of admin.pub, which is in no table.
inline constexpr std::string_view kAdministratorName = "administrator";

// A name is also that of a directory. Fails with kInvalidArgument.
Result<> validate_admin_name(std::string_view name);

// Fails with kAlreadyExists if the name has another valid key or role, or the key was used before.
Result<wire::AddAdminKeyResponse> add_admin_key(Connection& connection,
                                                const wire::AddAdminKeyRequest& request,
                                                int64_t unix_time_s);
// Fails with kNotFound if no key ever had the name.
Result<wire::RemoveAdminKeyResponse> remove_admin_key(Connection& connection,
                                                      const wire::RemoveAdminKeyRequest& request,
                                                      int64_t unix_time_s);
Result<std::optional<wire::AdminKey>> find_admin_key(Connection& connection, const PublicKey& key);
Result<wire::ListAdminKeysResponse> list_admin_keys(Connection& connection,
                                                    const wire::ListAdminKeysRequest& request);

}  // namespace larkspur::accounting
