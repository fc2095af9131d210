#include "client/s3/failure.hpp"

namespace larkspur::s3 {
namespace {

// Clients repeat a request after a status of 500 or more.
FailureCode convert_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kAccountFrozen:
    case ErrorCode::kInsufficientFunds:
    case ErrorCode::kPermissionDenied:
    case ErrorCode::kPriceTooHigh:
    case ErrorCode::kSpendingLimit:
      return kAccessDenied;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kInvalidArgument:
      return kInvalidRequest;
    default:
      return is_temporary(code) ? kServiceUnavailable : kInternalError;
  }
}

}  // namespace

Failure::Failure(const Error& error)
    : Failure(convert_code(error.code),
              fmt::format("{} ({})", error.message, get_error_name(error.code))) {
  cause = error.code;
}

}  // namespace larkspur::s3
