#include "common/platform/process.hpp"

#include <fcntl.h>
#include <io.h>
#include <winsock2.h>

#include <bit>
#include <cstdlib>
#include <mutex>

#include "system_call.hpp"

namespace larkspur::platform {
namespace {

constexpr size_t kMaxHandleCount = size_t{1} << 24;
// What a shell reports for SIGPIPE.
constexpr int kBrokenPipeExitStatus = 141;

HANDLE get_stream_handle(StandardStream stream) {
  return reinterpret_cast<HANDLE>(_get_osfhandle(std::to_underlying(stream)));
}

}  // namespace

void prepare_process() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    using enum StandardStream;
    for (const auto stream : {kInput, kOutput, kError})
      _setmode(std::to_underlying(stream), _O_BINARY);
    SetConsoleOutputCP(CP_UTF8);
    if (DWORD mode = 0; GetConsoleMode(get_stream_handle(kError), &mode)) {
      SetConsoleMode(get_stream_handle(kError), mode | ENABLE_VIRTUAL_TERMINAL_PROCESSING);
    }
    // A card that is pulled must fail the read instead of opening a dialog.
    SetErrorMode(SEM_FAILCRITICALERRORS);
    WSADATA data;
    WSAStartup(MAKEWORD(2, 2), &data);
  });
}

uint64_t get_physical_memory_bytes() {
  MEMORYSTATUSEX status{};
  status.dwLength = sizeof(status);
  GlobalMemoryStatusEx(&status);
  return status.ullTotalPhys;
}

size_t get_descriptor_limit() { return kMaxHandleCount; }

size_t count_usable_cores() {
  DWORD_PTR process_mask = 0;
  DWORD_PTR system_mask = 0;
  GetProcessAffinityMask(GetCurrentProcess(), &process_mask, &system_mask);
  // The mask is empty if the process spans several processor groups.
  return process_mask == 0 ? GetActiveProcessorCount(ALL_PROCESSOR_GROUPS)
                           : std::popcount(process_mask);
}

// Unlike APPDATA, this is not copied to a server at each logout.
std::filesystem::path get_user_data_directory() {
  const wchar_t* directory = _wgetenv(L"LOCALAPPDATA");
  return directory == nullptr ? L"" : directory;
}

std::string get_system_id() {
  std::string name(MAX_COMPUTERNAME_LENGTH + 1, '\0');
  DWORD size = name.size();
  GetComputerNameA(name.data(), &size);
  return name;
}

bool is_world_readable(const std::filesystem::path& /*path*/) { return false; }

bool is_owned_by_user(const std::filesystem::path& /*path*/) { return true; }

// The state belongs to the calling thread, which is the main one.
std::shared_ptr<void> prevent_idle_sleep() {
  SetThreadExecutionState(ES_CONTINUOUS | ES_SYSTEM_REQUIRED);
  return {nullptr, [](void*) { SetThreadExecutionState(ES_CONTINUOUS); }};
}

bool is_regular_file(const FileHandle& stream) {
  return GetFileType(get_handle(stream)) == FILE_TYPE_DISK;
}

bool is_terminal(StandardStream stream) {
  DWORD mode = 0;
  return GetConsoleMode(get_stream_handle(stream), &mode) != FALSE;
}

SystemResult<> write_standard_stream(StandardStream stream, std::string_view bytes) {
  for (DWORD count = 0; !bytes.empty(); bytes.remove_prefix(count)) {
    if (!WriteFile(get_stream_handle(stream), bytes.data(), bytes.size(), &count, nullptr)) {
      return get_last_error();
    }
  }
  return {};
}

void emulate_default_stop_signals() {}

void exit_by_signal(int /*signal_number*/) { std::_Exit(static_cast<int>(STATUS_CONTROL_C_EXIT)); }

void exit_if_pipe_is_broken() {
  if (_doserrno == ERROR_NO_DATA || _doserrno == ERROR_BROKEN_PIPE)
    std::_Exit(kBrokenPipeExitStatus);
}

}  // namespace larkspur::platform
