#pragma once

#include "client/app/command_builder.hpp"

// The options that `put` shares with `queue add` and `watch add`.
namespace larkspur::client_app {

// Adds --into and --exclude.
void add_destination_options(CLI::App& command, PutOptions& options);
// Adds those two, and all others that a job stores.
void add_put_options(CLI::App& command, PutOptions& options);

}  // namespace larkspur::client_app
