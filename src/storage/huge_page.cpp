#include "storage/huge_page.hpp"

#include <sys/mman.h>

#include <memory>

#include "core/check.hpp"

namespace larkspur::storage {
namespace {

// Contains an aligned page wherever it starts. The rest is never touched, so it is not resident.
constexpr size_t kMappingSize = 2 * HugePage::kSize;

}  // namespace

HugePage::HugePage()
    : mapping_(
          mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  check_invariant(mapping_ != MAP_FAILED, "the kernel maps 4 MiB");
  madvise(get_span().data(), kSize, MADV_HUGEPAGE);
}

HugePage::~HugePage() { munmap(mapping_, kMappingSize); }

std::span<char, HugePage::kSize> HugePage::get_span() const {
  void* start = mapping_;
  size_t size = kMappingSize;
  return std::span<char, kSize>(static_cast<char*>(std::align(kSize, kSize, start, size)), kSize);
}

}  // namespace larkspur::storage
