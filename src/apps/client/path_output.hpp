#pragma once

#include <string>
#include <string_view>

#include "apps/cli/command_output.hpp"
#include "archive/failure_list.hpp"
#include "core/utf8.hpp"

// Paths in the output of commands.
namespace larkspur::client_app {

// Adds the members "<noun>s" and "<noun>_count", and one line of text per listed failure.
void add_failures(CommandOutput& output, const std::string& noun, const FailureList& failures);

}  // namespace larkspur::client_app
