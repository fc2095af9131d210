#include "common/platform/memory.hpp"

#include <windows.h>

#include "common/platform/process.hpp"

namespace larkspur::platform {

std::span<char> reserve_address_space(size_t size) {
  void* start = VirtualAlloc(nullptr, size, MEM_RESERVE, PAGE_NOACCESS);
  return {static_cast<char*>(start), start == nullptr ? 0 : size};
}

void free_address_space(std::span<char> reservation) {
  VirtualFree(reservation.data(), 0, MEM_RELEASE);
}

bool commit_pages(std::span<char> pages) {
  return VirtualAlloc(pages.data(), pages.size(), MEM_COMMIT, PAGE_READWRITE) != nullptr;
}

void discard_pages(std::span<char> pages) {
  VirtualAlloc(pages.data(), pages.size(), MEM_RESET, PAGE_READWRITE);
}

uint64_t get_usable_memory_bytes() { return get_physical_memory_bytes(); }

}  // namespace larkspur::platform
