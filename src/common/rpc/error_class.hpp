#pragma once

#include "common/core/result.hpp"

namespace larkspur {

// What the error of a call says about the peer.
enum class ErrorClass {
  kLocal,        // Nothing: a bound of this process prevented the attempt.
  kUnreachable,  // No connection to the peer's key could be made or kept.
  kSlow,         // Its host accepted the connection, but the call timed out.
  kBusy,         // It is alive, and refused the request because of its load.
  kRejected,     // It is alive, and its answer concerns this request alone.
  kUnsupported,  // It is alive, and does not serve the method. That is never a failure.
  kFaulty,       // It sent a malformed message, a wrong signature or wrong bytes.
};

ErrorClass classify_error(const Error& error);

// Returns the error of a dial for which this host or a router has no route.
std::unexpected<Error> make_unroutable_error(std::string_view cause);
// Like a dropped dial, and unlike a refused one, such an error may come from the own link.
bool is_unroutable_error(const Error& error);

// Returns whether an overloaded but working peer can cause `error`.
bool is_caused_by_load(const Error& error);

}  // namespace larkspur
