#pragma once

#include "common/core/result.hpp"

// A damaged page fails a transaction with kUnavailable, so that clients wait for the restore. Only
// for a check is it final.
namespace larkspur::sql {

inline constexpr std::string_view kDamagePrefix = "the database is damaged: ";

inline std::unexpected<Error> make_damage_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable, "{}{}", kDamagePrefix, cause);
}

// Gives an error of make_damage_error the code kCorruptData.
template <typename T>
Result<T> expose_damage(Result<T> result) {
  if (!result && result.error().message.contains(kDamagePrefix))
    result.error().code = ErrorCode::kCorruptData;
  return result;
}

}  // namespace larkspur::sql
