#pragma once

#include <filesystem>
#include <string_view>

#include "common/core/result.hpp"
#include "common/core/signature.hpp"

// A key file is one line: "larkspur-<kind>-key <version> <seed in hex> <checksum>". `kind`, such as
// "ledger" or "node", keeps one key from being used as another. No error message contains the seed.
namespace larkspur {

// Creates the file durably with mode 0600. Returns kAlreadyExists rather than overwrite one.
Result<> write_key_file(const std::filesystem::path& path, std::string_view kind,
                        const KeySeed& seed);

// Fails with kNotFound, kCorruptData or kUnsupportedVersion.
Result<KeySeed> read_key_file(const std::filesystem::path& path, std::string_view kind);

}  // namespace larkspur
