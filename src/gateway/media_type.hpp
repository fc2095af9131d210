#pragma once

#include <string_view>

namespace larkspur::gateway {

// Returns the media type for the extension of `file_name`. It is never one that can run scripts.
std::string_view get_media_type(std::string_view file_name);

}  // namespace larkspur::gateway
