// The first set-up, the recovery kit and the balance.

#include "client/daemon/api.hpp"
#include "client/daemon/daemon_control.hpp"
#include "common/protocol/payment_code.hpp"

namespace larkspur::user_daemon {
namespace {

Task<Result<Json>> set_up_home(ApiContext& context, const ApiArguments& arguments) {
  const AccountOptions options{.home = context.home.get_directory(),
                               .network_file = arguments.get_text("network_path")};
  const std::string kit_path = arguments.get_text("kit_path");
  // It precedes the secret, so that no crash leaves a new account without the reminder.
  if (!context.home.has_secret())
    CO_RETURN_IF_ERROR(context.store.write_setting(kNeedsKitCopy, kit_path.empty() ? "true" : ""));
  CO_ASSIGN_OR_RETURN(auto kit, co_await run_offloaded(context.loop, WorkKind::kBlockingIo, [=] {
                        return initialize_home(options, kit_path);
                      }));
  CO_ASSIGN_OR_RETURN(const auto account,
                      Account::open({context.loop, context.random, get_ed25519_scheme()},
                                    context.transports, {.home = options.home}));
  const SetupOutcome outcome =
      co_await account->complete_setup(*account->create_job(), std::move(kit));
  co_await account->close();
  CO_RETURN_IF_ERROR(outcome.result);
  co_return Json::object();
}

Result<Json> write_kit_copy(const Home& home, const std::filesystem::path& directory,
                            bool accepts_same_drive) {
  const auto get_status = [](const std::filesystem::path& path) {
    return describe_failure(platform::get_status(path, platform::FollowLink::kYes), "open", path);
  };
  ASSIGN_OR_RETURN(const auto status, get_status(directory));
  ASSIGN_OR_RETURN(const auto home_status, get_status(home.get_directory()));
  if (status.file_system_id == home_status.file_system_id && !accepts_same_drive)
    return Json{{"path", nullptr}};
  ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  const std::filesystem::path path =
      directory /
      fmt::format("larkspur-recovery-kit-{}.txt", format_payment_code(secret.derive_account_id()));
  RETURN_IF_ERROR(home.write_kit_copy(path));
  return Json{{"path", path.string()}};
}

// Writes nothing, and returns no path, for the home's drive unless the user has accepted that.
Task<Result<Json>> copy_recovery_kit(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::string directory, arguments.require_text("directory"));
  CO_ASSIGN_OR_RETURN(
      Json result,
      co_await run_offloaded(context.loop, WorkKind::kBlockingIo,
                             std::bind_front(write_kit_copy, context.home, directory,
                                             arguments.get_text("accepts_same_drive") == "true")));
  if (!result["path"].is_null()) CO_RETURN_IF_ERROR(context.store.write_setting(kNeedsKitCopy, ""));
  co_return result;
}

Task<Result<Json>> fetch_balance(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const auto state, co_await Account::fetch_balance(*request.job));
  co_return Json{
      {"balance", state.is_state_unknown() ? Json() : Json(state.balance())},
      {"is_frozen", state.is_frozen()},
      {"remaining_budget", state.has_remaining_budget() ? Json(state.remaining_budget()) : Json()},
      {"is_restore_pending", state.is_restore_pending()}};
}

Task<Result<Json>> enable_login_service(ApiContext& context, const ApiArguments& /*arguments*/) {
  CO_RETURN_IF_ERROR(co_await run_offloaded(
      context.loop, WorkKind::kBlockingIo,
      std::bind_front(enable_service, context.home, context.options.arguments)));
  co_return Json::object();
}

}  // namespace

ApiMethods list_account_methods() {
  return {{"set-up", set_up_home},
          {"copy-kit", copy_recovery_kit},
          {"get-balance", fetch_balance},
          {"enable-service", enable_login_service}};
}

}  // namespace larkspur::user_daemon
