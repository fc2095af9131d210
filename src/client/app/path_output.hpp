#pragma once

#include <string>
#include <string_view>

#include "client/archive/failure_list.hpp"
#include "common/cli/command_output.hpp"
#include "common/core/utf8.hpp"

// Paths in the output of commands.
namespace larkspur::client_app {

// Adds the members "<noun>s" and "<noun>_count", and one line of text per listed failure.
void add_failures(CommandOutput& output, const std::string& noun, const FailureList& failures);

}  // namespace larkspur::client_app
