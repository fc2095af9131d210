#include "apps/cli/command_output.hpp"

#include <cstdio>

namespace larkspur {
namespace {

constexpr int kUsageExitStatus = 2;
constexpr int kTemporaryFailureExitStatus = 75;  // EX_TEMPFAIL of sysexits(3).

void print_line(std::FILE* stream, std::string text) {
  if (text.empty()) return;
  if (!text.ends_with('\n')) text.push_back('\n');
  std::fwrite(text.data(), 1, text.size(), stream);
}

}  // namespace

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Json format_error(const Error& error) {
  return {{"code", get_error_name(error.code)}, {"message", error.message}};
}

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
  if (!is_json) {
    print_line(stdout, output.text);
  } else if (!output.json.is_null()) {
    print_line(stdout, format_json(output.json));
  }
  const bool is_written = std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
  if (error) {
    print_line(stderr, format_error_line(*error));
    return get_exit_status(error->code);
  }
  if (is_written) return EXIT_SUCCESS;
  print_line(stderr, "error (io_error): cannot write to standard output");
  return EXIT_FAILURE;
}

}  // namespace larkspur
