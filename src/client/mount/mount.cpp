#include "client/mount/mount.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/signal_set.hpp>

#include "client/mount/file_system.hpp"
#include "common/core/async.hpp"
#include "common/core/scope_exit.hpp"
#include "common/platform/server_process.hpp"

namespace larkspur {
namespace {

using Session = std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)>;

Result<> prepare_mount_point(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directory(directory, error);
  if (std::filesystem::is_directory(directory, error) &&
      std::filesystem::is_empty(directory, error))
    return {};
  if (error == std::errc::not_connected) {
    return make_error(
        ErrorCode::kAlreadyExists,
        "'{0}' is still mounted by a process that was killed; run: fusermount3 -u '{0}'",
        directory.string());
  }
  return make_error(ErrorCode::kInvalidArgument, "cannot mount on '{}': {}", directory.string(),
                    error ? error.message() : "it is not an empty directory");
}

Session create_session(mount::FileSystem& file_system, const MountOptions& options) {
  std::string program = "larkspur";
  // The mount table is public, so it must not show the link.
  std::string flags = "-oro,nosuid,nodev,fsname=larkspur,subtype=larkspur";
  if (options.allows_other_users) flags += ",allow_other";
  std::array words = {program.data(), flags.data()};
  fuse_args arguments = FUSE_ARGS_INIT(words.size(), words.data());
  const ScopeExit free_arguments([&] { fuse_opt_free_args(&arguments); });
  const fuse_lowlevel_ops operations = mount::FileSystem::get_operations();
  return {fuse_session_new(&arguments, &operations, sizeof(operations), &file_system),
          fuse_session_destroy};
}

Task<Result<>> process_requests(AsioLoop& loop, fuse_session* session) {
  using Device = boost::asio::posix::stream_descriptor;
  Device device(loop.get_io_context(), fuse_session_fd(session));
  device.native_non_blocking(true);
  fuse_buf buffer{};
  const ScopeExit release([&] {
    device.release();
    std::free(buffer.mem);
  });
  // The handler of a wait outlives a cancelled Task.
  const auto is_readable = std::make_shared<Condition>(loop);
  while (fuse_session_exited(session) == 0) {
    const int size = fuse_session_receive_buf(session, &buffer);
    if (size > 0) {
      fuse_session_process_buf(session, &buffer);
      co_await sleep_for(loop, 0s);
    } else if (size == -EAGAIN || size == -EINTR) {
      device.async_wait(Device::wait_read,
                        [is_readable](const auto&) { is_readable->notify_all(); });
      co_await is_readable->wait();
    } else if (size < 0) {
      co_return make_system_error(-size, "cannot read /dev/fuse");
    }
  }
  co_return {};
}

Task<Result<>> wait_for_signal(EventLoop& loop, boost::asio::signal_set& signals) {
  const SharedResult<void> arrival(loop);
  signals.async_wait([arrival](const auto&, int) { arrival.set_result({}); });
  return arrival.wait_for_result();
}

}  // namespace

Task<Result<>> serve_mount(AsioLoop& loop, ArchiveReader& reader, Entry root,
                           MountOptions options) {
  CO_RETURN_IF_ERROR(prepare_mount_point(options.directory));
  const std::string directory = std::filesystem::weakly_canonical(options.directory);
  // Closing the terminal must unmount too, except under nohup.
  boost::asio::signal_set hangup(loop.get_io_context());
  if (!platform::is_signal_ignored(SIGHUP)) hangup.add(SIGHUP);
  mount::FileSystem file_system(reader, std::move(root), options.load_root);
  const Session session = create_session(file_system, options);
  if (!session || fuse_session_mount(session.get(), directory.c_str()) != 0) {
    co_return make_error(
        ErrorCode::kIoError,
        "cannot mount on '{}'; it needs the package fuse3, access to /dev/fuse and "
        "write access to the directory",
        directory);
  }
  const ScopeExit unmount([&] {
    file_system.cancel_requests();
    fuse_session_unmount(session.get());
  });
  spdlog::info("mounted on '{}' until Ctrl-C", directory);
  co_return co_await race(loop, process_requests(loop, session.get()),
                          wait_for_signal(loop, hangup));
}

}  // namespace larkspur
