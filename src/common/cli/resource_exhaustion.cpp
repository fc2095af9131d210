#include "common/cli/resource_exhaustion.hpp"

#include <openssl/crypto.h>

#include <boost/system/system_error.hpp>
#include <cstdlib>
#include <exception>
#include <mutex>
#include <new>
#include <system_error>

#include "common/cli/command_output.hpp"
#include "common/platform/process.hpp"

namespace larkspur {
namespace {

// Formatted in advance, because the handlers cannot allocate.
std::string stdout_text;
std::string stderr_text;
std::terminate_handler default_terminate_handler = nullptr;

[[noreturn]] void print_error_and_exit() {
  // Never unlocked, so that only one of several failing threads prints.
  static std::mutex mutex;
  mutex.lock();
  std::ignore = platform::write_standard_stream(platform::StandardStream::kOutput, stdout_text);
  std::ignore = platform::write_standard_stream(platform::StandardStream::kError, stderr_text);
  std::_Exit(get_exit_status(ErrorCode::kResourceExhausted));
}

// OpenSSL reports a failed allocation as the failure of an operation that cannot fail otherwise.
void* reallocate_or_exit(void* memory, size_t size, const char* /*file*/, int /*line*/) {
  void* result = std::realloc(memory, size);
  if (result == nullptr && size > 0) print_error_and_exit();
  return result;
}

void* allocate_or_exit(size_t size, const char* file, int line) {
  return reallocate_or_exit(nullptr, size, file, line);
}

void free_memory(void* memory, const char* /*file*/, int /*line*/) { std::free(memory); }

// With the first, std::thread reports a limit on threads, or no memory for a stack.
bool is_exhaustion(std::error_code error) {
  return error == std::errc::resource_unavailable_try_again ||
         error == std::errc::not_enough_memory || error == std::errc::too_many_files_open ||
         error == std::errc::too_many_files_open_in_system;
}

void handle_terminate() {
  try {
    if (const auto exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::system_error& error) {
    if (is_exhaustion(error.code())) print_error_and_exit();
  } catch (const boost::system::system_error& error) {
    if (is_exhaustion(error.code())) print_error_and_exit();
  } catch (const std::bad_alloc&) {
    // Asio throws it without the new-handler.
    print_error_and_exit();
  } catch (...) {
    default_terminate_handler();
  }
  default_terminate_handler();
}

}  // namespace

void exit_on_resource_exhaustion(bool is_json) {
  const Error error{
      ErrorCode::kResourceExhausted,
      "the system refuses more memory, threads or open files; check the free memory and the "
      "limits that `ulimit -v -d -u -n` prints"};
  stdout_text = is_json ? format_json({{"error", format_error(error)}}) + "\n" : "";
  stderr_text = format_error_line(error) + "\n";
  std::set_new_handler(print_error_and_exit);
  CRYPTO_set_mem_functions(allocate_or_exit, reallocate_or_exit, free_memory);
  if (default_terminate_handler == nullptr) {
    default_terminate_handler = std::set_terminate(handle_terminate);
  }
}

}  // namespace larkspur
