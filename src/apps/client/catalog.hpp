#pragma once

#include <vector>

#include "apps/client/account_entries.hpp"
#include "archive/link.hpp"
#include "wire/home.pb.h"

// The list of an account's finished uploads, encrypted under its secret.
namespace larkspur::client_app {

Task<Result<>> add_to_catalog(Session& session, wire::CatalogEntry entry);

// Returns whether the ledger has the entry of `link`, after sending it any that it lacks.
Task<Result<bool>> is_in_catalog(Session& session, Link link);

// Returns the uploads, oldest first.
Result<std::vector<wire::CatalogEntry>> decrypt_catalog(const Secret& secret,
                                                        const AccountEntries& entries);

}  // namespace larkspur::client_app
