#include "client/app/cached_reader.hpp"

#include "client/cache/home_records.hpp"

namespace larkspur::client_app {
namespace {

// A longer wait for the cache's drive would cost more than most reads gain.
constexpr Duration kOpenTimeout = 3s;

Result<std::shared_ptr<cache::DiskCache>> find_cache(const std::filesystem::path& home_path) {
  ASSIGN_OR_RETURN(const Home home, Home::locate(home_path));
  const cache::CacheSettings settings = cache::HomeRecords(home.get_directory()).read_settings({});
  if (settings.capacity_bytes == 0 || is_absent(settings.directory))
    return make_error(ErrorCode::kNotFound, "the home has no cache");
  return std::make_shared<cache::DiskCache>(settings);
}

}  // namespace

Task<> CachedReader::open_cache(const CommandContext& context) {
  EventLoop& loop = context.job.get_loop();
  const auto disk = co_await run_with_timeout(
      loop, kOpenTimeout,
      run_offloaded(loop, WorkKind::kBlockingIo,
                    std::bind_front(find_cache, context.options.account.home)));
  if (disk) source_.add_read_only_disk(*disk);
}

}  // namespace larkspur::client_app
