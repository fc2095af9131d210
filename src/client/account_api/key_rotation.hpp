#pragma once

#include "client/home/home.hpp"

namespace larkspur {

// The result of Account::rotate_key. It keeps the home's secrets locked.
struct KeyRotation {
  // Call it once the user has learned of the success. Until then, rotate_key repeats this rotation,
  // so that a repeated command does not disable the new kit.
  Result<> finish_rotation() const { return home.end_rotation(lock); }

  Home home;
  SecretLock lock;
  std::filesystem::path kit_copy_path;
  bool is_resumed = false;  // It has completed an earlier attempt, whose kits still work.
};

}  // namespace larkspur
