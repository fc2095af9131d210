#include "client/gateway/pages.hpp"

#include "client/gateway/assets.hpp"
#include "client/gateway/media_type.hpp"
#include "common/core/units.hpp"
#include "common/core/utf8.hpp"
#include "common/http/syntax.hpp"

namespace larkspur::gateway {
namespace {

constexpr std::string_view kPageEnd =
    "</main><footer>Every byte is checked against the link before it is sent. Anyone who has the "
    "link in this page's address can read all that it holds.</footer>\n";

constexpr std::string_view kWaitingTitle = "Waiting for the storage nodes";
constexpr std::string_view kWaitingText =
    "They have not supplied the footage yet. The gateway keeps trying, and continues by itself.";

std::string render_name(std::string_view name) { return http::escape_html(escape_text(name)); }

std::string render_page_start(std::string_view title) {
  return fmt::format(R"(<!doctype html><html lang="en"><meta charset="utf-8">)"
                     R"(<meta name="viewport" content="width=device-width, initial-scale=1">)"
                     R"(<link rel="icon" href="data:,">)"
                     "<title>{} - Larkspur</title><style>{}</style><header>LARKSPUR</header>\n",
                     render_name(title), kStyleSheet);
}

std::string_view get_kind(const Metadata& metadata) {
  if (metadata.type == EntryType::kDirectory) return "directory";
  if (metadata.type == EntryType::kSymbolicLink) return "symlink";
  const std::string_view type = get_media_type(metadata.name);
  return type.starts_with("application/") ? "file" : type.substr(0, type.find('/'));
}

// Returns the heading, with a link to each parent, and a download button.
std::string render_entry_start(const std::vector<std::string>& path, bool is_directory) {
  std::string heading = render_name(path.back());
  std::string parent_url = is_directory ? "../" : "./";
  for (size_t index = path.size() - 1; index-- > 0; parent_url += "../") {
    heading = fmt::format(R"(<a href="{}">{}</a> <span>/</span> {})", parent_url,
                          render_name(path[index]), heading);
  }
  return render_page_start(path.back()) +
         fmt::format(R"(<main><div class="title"><h1>{}</h1>)"
                     R"(<a class="button" href="?format={}">{}</a></div>)",
                     heading, is_directory ? "zip" : "download",
                     is_directory ? "Download as ZIP" : "Download");
}

// Returns a title and the remedy.
std::pair<std::string, std::string> explain_status(unsigned status, std::optional<ErrorCode> code) {
  if (code == ErrorCode::kUnsupportedVersion) {
    return {"This needs a newer version of Larkspur",
            "If the link was copied correctly, upgrade <code>larkspur</code> on the computer that "
            "runs the gateway."};
  }
  switch (status) {
    case 400:
      return {"This address cannot be opened",
              code == ErrorCode::kInvalidLink
                  ? "Copy the whole link again: mail programs often cut a long one."
                  : ""};
    case 404:
      return {"No such file",
              "The link is intact. Check the path after it, including its letter case."};
    case 502:
      return {"The footage cannot be read",
              "Ask its owner to run <code>larkspur verify</code> on the link."};
    case 503:
      return {"The footage is unavailable at the moment",
              "Reload this page in a minute. If that does not help, run <code>larkspur "
              "doctor</code> on "
              "the computer that runs the gateway. If that finds no fault, ask the link's owner "
              "whether "
              "it belongs to another network, and to run <code>larkspur verify</code> on it."};
    default:
      return {http::get_status_text(status), ""};
  }
}

}  // namespace

std::string render_home_page() {
  return render_page_start("Gateway") +
         "<h1>Open a link</h1><p>Browse, play or download footage straight from the network.</p>"
         R"(<form action="./"><input name="link" aria-label="Link" placeholder="lark2..." )"
         R"(autocomplete="off" required autofocus><button>Open</button></form>)";
}

std::string render_waiting_page() {
  return render_page_start(kWaitingTitle) +
         fmt::format("<h1>{}</h1><p>{}</p>", kWaitingTitle, kWaitingText);
}

std::string render_error_page(unsigned status, const std::string& message,
                              std::string_view root_url, std::optional<ErrorCode> code,
                              std::string_view parent_url) {
  const auto [title, remedy] = explain_status(status, code);
  const std::string parent_link =
      parent_url.empty()
          ? ""
          : fmt::format(R"(<a class="button" href="{}">Back to the link</a>)", parent_url);
  const std::string root_link =
      root_url.empty() ? "" : fmt::format(R"(<a href="{}">Open another link</a>)", root_url);
  return render_page_start(title) + fmt::format(R"(<h1>{}</h1><p class="message">{}.</p><p>{}</p>)"
                                                R"(<nav>{}{}</nav>)",
                                                title, render_name(message), remedy, parent_link,
                                                root_link);
}

std::string render_player_page(const std::vector<std::string>& path, const Entry& file,
                               std::string_view root_url) {
  const auto& time = file.metadata.modification_time;
  const auto [outage_title, outage_remedy] = explain_status(503, ErrorCode::kUnavailable);
  return render_entry_start(path, false) +
         fmt::format(
             R"(<p>{0}{1}</p><{2} id="player" src="?format=raw" preload="metadata" controls )"
             R"(data-size="{7}"></{2}>)"
             R"(<section id="waiting" role="status" hidden><h2>{8}</h2>{9}</section>)"
             R"(<section id="empty" hidden><h2>The clip is empty</h2>)"
             "It had 0 bytes when it was saved. Check the card or the copy that it came from."
             R"(</section><section id="truncated" hidden><h2>The clip is incomplete</h2>)"
             "It was saved without its end or its index, as after an interrupted recording or "
             "copy. The network has returned it unchanged. Check the card that it came from, or "
             "download it for the camera maker's recovery tool.</section>"
             R"(<section id="unplayable" hidden><h2>This browser cannot play the clip</h2>)"
             "<p>Most browsers cannot decode camera formats such as ProRes. Download the clip, "
             "or open this address as a network stream in VLC, mpv or ffplay:</p>"
             R"(<input id="address" aria-label="Address of the clip" readonly>)"
             "<p>If none of them plays it, it was damaged before it was saved.</p></section>"
             R"(<section id="disconnected" hidden><h2>The gateway does not answer</h2>)"
             "Check this computer's connection to it, and that <code>larkspur gateway</code> runs. "
             R"(Then <a href="">reload the page</a>.</section>)"
             R"(<section id="unavailable" hidden><h2>{4}</h2>{5}</section>)"
             R"(<p id="sound-only" hidden>The clip has no picture that this browser can show.</p>)"
             R"(<script type="module" src="{6}player.js"></script>{3})",
             format_size(file.get_totals().size),
             time ? ", " + format_local_time(time->seconds) : "",
             get_kind(file.metadata) == "audio" ? "audio" : "video", kPageEnd, outage_title,
             outage_remedy, root_url, file.get_totals().size, kWaitingTitle, kWaitingText);
}

std::string DirectoryPageRenderer::render_start() {
  return render_entry_start(path_, true) +
         R"(<table><thead><tr><th>Name<th class="optional">Type<th class="size">Size)"
         R"(<th class="optional">Modified<th><tbody>)";
}

std::string DirectoryPageRenderer::render_item(const Entry& entry) {
  ++row_count_;
  const Metadata& metadata = entry.metadata;
  const bool is_link = metadata.type == EntryType::kSymbolicLink;
  const bool is_directory = metadata.type == EntryType::kDirectory;
  const std::string url = http::encode_percent(metadata.name) + (is_directory ? "/" : "");
  std::string name = render_name(metadata.name);
  std::string download_link;
  if (is_link) {
    name += " &rarr; " + render_name(metadata.link_target);
  } else {
    name = fmt::format(R"(<a href="{}">{}{}</a>)", url, name, is_directory ? "/" : "");
    download_link =
        fmt::format(R"(<a href="{}?format={}">{}</a>)", url, is_directory ? "zip" : "download",
                    is_directory ? "ZIP" : "Download");
  }
  const auto& time = metadata.modification_time;
  return fmt::format(R"(<tr class="{0}"><td class="name">{1}<td class="optional">)"
                     R"(<span class="kind">{0}</span><td class="size">{2}<td class="optional">{3})"
                     "<td class=\"optional\">{4}</tr>\n",
                     get_kind(metadata), name, is_link ? "" : format_size(entry.get_totals().size),
                     time ? format_local_time(time->seconds) : "", download_link);
}

std::string DirectoryPageRenderer::render_end() {
  return fmt::format(R"(</table><p class="summary">{} {}, {} in all</p>{})", row_count_,
                     row_count_ == 1 ? "entry" : "entries", format_size(total_size_), kPageEnd);
}

std::string DirectoryPageRenderer::render_failure(const Error& error) {
  return fmt::format(R"(</table><h2>This list is incomplete</h2><p class="message">{}.</p>)"
                     R"(<a href="">Reload the page</a> to try again.{})",
                     render_name(error.message), kPageEnd);
}

}  // namespace larkspur::gateway
