#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

namespace testbed {

/// The file `control`, which the runner rewrites while the process runs (see disk.py).
struct DiskControl {
  std::atomic<std::uint32_t> is_full;
  std::atomic<std::uint32_t> fails_writes;
  std::atomic<std::uint32_t> fails_reads;
  std::atomic<std::uint32_t> stalls_syncs;
  std::atomic<std::uint32_t> delay_ms;
};

/// Applies faults to the regular files under TESTBED_DATA_DIRECTORY, and logs their unsynced writes
/// under TESTBED_FAULT_DIRECTORY. Each method wraps one system call and keeps its errno convention.
class FaultyDisk {
 public:
  using SystemCall = std::function<ssize_t()>;

  static FaultyDisk& get_instance();

  ssize_t read(int descriptor, std::size_t length, const SystemCall& call);
  /// Without an `offset`, the write is at the descriptor's position.
  ssize_t write(int descriptor, std::optional<off_t> offset, std::size_t length,
                const SystemCall& call);
  ssize_t truncate(int descriptor, off_t length, const SystemCall& call);
  ssize_t allocate(int descriptor, int mode, const SystemCall& call);
  ssize_t sync(int descriptor, const SystemCall& call);

  [[nodiscard]] bool is_full() const { return control_->is_full != 0; }

 private:
  /// Orders the undo records of the files whose inodes hash to it.
  struct Stripe {
    std::mutex mutex;
    std::uint64_t last_write_ns = 0;
  };

  FaultyDisk();
  [[nodiscard]] std::optional<struct statx> find_data_file(int descriptor) const;
  Stripe& get_stripe(const struct statx& file);
  void log_overwrite(int descriptor, std::uint64_t offset, std::uint64_t length, Stripe& stripe);
  void delay_operation() const;

  std::string data_prefix_;
  std::filesystem::path log_directory_;
  const DiskControl* control_;
  std::array<Stripe, 64> stripes_;
};

}  // namespace testbed
