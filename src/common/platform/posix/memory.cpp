#include "common/platform/memory.hpp"

#include "native_names.hpp"

namespace larkspur::platform {

// Succeeds only if the address space has room for twice `size`, so that the reservation never takes
// what RLIMIT_AS leaves to the rest of the process. Inaccessible pages count neither toward
// RLIMIT_DATA nor toward the commit limit of strict overcommit.
std::span<char> reserve_address_space(size_t size) {
  void* start =
      mmap(nullptr, 2 * size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) return {};
  const std::span reservation(static_cast<char*>(start), size);
  munmap(reservation.data() + size, size);
  madvise(start, size, kReservationAdvice);
  return reservation;
}

void free_address_space(std::span<char> reservation) {
  munmap(reservation.data(), reservation.size());
}

bool commit_pages(std::span<char> pages) {
  return mprotect(pages.data(), pages.size(), PROT_READ | PROT_WRITE) == 0;
}

void discard_pages(std::span<char> pages) { madvise(pages.data(), pages.size(), kDiscardAdvice); }

}  // namespace larkspur::platform
