#pragma once

#include <array>
#include <utility>

#include "client/archive/failure_list.hpp"

namespace larkspur {

// kNotChecked never counts as passed, and is no evidence of damage. Of several results, the
// greatest applies to the whole.
enum class CheckResult { kPassed, kNotChecked, kFailed };

// A CheckResult with its reason. It has no conversion to bool, so that a caller names the case.
class CheckOutcome {
 public:
  static CheckOutcome make_passed() { return {CheckResult::kPassed, {}}; }
  // `finding` is what a check that has run to its end has found.
  static CheckOutcome from_finding(Result<> finding) {
    const CheckResult result = finding ? CheckResult::kPassed : CheckResult::kFailed;
    return {result, std::move(finding)};
  }
  // An error that ends a check, as through CO_RETURN_IF_ERROR, is kNotChecked.
  explicit(false) CheckOutcome(std::unexpected<Error> error)
      : CheckOutcome(CheckResult::kNotChecked, std::move(error)) {}

  CheckResult get_result() const { return result_; }
  bool has_passed() const { return result_ == CheckResult::kPassed; }
  // Returns the reason as an error unless the check has passed.
  const Result<>& require_passed() const { return reason_; }

 private:
  CheckOutcome(CheckResult result, Result<> reason) : result_(result), reason_(std::move(reason)) {}

  CheckResult result_;
  Result<> reason_;
};

// Returns the name that `--json` prints.
inline std::string_view get_result_name(CheckResult result) {
  constexpr std::array kNames = {"passed", "not_checked", "failed"};
  return kNames.at(std::to_underlying(result));
}

// The paths of a tree that have not passed a check.
struct CheckFindings {
  FailureList differences;
  FailureList unchecked;

  void add_difference(std::string path, std::string reason) {
    differences.add_failure(std::move(path), {ErrorCode::kSourceChanged, std::move(reason)});
  }
  void add_unchecked(std::string path, std::string reason) {
    unchecked.add_failure(std::move(path), {ErrorCode::kNotChecked, std::move(reason)});
  }
  CheckResult get_result() const {
    if (differences.count > 0) return CheckResult::kFailed;
    return unchecked.count > 0 ? CheckResult::kNotChecked : CheckResult::kPassed;
  }
};

}  // namespace larkspur
