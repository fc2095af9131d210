#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <system_error>

#include "common/core/time.hpp"

namespace larkspur {

// The values are part of the wire protocol: append only.
enum class ErrorCode : uint16_t {
  kInternal = 0,
  kInvalidArgument = 1,
  kIoError = 2,
  kDiskFull = 3,
  kCorruptData = 4,
  kUnsupportedVersion = 5,
  kTimeout = 6,
  kConnectionFailed = 7,
  kWrongPeer = 8,
  kProtocolError = 9,
  kBusy = 10,
  kInvalidSignature = 11,
  kPermissionDenied = 12,
  kAlreadyExists = 13,
  kNotFound = 14,
  kUnavailable = 15,
  kSyncing = 16,
  kWrongGroup = 17,
  kNoAgreement = 18,
  kInvalidQuote = 19,
  kInvalidProof = 20,
  kHashMismatch = 21,
  kOverloaded = 22,
  kNetworkFull = 23,
  kNetworkUnreachable = 24,
  kLedgerUnavailable = 25,
  kInsufficientFunds = 26,
  kPriceTooHigh = 27,
  kSourceChanged = 28,
  kSourceUnreadable = 29,
  kInvalidLink = 30,
  kInvalidNetworkFile = 31,
  kInvalidManifest = 32,
  kInvalidDataDirectory = 33,
  kInvalidInvitation = 34,
  kAccountFrozen = 35,
  kInterrupted = 36,
  kNotInitialized = 37,
  kSpendingLimit = 38,
  kImplausibleGroup = 39,
  kInvalidRecoveryKey = 40,
  kUnderReplicated = 41,
  kResourceExhausted = 42,
  kNotChecked = 43,
};

// Returns the snake_case name that `--json` prints.
std::string_view get_error_name(ErrorCode code);

// Returns whether repeating the same operation later can succeed.
bool is_temporary(ErrorCode code);

// Returns kInternal for a value that this version does not define.
ErrorCode decode_error_code(uint32_t value);

// How far a call had come when it timed out.
enum class CallPhase : uint8_t {
  kConnect,    // Nothing accepted the TCP connection, as behind a firewall or on a dead host.
  kHandshake,  // The peer's kernel accepted it, but the TLS handshake took most of the time.
  kRequest,
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
  // With kBusy: the delay that the peer asks for.
  Duration retry_delay{};
  // Set by Transport::call when the peer sent this error, which proves that the peer is alive.
  bool is_answer = false;
  // Set by Transport::call with kTimeout.
  CallPhase timeout_phase = CallPhase::kConnect;

  bool operator==(const Error&) const = default;
};

template <typename T = void>
using Result = std::expected<T, Error>;

template <typename... Arguments>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                  Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns kBusy for a request that its sender may repeat after `retry_delay`.
inline std::unexpected<Error> make_busy_error(std::string message, Duration retry_delay = 200ms) {
  return std::unexpected(Error{ErrorCode::kBusy, std::move(message), retry_delay});
}

// Each returns kDiskFull or kIoError with the message "<operation>: <the system's message>".
std::unexpected<Error> make_system_error(std::error_code error, std::string_view operation);
std::unexpected<Error> make_system_error(int error_number, std::string_view operation);

}  // namespace larkspur

#define LARKSPUR_CONCAT_TOKENS(left, right) left##right
#define LARKSPUR_UNIQUE_NAME(counter) LARKSPUR_CONCAT_TOKENS(larkspur_result_, counter)
#define LARKSPUR_PROPAGATE(keyword, name, ...) \
  auto name = (__VA_ARGS__);                   \
  if (!name) keyword std::unexpected(std::move(name).error())
#define LARKSPUR_ASSIGN(keyword, name, target, ...) \
  LARKSPUR_PROPAGATE(keyword, name, __VA_ARGS__);   \
  target = *std::move(name)
#define LARKSPUR_DISCARD(keyword, name, ...)        \
  do {                                              \
    LARKSPUR_PROPAGATE(keyword, name, __VA_ARGS__); \
  } while (false)

// Each macro evaluates a Result and returns its error from the enclosing function or coroutine.
#define RETURN_IF_ERROR(...) \
  LARKSPUR_DISCARD(return, LARKSPUR_UNIQUE_NAME(__COUNTER__), __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) \
  LARKSPUR_DISCARD(co_return, LARKSPUR_UNIQUE_NAME(__COUNTER__), __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  LARKSPUR_ASSIGN(return, LARKSPUR_UNIQUE_NAME(__COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  LARKSPUR_ASSIGN(co_return, LARKSPUR_UNIQUE_NAME(__COUNTER__), target, __VA_ARGS__)
