#include "apps/node/network_store.hpp"

namespace larkspur::node_app {
namespace {

constexpr const char* kValueName = "network";
constexpr Duration kRetryDelay = 1min;

}  // namespace

Task<> NetworkStore::load_update() {
  const auto text = co_await state_.load_value(kValueName);
  if (auto update = network_.verify_update(text.value_or(""), get_ed25519_scheme()))
    network_ = std::move(*update);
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
