#pragma once

#include <string>
#include <string_view>

// The one writer of stderr, for logs and progress. A thread of its own does the writing, so a
// terminal that Ctrl-S has stopped, or a pipe that nobody reads, stops no work. Thread-safe.
namespace larkspur {

// Erases the last line of a terminal.
inline constexpr std::string_view kClearLine = "\r\x1b[K";

// Never blocks. Once 1 MiB is waiting, drops `text`; a later line gives the number of such losses.
void write_standard_error(std::string_view text);
// Returns whether a write has been waiting for a second, so that periodic reports would pile up.
bool is_standard_error_blocked();

enum class FlushWait {
  kUnlessBlocked,  // Ends once is_standard_error_blocked.
  kUnbounded,
};

// Waits until all text is written.
void flush_standard_error(FlushWait wait = FlushWait::kUnlessBlocked);

// Makes write_standard_error the destination of the default logger.
void configure_logging(const std::string& level);

}  // namespace larkspur
