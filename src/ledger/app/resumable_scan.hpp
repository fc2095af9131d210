#pragma once

#include "ledger/app/commands.hpp"

namespace larkspur::ledger_app {

struct ScanOptions {
  Duration max_duration;
  std::filesystem::path progress_file{};
};

// Adds --max-duration and --progress-file.
void add_scan_options(CLI::App& command, ScanOptions& options, std::string_view default_duration);

// The deadline and the saved state of a command that reads all payments.
class ResumableScan {
 public:
  // `subject` identifies the command, its database and the options that affect its result.
  ResumableScan(const ScanOptions& options, std::string subject)
      : path_(options.progress_file),
        subject_(std::move(subject)),
        deadline_(save_time_ + options.max_duration) {}

  // Returns null without a saved state. Refuses a file that another scan or program has written.
  Result<Json> load_state() const;
  bool has_progress_file() const { return !path_.empty(); }
  bool has_time_left() const { return Clock::now() < deadline_; }
  // Calls save_state if the last save is a while ago.
  Result<> save_state_if_due(const std::function<Json()>& make_state);
  Result<> save_state(const Json& state);
  // Makes the next run start anew.
  Result<> remove_state() const;
  // Returns how to go on after the deadline.
  std::string_view get_advice() const;

 private:
  using Clock = std::chrono::steady_clock;

  std::string compute_checksum(std::string_view state) const;

  std::filesystem::path path_;
  std::string subject_;
  Clock::time_point save_time_ = Clock::now();
  Clock::time_point deadline_;
};

}  // namespace larkspur::ledger_app
