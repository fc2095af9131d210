#include "archive/omission.hpp"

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
      return "is a directory where a drive is expected, but none is mounted";
    case OmissionReason::kRepeatedName:
      return "is listed more than once by its directory, and only one of the entries can be read";
    case OmissionReason::kReparsePoint:
      return fmt::format("is an NTFS reparse point that the driver shows only as a link to '{}'",
                         omission.link_target);
    case OmissionReason::kHome:
      return "is the home of this command, with its secret";
    case OmissionReason::kSystemMetadata:
      return "is metadata of an operating system";
  }
  std::unreachable();
}

}  // namespace

std::string_view get_omission_name(OmissionReason reason) {
  constexpr std::array kNames = {
      "excluded",          "special_file",  "system_directory", "external_link",
      "empty_mount_point", "repeated_name", "reparse_point",    "home",
      "system_metadata"};
  return kNames.at(std::to_underlying(reason));
}

std::string describe_omission(const Omission& omission) {
  std::string text = fmt::format("'{}' {}", omission.path, describe_reason(omission));
  if (omission.file_count == 0) return text;
  return fmt::format("{} ({}{} file{}, {})", text, omission.is_lower_bound ? "at least " : "",
                     omission.file_count, omission.file_count == 1 ? "" : "s",
                     format_size(omission.size));
}

std::string describe_omissions(std::span<const Omission> omissions) {
  Omission total;
  for (const Omission& omission : omissions) {
    total.file_count += omission.file_count;
    total.size += omission.size;
    total.is_lower_bound |= omission.is_lower_bound;
  }
  std::string text = format_count(omissions.size(), "skipped path");
  if (total.file_count == 0) return text;
  return fmt::format("{} with {}{}, {}", text, total.is_lower_bound ? "at least " : "",
                     format_count(total.file_count, "file"), format_size(total.size));
}

}  // namespace larkspur
