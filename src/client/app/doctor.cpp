#include "client/app/doctor.hpp"

#include "client/account_api/health_checks.hpp"
#include "common/core/utf8.hpp"

namespace larkspur::client_app {
namespace {

Result<> report_checks(const std::vector<HealthCheck>& checks, CommandOutput& output) {
  Result<> result;
  for (const auto& [name, outcome] : checks) {
    const std::string_view verdict = outcome ? "ok" : "failed";
    const std::string& message = outcome ? *outcome : outcome.error().message;
    output.json["checks"].push_back({{"check", name}, {"verdict", verdict}, {"message", message}});
    output.text += fmt::format("{:<8}{:<12}{}\n", verdict, name, escape_text(message));
    if (result && !outcome) result = std::unexpected(outcome.error());
  }
  return result;
}

}  // namespace

Task<Result<>> run_doctor(CommandContext& context) {
  const std::vector<HealthCheck> checks =
      co_await run_health_checks(context.account, context.options.account, context.transports);
  // Reported directly, because a returned error would be diagnosed a second time.
  CommandOutput& output = context.report.get_output();
  if (const Result<> result = report_checks(checks, output); !result) {
    output.error = {result.error().code, escape_text(result.error().message)};
  }
  co_return {};
}

}  // namespace larkspur::client_app
