#pragma once

#include "client/archive/reader.hpp"

namespace larkspur::s3 {

struct ListingRange {
  std::string prefix{};
  std::string delimiter{};
  std::string after_key{};
  size_t max_count = 1000;
};

struct ListingPage {
  struct Item {
    std::string key;
    std::optional<Entry> object;  // Absent for a common prefix.
  };

  std::vector<Item> items;
  bool is_truncated = false;
};

// Returns the keys in byte order. It seeks to the first one, so a page costs the same anywhere.
Task<Result<ListingPage>> list_objects(ArchiveReader& reader, Entry root, ListingRange range);

}  // namespace larkspur::s3
