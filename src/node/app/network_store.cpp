#include "node/app/network_store.hpp"

namespace larkspur::node_app {
namespace {

constexpr const char* kValueName = "network";
constexpr Duration kRetryDelay = 1min;

}  // namespace

Task<Result<>> NetworkStore::load_update() {
  const auto text = co_await state_.load_value(kValueName);
  auto update =
      text ? network_.verify_update(*text, get_ed25519_scheme()) : std::unexpected(text.error());
  if (update) network_ = std::move(*update);
  // The peers replace a file that is missing, damaged or outdated.
  if (update || update.error().code != ErrorCode::kUnsupportedVersion) co_return {};
  co_return make_error(ErrorCode::kUnsupportedVersion, "state/{}: {}", kValueName,
                       update.error().message);
}

void NetworkStore::apply_update(const NetworkConfig& update) {
  network_ = update;
  saves_.cancel_all();
  saves_.spawn(save_network());
}

Task<> NetworkStore::save_network() {
  while (!co_await state_.save_value(kValueName, network_.signed_json)) {
    co_await sleep_for(loop_, kRetryDelay);
  }
}

}  // namespace larkspur::node_app
