#pragma once

#include <map>
#include <string_view>

namespace larkspur::user_daemon {

struct Asset {
  std::string_view media_type;
  std::string_view content;
};

// Returns the files of assets/ by their URL paths.
const std::map<std::string_view, Asset>& get_assets();

}  // namespace larkspur::user_daemon
