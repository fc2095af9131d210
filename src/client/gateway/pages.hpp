#pragma once

#include <string>
#include <vector>

#include "client/gateway/listing.hpp"

// The gateway's HTML. Each `path` has the names from the link's root to the entry of the page.
namespace larkspur::gateway {

std::string render_home_page();
std::string render_waiting_page();
// `code` selects the advice. An empty URL gets no link.
std::string render_error_page(unsigned status, const std::string& message,
                              std::string_view root_url, std::optional<ErrorCode> code = {},
                              std::string_view parent_url = "");

std::string render_player_page(const std::vector<std::string>& path, const Entry& file,
                               std::string_view root_url);

class DirectoryPageRenderer final : public ListingRenderer {
 public:
  DirectoryPageRenderer(std::vector<std::string> path, const Entry& directory)
      : path_(std::move(path)), total_size_(directory.get_totals().size) {}

  std::string render_start() override;
  std::string render_item(const Entry& entry) override;
  std::string render_end() override;
  std::string render_failure(const Error& error) override;

 private:
  std::vector<std::string> path_;
  uint64_t total_size_;
  uint64_t row_count_ = 0;
};

}  // namespace larkspur::gateway
