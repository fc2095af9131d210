#pragma once

#include <filesystem>
#include <optional>

#include "common/core/endpoint.hpp"

namespace larkspur::ledger_app {

// The options that all commands have.
struct AdminOptions {
  std::filesystem::path directory = ".";
  std::optional<HostPort> endpoint;
  Duration timeout = 30s;
};

}  // namespace larkspur::ledger_app
