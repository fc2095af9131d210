#pragma once

namespace larkspur::platform {

// A Raspberry Pi 4 has none.
bool has_aes_instructions();

}  // namespace larkspur::platform
