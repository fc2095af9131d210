#include "common/rpc/error_class.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kUnroutableText = "address is unroutable";

ErrorClass classify_answer(ErrorCode code) {
  switch (code) {
    case ErrorCode::kBusy:
      return ErrorClass::kBusy;
    case ErrorCode::kTimeout:
      return ErrorClass::kSlow;
    case ErrorCode::kUnsupportedVersion:
      return ErrorClass::kUnsupported;
    default:
      return ErrorClass::kRejected;
  }
}

}  // namespace

ErrorClass classify_error(const Error& error) {
  if (error.is_answer) return classify_answer(error.code);
  switch (error.code) {
    case ErrorCode::kTimeout:
      return error.timeout_phase == CallPhase::kConnect ? ErrorClass::kUnreachable
                                                        : ErrorClass::kSlow;
    case ErrorCode::kConnectionFailed:
    case ErrorCode::kWrongPeer:
    case ErrorCode::kUnsupportedVersion:
    case ErrorCode::kInvalidNetworkFile:
      return ErrorClass::kUnreachable;
    case ErrorCode::kProtocolError:
    case ErrorCode::kInvalidSignature:
    case ErrorCode::kInvalidQuote:
    case ErrorCode::kInvalidProof:
    case ErrorCode::kHashMismatch:
      return ErrorClass::kFaulty;
    default:
      return ErrorClass::kLocal;
  }
}

std::unexpected<Error> make_unroutable_error(std::string_view cause) {
  return make_error(ErrorCode::kConnectionFailed, "{} ({})", kUnroutableText, cause);
}

bool is_unroutable_error(const Error& error) {
  return error.code == ErrorCode::kConnectionFailed && !error.is_answer &&
         error.message.contains(kUnroutableText);
}

bool is_caused_by_load(const Error& error) {
  return error.code == ErrorCode::kBusy || classify_error(error) == ErrorClass::kSlow;
}

}  // namespace larkspur
