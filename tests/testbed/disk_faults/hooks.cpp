// The C library functions that the preloaded library replaces. CMakeLists.txt exports each
// hook_NAME as NAME, which avoids redefining the declarations in the C library's headers.

#include <dlfcn.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <span>

#include "faulty_disk.hpp"

namespace {

testbed::FaultyDisk& get_disk() { return testbed::FaultyDisk::get_instance(); }

std::size_t sum_lengths(const iovec* vectors, int count) {
  std::size_t length = 0;
  for (const iovec& vector : std::span(vectors, static_cast<std::size_t>(count))) {
    length += vector.iov_len;
  }
  return length;
}

template <typename Target>
int call_statvfs(const char* symbol, Target target, struct statvfs* status) {
  const int result =
      std::bit_cast<int (*)(Target, struct statvfs*)>(::dlsym(RTLD_NEXT, symbol))(target, status);
  if (result == 0 && get_disk().is_full()) {
    status->f_bfree = 0;
    status->f_bavail = 0;
  }
  return result;
}

}  // namespace

extern "C" {

ssize_t hook_read(int descriptor, void* buffer, std::size_t length) {
  return get_disk().read(descriptor, length,
                         [&] { return ::syscall(SYS_read, descriptor, buffer, length); });
}

ssize_t hook_pread(int descriptor, void* buffer, std::size_t length, off_t offset) {
  return get_disk().read(descriptor, length, [&] {
    return ::syscall(SYS_pread64, descriptor, buffer, length, offset);
  });
}

ssize_t hook_preadv(int descriptor, const iovec* vectors, int count, off_t offset) {
  return get_disk().read(descriptor, sum_lengths(vectors, count), [&] {
    return ::syscall(SYS_preadv, descriptor, vectors, count, offset, 0L);
  });
}

ssize_t hook_write(int descriptor, const void* buffer, std::size_t length) {
  return get_disk().write(descriptor, std::nullopt, length,
                          [&] { return ::syscall(SYS_write, descriptor, buffer, length); });
}

ssize_t hook_writev(int descriptor, const iovec* vectors, int count) {
  return get_disk().write(descriptor, std::nullopt, sum_lengths(vectors, count),
                          [&] { return ::syscall(SYS_writev, descriptor, vectors, count); });
}

ssize_t hook_pwrite(int descriptor, const void* buffer, std::size_t length, off_t offset) {
  return get_disk().write(descriptor, offset, length, [&] {
    return ::syscall(SYS_pwrite64, descriptor, buffer, length, offset);
  });
}

ssize_t hook_pwritev(int descriptor, const iovec* vectors, int count, off_t offset) {
  return get_disk().write(descriptor, offset, sum_lengths(vectors, count), [&] {
    return ::syscall(SYS_pwritev, descriptor, vectors, count, offset, 0L);
  });
}

int hook_ftruncate(int descriptor, off_t length) {
  return static_cast<int>(get_disk().truncate(
      descriptor, length, [&] { return ::syscall(SYS_ftruncate, descriptor, length); }));
}

int hook_fallocate(int descriptor, int mode, off_t offset, off_t length) {
  return static_cast<int>(get_disk().allocate(descriptor, mode, [&] {
    return ::syscall(SYS_fallocate, descriptor, mode, offset, length);
  }));
}

int hook_posix_fallocate(int descriptor, off_t offset, off_t length) {
  return hook_fallocate(descriptor, 0, offset, length) == 0 ? 0 : errno;
}

int hook_fsync(int descriptor) {
  return static_cast<int>(
      get_disk().sync(descriptor, [&] { return ::syscall(SYS_fsync, descriptor); }));
}

int hook_fdatasync(int descriptor) {
  return static_cast<int>(
      get_disk().sync(descriptor, [&] { return ::syscall(SYS_fdatasync, descriptor); }));
}

int hook_statvfs(const char* path, struct statvfs* status) {
  return call_statvfs("statvfs", path, status);
}

int hook_fstatvfs(int descriptor, struct statvfs* status) {
  return call_statvfs("fstatvfs", descriptor, status);
}

}  // extern "C"
