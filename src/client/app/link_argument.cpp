#include "client/app/link_argument.hpp"

#include "common/core/bytes.hpp"
#include "common/core/file.hpp"
#include "common/platform/process.hpp"

namespace larkspur::client_app {
namespace {

constexpr size_t kMaxInputSize = size_t{16} * 1024;

// A terminal returns one line for each read.
Result<std::string> read_typed_line(const File& input) {
  std::ignore = platform::write_standard_stream(platform::StandardStream::kError, "Link: ");
  std::string line(kMaxInputSize, '\0');
  ASSIGN_OR_RETURN(
      const size_t size,
      describe_failure(platform::read_some(input.get_handle(), line), "read", input.get_path()));
  line.resize(size);
  return line;
}

}  // namespace

Result<std::string> read_link_argument(std::string_view argument) {
  if (argument != "-") return std::string(argument);
  const File input = File::open_standard_input();
  ASSIGN_OR_RETURN(std::string text, platform::is_terminal(platform::StandardStream::kInput)
                                         ? read_typed_line(input)
                                         : input.read_to_end(kMaxInputSize));
  if (trim_text(text).empty())
    return make_error(ErrorCode::kInvalidArgument, "standard input has no link");
  // A space at the end may be part of the path.
  text.erase(text.find_last_not_of("\r\n") + 1);
  return text;
}

}  // namespace larkspur::client_app
