#include "client/archive/omission.hpp"

#include <gmock/gmock.h>

namespace larkspur {
namespace {

auto list_fields(const Omission& item) {
  return std::tuple(item.path, item.reason, item.link_target, item.file_count, item.size,
                    item.is_lower_bound);
}

TEST(OmissionListTest, ReturnsEachOmissionAsItWasAdded) {
  const std::vector<Omission> omissions = {
      {"a/001.xmp", OmissionReason::kExcluded, "", 1, 300},
      {"a/002.xmp", OmissionReason::kSystemMetadata, "", 1, UINT64_MAX, true},
      {"a/002.xmp", OmissionReason::kRepeatedName, ""},
      {"", OmissionReason::kSpecialFile, ""},
      {"aa", OmissionReason::kExternalLink, std::string(200, '/'), 128, 300},
      {"aaa", OmissionReason::kHome, ""},
      {"a", OmissionReason::kHome, ""}};
  OmissionList list;
  for (const Omission& omission : omissions) list.push_back(omission);
  EXPECT_EQ(list.size(), omissions.size());
  EXPECT_TRUE(std::ranges::equal(list, omissions, {}, list_fields, list_fields));
  EXPECT_TRUE(std::ranges::equal(list.select_largest(3),
                                 std::array{omissions[1], omissions[0], omissions[4]}, {},
                                 list_fields, list_fields));
}

}  // namespace
}  // namespace larkspur
