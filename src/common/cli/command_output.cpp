#include "common/cli/command_output.hpp"

#include <cstdio>

#include "common/cli/standard_error.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

constexpr int kUsageExitStatus = 2;
constexpr int kTemporaryFailureExitStatus = 75;  // EX_TEMPFAIL of sysexits(3).

std::string terminate_line(std::string text) {
  if (!text.empty() && !text.ends_with('\n')) text.push_back('\n');
  return text;
}

// stdio would drop the rest of the line if a signal interrupts a blocked write.
bool print_line(const std::string& text) {
  return std::fflush(stdout) == 0 && std::ferror(stdout) == 0 &&
         platform::write_standard_stream(platform::StandardStream::kOutput, terminate_line(text));
}

// Waits for a blocked stderr only if the user could not learn of the error otherwise.
int print_error(const Error& error, bool is_on_stdout) {
  write_standard_error(terminate_line(format_error_line(error)));
  const bool is_known = is_on_stdout || error.code == ErrorCode::kInterrupted;
  flush_standard_error(is_known ? FlushWait::kUnlessBlocked : FlushWait::kUnbounded);
  return get_exit_status(error.code);
}

}  // namespace

std::string format_error_line(const Error& error) {
  return fmt::format("error ({}): {}", get_error_name(error.code), error.message);
}

int get_exit_status(ErrorCode code) {
  if (code == ErrorCode::kInvalidArgument) return kUsageExitStatus;
  return is_temporary(code) ? kTemporaryFailureExitStatus : EXIT_FAILURE;
}

int print_result(Result<CommandOutput> result, bool is_json) {
  CommandOutput output = result ? std::move(*result) : CommandOutput{.error = result.error()};
  const std::optional<Error>& error = output.error;
  if (error) {
    output.json["error"] = format_error(*error);
  }
  flush_standard_error();
  if (is_json) output.text = output.json.is_null() ? "" : format_json(output.json);
  const bool is_written = print_line(output.text);
  if (error) return print_error(*error, is_json && is_written);
  if (is_written) return EXIT_SUCCESS;
  return print_error({ErrorCode::kIoError, "cannot write to standard output"}, false);
}

}  // namespace larkspur
