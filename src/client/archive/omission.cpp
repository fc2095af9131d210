#include "client/archive/omission.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "common/core/units.hpp"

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

void append_number(std::string& bytes, uint64_t number) {
  std::array<uint8_t, 10> buffer{};
  bytes.append(buffer.data(), google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(
                                  number, buffer.data()));
}

void append_text(std::string& bytes, std::string_view text) {
  append_number(bytes, text.size());
  bytes.append(text);
}

uint64_t take_number(std::string_view& bytes) {
  google::protobuf::io::CodedInputStream stream(
      reinterpret_cast<const uint8_t*>(bytes.data()),
      static_cast<int>(std::min<size_t>(bytes.size(), 10)));
  uint64_t number = 0;
  stream.ReadVarint64(&number);
  bytes.remove_prefix(stream.CurrentPosition());
  return number;
}

std::string_view take_text(std::string_view& bytes) {
  const uint64_t size = take_number(bytes);
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

size_t count_equal_characters(const auto& left, const auto& right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

}  // namespace

void OmissionList::push_back(const Omission& omission) {
  const size_t prefix_size = count_equal_characters(omission.path, last_path_);
  const std::string_view rest = std::string_view(omission.path).substr(prefix_size);
  const size_t suffix_size = count_equal_characters(
      rest | std::views::reverse,
      std::string_view(last_path_).substr(prefix_size) | std::views::reverse);
  append_number(bytes_, prefix_size);
  append_number(bytes_, last_path_.size() - prefix_size - suffix_size);
  append_text(bytes_, rest.substr(0, rest.size() - suffix_size));
  append_number(bytes_,
                2 * std::to_underlying(omission.reason) + (omission.is_lower_bound ? 1 : 0));
  append_text(bytes_, omission.link_target);
  append_number(bytes_, omission.file_count);
  append_number(bytes_, omission.size);
  last_path_ = omission.path;
  ++count_;
}

OmissionList::Iterator& OmissionList::Iterator::operator++() {
  has_ended_ = rest_.empty();
  if (has_ended_) return *this;
  const uint64_t prefix_size = take_number(rest_);
  const uint64_t replaced_size = take_number(rest_);
  omission_.path.replace(prefix_size, replaced_size, take_text(rest_));
  const uint64_t flags = take_number(rest_);
  omission_.reason = static_cast<OmissionReason>(flags / 2);
  omission_.is_lower_bound = flags % 2 == 1;
  omission_.link_target = take_text(rest_);
  omission_.file_count = take_number(rest_);
  omission_.size = take_number(rest_);
  return *this;
}

std::vector<Omission> OmissionList::select_largest(size_t count) const {
  std::vector<Omission> largest(std::min(count, count_));
  std::ranges::partial_sort_copy(*this, largest, [](const Omission& left, const Omission& right) {
    return std::tie(right.size, left.path) < std::tie(left.size, right.path);
  });
  return largest;
}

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

std::string describe_omissions(const OmissionList& omissions) {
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
