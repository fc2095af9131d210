#include "common/core/result.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "common/platform/file.hpp"

namespace larkspur {
namespace {

struct ErrorInfo {
  ErrorCode code;
  std::string_view name;
  bool is_temporary;
};

constexpr std::array kErrors = {
    ErrorInfo{ErrorCode::kInternal, "internal", false},
    ErrorInfo{ErrorCode::kInvalidArgument, "invalid_argument", false},
    ErrorInfo{ErrorCode::kIoError, "io_error", false},
    ErrorInfo{ErrorCode::kDiskFull, "disk_full", false},
    ErrorInfo{ErrorCode::kCorruptData, "corrupt_data", false},
    ErrorInfo{ErrorCode::kUnsupportedVersion, "unsupported_version", false},
    ErrorInfo{ErrorCode::kTimeout, "timeout", true},
    ErrorInfo{ErrorCode::kConnectionFailed, "connection_failed", true},
    ErrorInfo{ErrorCode::kWrongPeer, "wrong_peer", false},
    ErrorInfo{ErrorCode::kProtocolError, "protocol_error", false},
    ErrorInfo{ErrorCode::kBusy, "busy", true},
    ErrorInfo{ErrorCode::kInvalidSignature, "invalid_signature", false},
    ErrorInfo{ErrorCode::kPermissionDenied, "permission_denied", false},
    ErrorInfo{ErrorCode::kAlreadyExists, "already_exists", false},
    ErrorInfo{ErrorCode::kNotFound, "not_found", false},
    ErrorInfo{ErrorCode::kUnavailable, "unavailable", true},
    ErrorInfo{ErrorCode::kSyncing, "syncing", true},
    ErrorInfo{ErrorCode::kWrongGroup, "wrong_group", true},
    ErrorInfo{ErrorCode::kNoAgreement, "no_agreement", true},
    ErrorInfo{ErrorCode::kInvalidQuote, "invalid_quote", false},
    ErrorInfo{ErrorCode::kInvalidProof, "invalid_proof", false},
    ErrorInfo{ErrorCode::kHashMismatch, "hash_mismatch", false},
    ErrorInfo{ErrorCode::kOverloaded, "overloaded", true},
    ErrorInfo{ErrorCode::kNetworkFull, "network_full", true},
    ErrorInfo{ErrorCode::kNetworkUnreachable, "network_unreachable", true},
    ErrorInfo{ErrorCode::kLedgerUnavailable, "ledger_unavailable", true},
    ErrorInfo{ErrorCode::kInsufficientFunds, "insufficient_funds", false},
    ErrorInfo{ErrorCode::kPriceTooHigh, "price_too_high", false},
    ErrorInfo{ErrorCode::kSourceChanged, "source_changed", false},
    ErrorInfo{ErrorCode::kSourceUnreadable, "source_unreadable", false},
    ErrorInfo{ErrorCode::kInvalidLink, "invalid_link", false},
    ErrorInfo{ErrorCode::kInvalidNetworkFile, "invalid_network_file", false},
    ErrorInfo{ErrorCode::kInvalidManifest, "invalid_manifest", false},
    ErrorInfo{ErrorCode::kInvalidDataDirectory, "invalid_data_directory", false},
    ErrorInfo{ErrorCode::kInvalidInvitation, "invalid_invitation", false},
    ErrorInfo{ErrorCode::kAccountFrozen, "account_frozen", false},
    ErrorInfo{ErrorCode::kInterrupted, "interrupted", true},
    ErrorInfo{ErrorCode::kNotInitialized, "not_initialized", false},
    ErrorInfo{ErrorCode::kSpendingLimit, "spending_limit", false},
    ErrorInfo{ErrorCode::kImplausibleGroup, "implausible_group", true},
    ErrorInfo{ErrorCode::kInvalidRecoveryKey, "invalid_recovery_key", false},
    ErrorInfo{ErrorCode::kUnderReplicated, "under_replicated", true},
    ErrorInfo{ErrorCode::kResourceExhausted, "resource_exhausted", false},
    ErrorInfo{ErrorCode::kNotChecked, "not_checked", false},
};
static_assert(std::ranges::all_of(kErrors, [](const ErrorInfo& info) {
  return &info == &kErrors[std::to_underlying(info.code)];
}));

}  // namespace

std::string_view get_error_name(ErrorCode code) {
  return kErrors.at(std::to_underlying(code)).name;
}

bool is_temporary(ErrorCode code) { return kErrors.at(std::to_underlying(code)).is_temporary; }

ErrorCode decode_error_code(uint32_t value) {
  return value < kErrors.size() ? kErrors[value].code : ErrorCode::kInternal;
}

std::unexpected<Error> make_system_error(std::error_code error, std::string_view operation) {
  return make_error(platform::is_disk_full(error) ? ErrorCode::kDiskFull : ErrorCode::kIoError,
                    "{}: {}", operation, error.message());
}

std::unexpected<Error> make_system_error(int error_number, std::string_view operation) {
  return make_system_error({error_number, std::generic_category()}, operation);
}

}  // namespace larkspur
