#include "common/platform/child_process.hpp"

#include <array>

#include "common/platform/process_group.hpp"
#include "system_call.hpp"

namespace larkspur::platform {
namespace {

constexpr DWORD kPipeBufferSize = 1 << 20;

// The inverse of CommandLineToArgvW: backslashes are special only before a quotation mark.
std::string quote_argument(const std::string& argument) {
  if (!argument.empty() && argument.find_first_of(" \t\n\v\"") == std::string::npos)
    return argument;
  std::string text = "\"";
  size_t backslash_count = 0;
  for (const char character : argument) {
    if (character == '"') text.append(backslash_count + 1, '\\');
    backslash_count = character == '\\' ? backslash_count + 1 : 0;
    text += character;
  }
  return text.append(backslash_count, '\\') + '"';
}

bool is_batch_file(const std::string& program) {
  // Windows ignores the dots and spaces at the end of a name.
  const std::filesystem::path path = program.substr(0, program.find_last_not_of(". ") + 1);
  return _wcsicmp(path.extension().c_str(), L".bat") == 0 ||
         _wcsicmp(path.extension().c_str(), L".cmd") == 0;
}

// Returns the null device for a stream that this process lacks.
FileHandle duplicate_for_child(HANDLE handle) {
  HANDLE copy = nullptr;
  if (handle == INVALID_HANDLE_VALUE ||
      !DuplicateHandle(GetCurrentProcess(), handle, GetCurrentProcess(), &copy, 0, TRUE,
                       DUPLICATE_SAME_ACCESS)) {
    SECURITY_ATTRIBUTES security{sizeof(security), nullptr, TRUE};
    copy = CreateFileW(L"NUL", GENERIC_READ | GENERIC_WRITE, kShareAll, &security, OPEN_EXISTING, 0,
                       nullptr);
  }
  return FileHandle(reinterpret_cast<intptr_t>(copy));
}

struct ProcessOptions {
  DWORD flags = 0;
  std::filesystem::path working_directory{};
  HANDLE job = nullptr;  // The process joins it before its first instruction.
};

// The child inherits only `streams`. A socket or another child's pipe would stay open in it.
SystemResult<HANDLE> create_process(std::wstring command_text, std::array<HANDLE, 3> streams,
                                    const ProcessOptions& options = {},
                                    std::wstring environment = {}) {
  SIZE_T size = 0;
  InitializeProcThreadAttributeList(nullptr, 1, 0, &size);
  std::vector<char> buffer(size);
  auto* const list = reinterpret_cast<LPPROC_THREAD_ATTRIBUTE_LIST>(buffer.data());
  if (!InitializeProcThreadAttributeList(list, 1, 0, &size)) return get_last_error();
  const std::shared_ptr<void> list_owner(list, DeleteProcThreadAttributeList);
  STARTUPINFOEXW startup{{.cb = sizeof(startup),
                          .dwFlags = STARTF_USESTDHANDLES,
                          .hStdInput = streams[0],
                          .hStdOutput = streams[1],
                          .hStdError = streams[2]},
                         list};
  PROCESS_INFORMATION information{};
  if (!UpdateProcThreadAttribute(list, 0, PROC_THREAD_ATTRIBUTE_HANDLE_LIST, streams.data(),
                                 sizeof(streams), nullptr, nullptr) ||
      !CreateProcessW(
          nullptr, command_text.data(), nullptr, nullptr, TRUE,
          options.flags | CREATE_SUSPENDED | EXTENDED_STARTUPINFO_PRESENT |
              CREATE_UNICODE_ENVIRONMENT,
          environment.empty() ? nullptr : environment.data(),
          options.working_directory.empty() ? nullptr : options.working_directory.c_str(),
          &startup.StartupInfo, &information)) {
    return get_last_error();
  }
  const std::shared_ptr<void> thread(information.hThread, CloseHandle);
  if ((options.job == nullptr || AssignProcessToJobObject(options.job, information.hProcess)) &&
      ResumeThread(thread.get()) != static_cast<DWORD>(-1)) {
    return information.hProcess;
  }
  const auto error = get_last_error();
  TerminateProcess(information.hProcess, 1);
  CloseHandle(information.hProcess);
  return error;
}

// Of two definitions of a name, the system takes the first.
std::wstring make_environment_block(const std::vector<std::string>& variables) {
  std::wstring block;
  for (const std::string& variable : variables) {
    std::wstring text(variable.size() + 1, L'\0');
    text.resize(MultiByteToWideChar(CP_UTF8, 0, variable.c_str(), -1, text.data(), text.size()));
    block += text;
  }
  const std::shared_ptr<wchar_t> inherited(GetEnvironmentStringsW(), FreeEnvironmentStringsW);
  for (const wchar_t* text = inherited.get(); *text != L'\0'; text += std::wcslen(text) + 1)
    block.append(text).push_back(L'\0');
  return block;
}

// The program has no stdin, and `output` as its stdout and stderr.
SystemResult<HANDLE> create_with_output(const std::string& text, HANDLE output,
                                        const ProcessOptions& options,
                                        const std::vector<std::string>& variables) {
  const std::array streams = {duplicate_for_child(INVALID_HANDLE_VALUE),
                              duplicate_for_child(output), duplicate_for_child(output)};
  return create_process(std::filesystem::path(text).native(),
                        {get_handle(streams[0]), get_handle(streams[1]), get_handle(streams[2])},
                        options, make_environment_block(variables));
}

}  // namespace

std::string join_arguments(const std::vector<std::string>& arguments) {
  std::string text;
  for (const std::string& argument : arguments)
    text += (text.empty() ? "" : " ") + quote_argument(argument);
  return text;
}

ChildProcess::~ChildProcess() { CloseHandle(reinterpret_cast<HANDLE>(native_value_)); }

SystemResult<ExitStatus> ChildProcess::wait_for_exit() const {
  const auto handle = reinterpret_cast<HANDLE>(native_value_);
  DWORD code = 0;
  if (WaitForSingleObject(handle, INFINITE) != WAIT_OBJECT_0 || !GetExitCodeProcess(handle, &code))
    return get_last_error();
  return ExitStatus{code};
}

std::optional<ExitStatus> ChildProcess::poll_exit_status() const {
  if (WaitForSingleObject(reinterpret_cast<HANDLE>(native_value_), 0) == WAIT_TIMEOUT)
    return std::nullopt;
  return wait_for_exit().value_or(ExitStatus{1});
}

void ChildProcess::request_exit() const {
  TerminateProcess(reinterpret_cast<HANDLE>(native_value_), 1);
}

SystemResult<PipedProcess> start_piped_process(const CommandLine& command_line) {
  if (is_batch_file(command_line.front())) return make_failure(std::errc::not_supported);
  const std::string text = join_arguments(command_line);
  HANDLE read_end = nullptr;
  HANDLE write_end = nullptr;
  if (!CreatePipe(&read_end, &write_end, nullptr, kPipeBufferSize)) return get_last_error();
  FileHandle reader(reinterpret_cast<intptr_t>(read_end));
  const FileHandle writer(reinterpret_cast<intptr_t>(write_end));
  if (!SetHandleInformation(write_end, HANDLE_FLAG_INHERIT, HANDLE_FLAG_INHERIT))
    return get_last_error();
  const FileHandle input = duplicate_for_child(GetStdHandle(STD_INPUT_HANDLE));
  const FileHandle error = duplicate_for_child(GetStdHandle(STD_ERROR_HANDLE));
  const auto process = create_process(std::filesystem::path(text).native(),
                                      {get_handle(input), write_end, get_handle(error)});
  if (!process) return std::unexpected(process.error());
  return PipedProcess{std::make_unique<ChildProcess>(reinterpret_cast<intptr_t>(*process)),
                      std::move(reader)};
}

SystemResult<std::unique_ptr<ChildProcess>> start_process(const CommandLine& command_line) {
  if (is_batch_file(command_line.front())) return make_failure(std::errc::not_supported);
  const auto process =
      create_with_output(join_arguments(command_line), GetStdHandle(STD_ERROR_HANDLE), {}, {});
  if (!process) return std::unexpected(process.error());
  return std::make_unique<ChildProcess>(reinterpret_cast<intptr_t>(*process));
}

// cmd.exe parses the value of %NAME% as part of the command, but with /v:on not that of !NAME!.
SystemResult<std::unique_ptr<ProcessGroup>> ProcessGroup::start(
    const std::string& command, const std::vector<std::string>& variables) {
  const HANDLE job = CreateJobObjectW(nullptr, nullptr);
  if (job == nullptr) return get_last_error();
  const auto process = create_with_output("cmd.exe /d /v:on /s /c \"" + command + '"',
                                          GetStdHandle(STD_ERROR_HANDLE), {.job = job}, variables);
  if (process) {
    return std::make_unique<ProcessGroup>(reinterpret_cast<intptr_t>(job),
                                          reinterpret_cast<intptr_t>(*process));
  }
  CloseHandle(job);
  return std::unexpected(process.error());
}

ProcessGroup::~ProcessGroup() {
  const auto job = reinterpret_cast<HANDLE>(native_group_);
  if (!poll_exit_status()) TerminateJobObject(job, 1);
  CloseHandle(job);
}

SystemResult<ProcessId> start_daemon(const CommandLine& command_line,
                                     const std::filesystem::path& log_path,
                                     const std::filesystem::path& working_directory) {
  const HANDLE output = CreateFileW(make_verbatim_path(log_path).c_str(), FILE_APPEND_DATA,
                                    kShareAll, nullptr, OPEN_ALWAYS, 0, nullptr);
  if (output == INVALID_HANDLE_VALUE) return get_last_error();
  const FileHandle log(reinterpret_cast<intptr_t>(output));
  const auto process =
      create_with_output(join_arguments(command_line), output,
                         {CREATE_NO_WINDOW | CREATE_NEW_PROCESS_GROUP, working_directory}, {});
  if (!process) return std::unexpected(process.error());
  const ChildProcess child(reinterpret_cast<intptr_t>(*process));
  return GetProcessId(*process);
}

std::filesystem::path get_executable_path() {
  std::wstring path(UNICODE_STRING_MAX_CHARS, L'\0');
  path.resize(GetModuleFileNameW(nullptr, path.data(), path.size()));
  return path;
}

std::filesystem::path get_invocation_path() { return get_executable_path(); }

}  // namespace larkspur::platform
