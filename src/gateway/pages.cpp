#include "gateway/pages.hpp"

#include "core/units.hpp"
#include "core/utf8.hpp"
#include "gateway/media_type.hpp"
#include "http/syntax.hpp"

namespace larkspur::gateway {
namespace {

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; --page: #f6f5fa; --card: #fff; --text: #1e1b2e; --dim: #6b6783;
  --line: #e6e3f0; --accent: #5b3fd4; --tint: #efebff; }
@media (prefers-color-scheme: dark) { :root { --page: #14121d; --card: #1d1a2a; --text: #eceaf6;
  --dim: #9c98b4; --line: #2e2a42; --accent: #ab98ff; --tint: #2a2447; } }
* { box-sizing: border-box; }
body { margin: 0 auto; max-width: 62rem; padding: 2rem 1.25rem; background: var(--page);
  color: var(--text); font: 15px/1.5 system-ui, sans-serif; }
header { color: var(--accent); font-size: .8rem; font-weight: 700; letter-spacing: .14em; }
h1 { margin: .4rem 0 0; font-size: 1.6rem; overflow-wrap: anywhere; }
h1 span, p { color: var(--dim); font-weight: 400; }
p { margin: .3rem 0 1.4rem; overflow-wrap: anywhere; }
a { color: var(--accent); text-decoration: none; }
a:hover { text-decoration: underline; }
table { width: 100%; border: 1px solid var(--line); border-radius: 10px; border-spacing: 0;
  background: var(--card); overflow: hidden; }
th, td { padding: .55rem 1rem; color: var(--dim); text-align: left; white-space: nowrap; }
th { font-size: .78rem; font-weight: 600; }
td { border-top: 1px solid var(--line); font-variant-numeric: tabular-nums; }
tbody tr:hover { background: var(--tint); }
.name { width: 100%; white-space: pre-wrap; overflow-wrap: anywhere; }
.size { text-align: right; }
.directory a { font-weight: 600; }
.kind { padding: .15rem .5rem; border-radius: 1rem; background: var(--tint); font-size: .75rem; }
footer { margin-top: 1rem; color: var(--dim); font-size: .8rem; }
form { display: flex; gap: .6rem; }
input, button { padding: .6rem 1rem; border: 1px solid var(--line); border-radius: 8px; font: inherit; }
input { flex: 1; min-width: 0; }
button { background: var(--accent); color: var(--card); cursor: pointer; }
@media (max-width: 40rem) { .optional { display: none; } }
)";

std::string render_name(std::string_view name) { return http::escape_html(escape_text(name)); }

std::string render_page_start(std::string_view title) {
  return fmt::format(R"(<!doctype html><html lang="en"><meta charset="utf-8">)"
                     R"(<meta name="viewport" content="width=device-width, initial-scale=1">)"
                     "<title>{} - Larkspur</title><style>{}</style><header>LARKSPUR</header>\n",
                     render_name(title), kStyle);
}

std::string_view get_kind(const Metadata& metadata) {
  if (metadata.type == EntryType::kDirectory) return "directory";
  if (metadata.type == EntryType::kSymbolicLink) return "symlink";
  const std::string_view type = get_media_type(metadata.name);
  return type.starts_with("application/") ? "file" : type.substr(0, type.find('/'));
}

}  // namespace

std::string render_home_page() {
  return render_page_start("Gateway") +
         "<h1>Open a link</h1><p>Browse, play or download footage straight from the network.</p>"
         R"(<form action="/"><input name="link" aria-label="Link" placeholder="lark2..." )"
         R"(autocomplete="off" required autofocus><button>Open</button></form>)";
}

std::string render_error_page(const std::string& title, const std::string& message) {
  return render_page_start(title) +
         fmt::format("<h1>{}</h1><p>{}</p>\n", render_name(title), render_name(message));
}

std::string render_listing_start(const std::vector<std::string>& path, const Entry& directory) {
  std::string heading = render_name(path.back());
  std::string parent_reference;
  for (size_t index = path.size() - 1; index-- > 0;) {
    parent_reference += "../";
    heading = fmt::format(R"(<a href="{}">{}</a> <span>/</span> {})", parent_reference,
                          render_name(path[index]), heading);
  }
  const Totals totals = directory.get_totals();
  return render_page_start(path.back()) +
         fmt::format(R"(<h1>{}</h1><p>{} {}, {}</p><table><thead><tr><th>Name)"
                     R"(<th class="optional">Type<th class="size">Size)"
                     R"(<th class="optional">Modified<tbody>)"
                     "\n",
                     heading, totals.entry_count, totals.entry_count == 1 ? "entry" : "entries",
                     format_size(totals.size));
}

std::string render_listing_row(const Entry& entry) {
  const Metadata& metadata = entry.metadata;
  const bool is_link = metadata.type == EntryType::kSymbolicLink;
  const std::string_view suffix = metadata.type == EntryType::kDirectory ? "/" : "";
  const std::string name =
      is_link ? render_name(metadata.name) + " &rarr; " + render_name(metadata.link_target)
              : fmt::format(R"(<a href="{}{}">{}{}</a>)", http::encode_percent(metadata.name),
                            suffix, render_name(metadata.name), suffix);
  const auto& time = metadata.modification_time;
  return fmt::format(R"(<tr class="{0}"><td class="name">{1}<td class="optional">)"
                     R"(<span class="kind">{0}</span><td class="size">{2}<td class="optional">{3})"
                     "</tr>\n",
                     get_kind(metadata), name, is_link ? "" : format_size(entry.get_totals().size),
                     time ? format_local_time(time->seconds) : "");
}

std::string render_listing_end() {
  return "</table><footer>Every byte is checked against the link before it is sent. Anyone who "
         "has the link in this page's address can read all that it holds.</footer>\n";
}

}  // namespace larkspur::gateway
