#pragma once

#include <array>
#include <string_view>

namespace larkspur::node_app {

struct Asset {
  std::string_view path;
  std::string_view content_type;
  std::string_view content;
};

// The files of the dashboard directory.
extern const std::array<Asset, 3> kDashboardAssets;

}  // namespace larkspur::node_app
