#include "client/verify/secret_search.hpp"

#include "common/core/async.hpp"

namespace larkspur {
namespace {

// A kit has its key in the first lines, and then the other keys and the network file.
constexpr uint64_t kMaxKitSize = 64 * kKiB;
constexpr size_t kSearchedSize = 4 * kKiB;
constexpr size_t kBatchSize = 256;

// The upload reports a file that cannot be read.
Result<> search_files(const std::vector<std::string>& paths, const Secret& secret) {
  std::string buffer(kSearchedSize, '\0');
  for (const std::string& path : paths) {
    const Result<File> file = File::open(path, FileAccess::kReadRegular);
    const std::string_view text(buffer.data(), file ? file->read_at(0, buffer).value_or(0) : 0);
    if (!text.contains(kRecoveryKeyPrefix)) continue;
    if (const auto found = Secret::from_text(text); !found || found->key != secret.key) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' has the recovery key of this account, which a link would disclose; "
                      "move it to a drive that you keep, or --exclude it",
                      path);
  }
  return {};
}

}  // namespace

Task<Result<>> check_no_recovery_kit(EventLoop& loop, const SourceSnapshot& source, Secret secret) {
  std::vector<std::string> paths;
  for (SourceWalker walker(loop, source);;) {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await walker.read_next());
    if (entry && entry->size > kRecoveryKeyPrefix.size() && entry->size <= kMaxKitSize)
      paths.push_back(entry->path);
    if (entry && paths.size() < kBatchSize) continue;
    CO_RETURN_IF_ERROR(
        co_await run_offloaded(loop, WorkKind::kBlockingIo,
                               std::bind_front(search_files, std::exchange(paths, {}), secret)));
    if (!entry) co_return {};
  }
}

}  // namespace larkspur
