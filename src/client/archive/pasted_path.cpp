#include "client/archive/pasted_path.hpp"

namespace larkspur {
namespace {

// Each byte costs a lookup.
constexpr size_t kMaxSuffixSize = 64;

}  // namespace

Task<Result<LinkPath>> trim_absent_path(ArchiveReader& reader, LinkPath location,
                                        size_t trimmed_size) {
  for (; location.path.size() > trimmed_size; location.path.pop_back()) {
    const Result<Entry> entry = co_await reader.open_entry(location);
    if (entry) break;
    if (entry.error().code != ErrorCode::kNotFound ||
        location.path.size() > trimmed_size + kMaxSuffixSize) {
      co_return std::unexpected(entry.error());
    }
  }
  co_return location;
}

}  // namespace larkspur
