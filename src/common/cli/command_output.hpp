#pragma once

#include <optional>
#include <string>

#include "common/core/json.hpp"

namespace larkspur {

// What a command prints on stdout when it ends.
struct CommandOutput {
  // Printed with --json. Null prints nothing, for a command that wrote stdout itself.
  Json json = Json::object();
  // Printed without --json, with a final newline.
  std::string text{};
  // A failure that still has results. It becomes the member "error" and sets the exit status.
  std::optional<Error> error{};
};

// Returns the text for standard error, without a newline.
std::string format_error_line(const Error& error);

// Returns 2 for kInvalidArgument, 75 for a temporary error, and otherwise 1.
int get_exit_status(ErrorCode code);

// Prints `result` and returns the exit status, which is a failure if stdout cannot be written.
int print_result(Result<CommandOutput> result, bool is_json);

}  // namespace larkspur
