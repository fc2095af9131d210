#pragma once

#include <string_view>

namespace larkspur::gateway {

// Returns the media type for the extension of `file_name`. It is never one that can run scripts.
std::string_view get_media_type(std::string_view file_name);

// Returns whether the file is a video or a sound, which a browser may be able to decode.
bool has_player(std::string_view file_name);

}  // namespace larkspur::gateway
