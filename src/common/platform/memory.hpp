#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// Virtual memory. Every range is a whole number of pages.
namespace larkspur::platform {

// Returns inaccessible pages that count toward no memory limit, or an empty span if the address
// space cannot spare them.
std::span<char> reserve_address_space(size_t size);
void free_address_space(std::span<char> reservation);
// Makes reserved pages readable and writable. Returns false if the system refuses the memory.
bool commit_pages(std::span<char> pages);
// Returns the physical memory of committed pages, which stay accessible with undefined content.
void discard_pages(std::span<char> pages);

// Returns the physical memory, or on Linux the limit of this process's container or of its address
// space if that is lower.
uint64_t get_usable_memory_bytes();

}  // namespace larkspur::platform
