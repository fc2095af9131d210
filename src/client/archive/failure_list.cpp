#include "client/archive/failure_list.hpp"

#include "common/core/units.hpp"

namespace larkspur {

Result<> check_no_failures(const FailureList& failures, std::string_view noun,
                           std::string_view participle) {
  if (failures.count == 0) return {};
  const Error& first = failures.listed.front().error;
  return make_error(first.code, "{} could not be {}, the first because: {}",
                    format_count(failures.count, noun), participle, first.message);
}

}  // namespace larkspur
