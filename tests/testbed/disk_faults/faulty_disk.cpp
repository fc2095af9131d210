#include "faulty_disk.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <stdexcept>
#include <system_error>
#include <thread>

#include "undo_log.hpp"

namespace testbed {
namespace {

// Smaller transfers are assumed to hit the page cache, so a slow disk does not delay them.
constexpr std::size_t kMinDelayedLength = 64UZ * 1024;
constexpr std::chrono::milliseconds kControlPollInterval{5};

std::filesystem::path get_path_variable(const std::string& name) {
  const char* value = ::secure_getenv(name.c_str());
  if (value == nullptr) {
    throw std::invalid_argument("environment variable " + name + " is not set");
  }
  return value;
}

const DiskControl* map_control(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  void* mapping = ::mmap(nullptr, sizeof(DiskControl), PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "cannot map " + path.string());
  }
  ::close(descriptor);
  return static_cast<const DiskControl*>(mapping);
}

std::uint64_t get_time_ns() {
  return static_cast<std::uint64_t>(std::chrono::steady_clock::now().time_since_epoch().count());
}

std::string get_descriptor_path(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

struct statx get_file_status(int descriptor) {
  struct statx file{};
  ::statx(descriptor, "", AT_EMPTY_PATH, kStatxMask, &file);
  return file;
}

std::string read_bytes(int descriptor, std::uint64_t offset, std::uint64_t length) {
  std::string bytes(length, '\0');
  // Closing a second descriptor releases the process's POSIX locks, which SQLite relies on. So the
  // file is reopened only if this descriptor cannot serve the read.
  const bool is_readable = (::fcntl(descriptor, F_GETFL) & (O_ACCMODE | O_DIRECT)) == O_RDWR;
  const int source = is_readable
                         ? descriptor
                         : ::open(get_descriptor_path(descriptor).c_str(), O_RDONLY | O_CLOEXEC);
  ::syscall(SYS_pread64, source, bytes.data(), length, offset);
  if (!is_readable) {
    ::close(source);
  }
  return bytes;
}

ssize_t fail_with(int error_number) {
  errno = error_number;
  return -1;
}

}  // namespace

FaultyDisk::FaultyDisk()
    : data_prefix_(get_path_variable("TESTBED_DATA_DIRECTORY") / ""),
      log_directory_(get_path_variable("TESTBED_FAULT_DIRECTORY") / "undo"),
      control_(map_control(log_directory_.parent_path() / "control")) {}

FaultyDisk& FaultyDisk::get_instance() {
  // Never destroyed: the destructors of the host program's static objects still write.
  [[clang::no_destroy]] static FaultyDisk instance;
  return instance;
}

ssize_t FaultyDisk::read(int descriptor, std::size_t length, const SystemCall& call) {
  const bool has_fault = control_->fails_reads != 0 || control_->delay_ms != 0;
  if (!has_fault || !find_data_file(descriptor)) {
    return call();
  }
  if (length >= kMinDelayedLength) {
    delay_operation();
  }
  return control_->fails_reads != 0 ? fail_with(EIO) : call();
}

ssize_t FaultyDisk::write(int descriptor, std::optional<off_t> offset, std::size_t length,
                          const SystemCall& call) {
  const auto file = find_data_file(descriptor);
  if (!file) {
    return call();
  }
  const int flags = ::fcntl(descriptor, F_GETFL);
  const std::uint64_t start =
      (flags & O_APPEND) != 0
          ? file->stx_size
          : static_cast<std::uint64_t>(offset.value_or(::lseek(descriptor, 0, SEEK_CUR)));
  if (length >= kMinDelayedLength) {
    delay_operation();
  }
  if (control_->fails_writes != 0) {
    return fail_with(EIO);
  }
  if (is_full() && start + length > file->stx_size) {
    return fail_with(ENOSPC);
  }
  Stripe& stripe = get_stripe(*file);
  const std::scoped_lock lock(stripe.mutex);
  if ((flags & O_DSYNC) == 0) {
    log_overwrite(descriptor, start, length, stripe);
  }
  return call();
}

ssize_t FaultyDisk::truncate(int descriptor, off_t length, const SystemCall& call) {
  const auto file = find_data_file(descriptor);
  if (!file) {
    return call();
  }
  if (control_->fails_writes != 0) {
    return fail_with(EIO);
  }
  Stripe& stripe = get_stripe(*file);
  const std::scoped_lock lock(stripe.mutex);
  log_overwrite(descriptor, static_cast<std::uint64_t>(length), file->stx_size, stripe);
  return call();
}

ssize_t FaultyDisk::allocate(int descriptor, int mode, const SystemCall& call) {
  if (!find_data_file(descriptor)) {
    return call();
  }
  if (control_->fails_writes != 0) {
    return fail_with(EIO);
  }
  return is_full() && (mode & FALLOC_FL_PUNCH_HOLE) == 0 ? fail_with(ENOSPC) : call();
}

ssize_t FaultyDisk::sync(int descriptor, const SystemCall& call) {
  const auto file = find_data_file(descriptor);
  if (!file) {
    return call();
  }
  const std::uint64_t start_ns = get_time_ns();
  delay_operation();
  while (control_->stalls_syncs != 0) {
    std::this_thread::sleep_for(kControlPollInterval);
  }
  if (control_->fails_writes != 0) {
    return fail_with(EIO);
  }
  if (call() != 0) {
    return -1;
  }
  Stripe& stripe = get_stripe(*file);
  const std::scoped_lock lock(stripe.mutex);
  const UndoLog log(log_directory_, *file);
  if (stripe.last_write_ns < start_ns) {
    log.clear();
  } else {
    log.record_sync(start_ns);
  }
  return 0;
}

std::optional<struct statx> FaultyDisk::find_data_file(int descriptor) const {
  const struct statx file = get_file_status(descriptor);
  std::error_code error;
  if (S_ISREG(file.stx_mode) &&
      std::filesystem::read_symlink(get_descriptor_path(descriptor), error)
          .native()
          .starts_with(data_prefix_)) {
    return file;
  }
  return std::nullopt;
}

FaultyDisk::Stripe& FaultyDisk::get_stripe(const struct statx& file) {
  return stripes_.at(file.stx_ino % stripes_.size());
}

void FaultyDisk::log_overwrite(int descriptor, std::uint64_t offset, std::uint64_t length,
                               Stripe& stripe) {
  // The size is read again, now that the stripe is locked against other writers.
  const struct statx file = get_file_status(descriptor);
  const std::uint64_t size = file.stx_size;
  stripe.last_write_ns = get_time_ns();
  UndoLog(log_directory_, file)
      .record_write(stripe.last_write_ns, size, offset,
                    offset < size ? read_bytes(descriptor, offset, std::min(length, size - offset))
                                  : std::string());
}

void FaultyDisk::delay_operation() const {
  // Polling ends a long stall as soon as the fault is lifted.
  const auto start = std::chrono::steady_clock::now();
  while (std::chrono::steady_clock::now() - start <
         std::chrono::milliseconds(control_->delay_ms.load())) {
    std::this_thread::sleep_for(kControlPollInterval);
  }
}

}  // namespace testbed
