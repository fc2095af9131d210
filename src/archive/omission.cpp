#include "archive/omission.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "core/units.hpp"

namespace larkspur {
namespace {

std::string describe_reason(const Omission& omission) {
  switch (omission.reason) {
    case OmissionReason::kExcluded:
      return "is excluded";
    case OmissionReason::kSpecialFile:
      return "is a device, FIFO or socket";
    case OmissionReason::kSystemDirectory:
      return "belongs to the operating system, and this user cannot read it";
    case OmissionReason::kExternalLink:
      return fmt::format("is a symbolic link to '{}', which is outside the source",
                         omission.link_target);
    case OmissionReason::kEmptyMountPoint:
      return "is an empty directory where a drive is expected";
  }
  std::unreachable();
}

}  // namespace

std::string_view get_omission_name(OmissionReason reason) {
  constexpr std::array kNames = {"excluded", "special_file", "system_directory", "external_link",
                                 "empty_mount_point"};
  return kNames.at(std::to_underlying(reason));
}

std::string describe_omission(const Omission& omission) {
  std::string text = fmt::format("'{}' {}", omission.path, describe_reason(omission));
  if (omission.file_count == 0) return text;
  return fmt::format("{} ({}{} file{}, {})", text, omission.is_lower_bound ? "at least " : "",
                     omission.file_count, omission.file_count == 1 ? "" : "s",
                     format_size(omission.size));
}

bool is_system_name(std::string_view name) {
  constexpr std::array kNames = {
      "$RECYCLE.BIN",    "$Recycle.Bin",    ".DS_Store",  ".DocumentRevisions-V100",
      ".Spotlight-V100", ".TemporaryItems", ".fseventsd", "System Volume Information",
      "lost+found"};
  return name.starts_with(".Trash") || std::ranges::count(kNames, name) > 0;
}

}  // namespace larkspur
