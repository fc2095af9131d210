#pragma once

#include <string>

#include "client/app/progress_reporter.hpp"
#include "common/cli/command_output.hpp"
#include "common/core/random.hpp"

namespace larkspur::client_app {

// Blocks. If the reader has gone, as in `larkspur ls | head`, the process ends by SIGPIPE.
Result<> write_standard_output(std::string_view bytes);

// The stdout of a command. Each list is printed as it is produced, because it can have millions of
// items; the other members follow when the command ends, also if it fails.
class Report {
 public:
  Report(bool is_json, ProgressReporter& progress) : is_json_(is_json), progress_(progress) {}

  bool is_json() const { return is_json_; }
  CommandOutput& get_output() { return output_; }

  // Ends any earlier list.
  void begin_list(const std::string& key);
  // An empty `line` prints nothing without --json.
  void add_item(const Json& item, const std::string& line);
  // The same for an `item` with members, and with the further member `key`: a list of `count`
  // values.
  void add_item(const Json& item, const std::string& line, const std::string& key, size_t count,
                const std::function<Json(size_t index)>& get_value);

  // Returns a placeholder for a list of `count` values, which may be any member of get_output.
  // finish prints the values one by one.
  // Each use of the result calls `get_value` for the indexes from 0 in turn.
  Json defer_list(size_t count, std::function<Json(size_t index)> get_value);

  // Prints the rest, and returns the exit status.
  int finish(const Result<>& result);

 private:
  // Writes nothing after a failure, so that the output has no gap.
  void write_output(const std::string& text);
  void write_values(size_t count, const std::function<Json(size_t index)>& get_value);
  void write_with_deferred_lists(std::string_view text);

  // It is random, so no name can have it.
  const std::string placeholder_prefix_ = encode_hex(SystemRandom().generate_bytes(16));
  std::vector<std::pair<size_t, std::function<Json(size_t index)>>> deferred_lists_;
  Result<> write_result_;
  bool is_json_;
  ProgressReporter& progress_;
  CommandOutput output_;
  bool has_list_ = false;
  bool has_item_ = false;
};

}  // namespace larkspur::client_app
