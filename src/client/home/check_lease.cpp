#include "client/home/check_lease.hpp"

#include "common/core/file.hpp"
#include "common/core/random.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// It only bounds the number of files, and exceeds the duration of any check.
constexpr auto kMaxLeaseAge = std::chrono::days(7);
constexpr size_t kMaxSourceSize = 64 * kKiB;

fs::path get_lease_directory(const Home& home) { return home.get_directory() / "check-leases"; }

Result<> remove_leases(const Home& home, const std::function<bool(const fs::path&)>& is_selected) {
  const fs::path path = get_lease_directory(home);
  if (is_absent(path)) return {};
  ASSIGN_OR_RETURN(const File directory, File::open(path, FileAccess::kDirectory));
  ASSIGN_OR_RETURN(const auto names,
                   describe_failure(platform::list_names(directory.get_handle()), "list", path));
  bool has_removed = false;
  for (const std::string& name : names) {
    if (!is_selected(path / name)) continue;
    RETURN_IF_ERROR(describe_failure(platform::remove_tree(path / name), "remove", path / name));
    has_removed = true;
  }
  return has_removed ? sync_directory(path) : Result<>();
}

bool is_old_lease(const fs::path& path) {
  std::error_code error;
  const auto time = fs::last_write_time(path, error);
  return !error && fs::file_time_type::clock::now() - time > kMaxLeaseAge;
}

bool is_bound_near(const fs::path& root, const fs::path& lease_path) {
  const Result<std::string> text = read_file(lease_path, kMaxSourceSize);
  if (!text || text->empty()) return !text;
  const fs::path source = *text;
  const auto [root_rest, source_rest] = std::ranges::mismatch(root, source);
  return root_rest == root.end() || source_rest == source.end();
}

}  // namespace

Task<Result<std::string>> acquire_check_lease(EventLoop& loop, Home home) {
  return run_offloaded(
      loop, WorkKind::kBlockingIo, [home = std::move(home)]() -> Result<std::string> {
        RETURN_IF_ERROR(ensure_directory(get_lease_directory(home)));
        RETURN_IF_ERROR(remove_leases(home, is_old_lease));
        std::string id = encode_hex(SystemRandom().generate_bytes(16));
        RETURN_IF_ERROR(File::open(get_lease_directory(home) / id, FileAccess::kCreateNew));
        return id;
      });
}

Task<Result<>> bind_check_lease(EventLoop& loop, Home home, std::string id, fs::path source) {
  auto bind = [path = get_lease_directory(home) / id, source = std::move(source)]() -> Result<> {
    ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kUpdate));
    RETURN_IF_ERROR(file.write_at(0, source.string()));
    return file.sync();
  };
  return run_offloaded(loop, WorkKind::kBlockingIo, std::move(bind));
}

bool has_check_lease(const Home& home, const std::string& id) {
  std::error_code error;
  return !id.empty() && fs::is_regular_file(get_lease_directory(home) / id, error);
}

Task<Result<>> revoke_check_leases(EventLoop& loop, Home home) {
  return run_offloaded(loop, WorkKind::kBlockingIo, [home = std::move(home)] {
    return remove_leases(home, [](const fs::path&) { return true; });
  });
}

Task<Result<>> revoke_check_leases(EventLoop& loop, Home home, fs::path root) {
  return run_offloaded(loop, WorkKind::kBlockingIo,
                       [home = std::move(home), root = std::move(root)] {
                         return remove_leases(home, std::bind_front(is_bound_near, root));
                       });
}

}  // namespace larkspur
