#include "client/app/key_rotation.hpp"

#include <spdlog/spdlog.h>

namespace larkspur::client_app {
namespace {

constexpr std::string_view kAdvice =
    R"({}
The account id is unchanged.

Keep the new kit '{}' in a safe place AWAY FROM THIS COMPUTER.
On your other computers, run `larkspur init --recovery-key` with it.

This cannot undo what has happened. Whoever has the old home can still read the uploads whose
links are in it, and can recognize a later upload of a file that they also have. What they have
spent is not refunded. See `larkspur wallet history` and `larkspur ls --forgotten`.
)";

constexpr std::string_view kNewRotationNote =
    "The old secret can no longer spend the balance or list the catalog.\n"
    "Earlier recovery kits no longer work.";
constexpr std::string_view kResumedRotationNote =
    R"(This completed an earlier `key rotate`. A kit or a home that was copied since that attempt has
the new secret and STILL WORKS. To disable those too, run `larkspur key rotate` once more.)";

}  // namespace

Task<Result<>> run_rotate_key(CommandContext& context, std::string kit_copy) {
  CO_ASSIGN_OR_RETURN(const KeyRotation rotation,
                      co_await context.account.rotate_key(context.job, kit_copy));
  context.report.get_output() = {
      {{"account", context.account.get_id().to_text()},
       {"recovery_kit", rotation.home.get_recovery_kit_path().string()},
       {"is_resumed", rotation.is_resumed}},
      fmt::format(kAdvice, rotation.is_resumed ? kResumedRotationNote : kNewRotationNote,
                  rotation.kit_copy_path.string())};
  context.on_success_reported = [rotation] {
    if (const Result<> ended = rotation.finish_rotation(); !ended)
      spdlog::warn("the next `key rotate` only repeats this one: {}", ended.error().message);
  };
  co_return {};
}

}  // namespace larkspur::client_app
