#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/core/check.hpp"

// What each NAME_fuzzer.cpp defines.
namespace larkspur::fuzz {

// Returns valid inputs, made by the product's own encoders so that they follow format changes.
std::vector<std::string> generate_seeds();

// Aborts if `input` breaks a property. Returns whether the product accepted it, as it must a seed.
bool run_input(std::string_view input);

}  // namespace larkspur::fuzz
