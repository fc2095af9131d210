#include "client/gateway/media_type.hpp"

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>

namespace larkspur::gateway {

std::string_view get_media_type(std::string_view file_name) {
  using Rule = std::pair<std::string_view, std::string_view>;
  constexpr std::array kRules = {Rule{"video/mp4", ".mp4 .m4v"},
                                 Rule{"video/quicktime", ".mov"},
                                 Rule{"video/webm", ".webm"},
                                 Rule{"video/x-matroska", ".mkv"},
                                 Rule{"video/mp2t", ".mts .m2ts"},
                                 Rule{"application/mxf", ".mxf"},
                                 Rule{"audio/wav", ".wav"},
                                 Rule{"audio/mpeg", ".mp3"},
                                 Rule{"audio/flac", ".flac"},
                                 Rule{"audio/mp4", ".m4a"},
                                 Rule{"image/jpeg", ".jpg .jpeg .thm"},
                                 Rule{"image/png", ".png"},
                                 Rule{"image/webp", ".webp"},
                                 Rule{"text/plain; charset=utf-8",
                                      ".txt .xml .xmp .json .csv .srt .edl .ale .mhl .html .svg"}};
  for (const auto& [type, extensions] : kRules) {
    for (const auto extension : std::views::split(extensions, ' ')) {
      if (boost::iends_with(file_name, std::string_view(extension.begin(), extension.end())))
        return type;
    }
  }
  return "application/octet-stream";
}

bool has_player(std::string_view file_name) {
  const std::string_view type = get_media_type(file_name);
  return type.starts_with("video/") || type.starts_with("audio/") || type == "application/mxf";
}

}  // namespace larkspur::gateway
