// An accepted link survives a round trip, and its path has only single names.

#include "client/archive/link.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {

std::vector<std::string> generate_seeds() {
  const std::string link = Link{{.offset = 5, .length = 100}}.to_text();
  return {Link{{.mirror = ChunkReference{.variant = 1}}}.to_text(), link, link + "/A001/./clip.mov",
          "\xEF\xBB\xBF " + link + "\r\n"};
}

bool run_input(std::string_view input) {
  const Result<LinkPath> parsed = LinkPath::from_text(input);
  if (!parsed) return false;
  check_invariant(Link::from_text(parsed->link.to_text()) == parsed->link,
                  "a link survives a round trip");
  for (const std::string& name : split_path(parsed->path)) {
    check_invariant(!name.empty() && !name.contains('/'), "a path component is one name");
  }
  return true;
}

}  // namespace larkspur::fuzz
