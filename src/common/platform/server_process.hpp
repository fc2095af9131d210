#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/platform/child_process.hpp"

// Process operations that only nodes, the ledger and devnet need. They exist on Linux alone.
namespace larkspur::platform {

bool is_superuser();
uint32_t get_user_id();
uint32_t get_group_id();

// Makes all threads share one heap, which keeps freed blocks of up to `retained_size` for reuse.
void configure_heap(size_t retained_size);
// Returns the heap's free pages to the system.
void trim_heap();
// Returns the physical memory of this process, shared pages included, or 0 without /proc.
uint64_t get_resident_bytes();

// Returns whether the kernel lets this process's sockets select the congestion control BBR.
bool has_bbr();

struct ProgramOutput {
  bool has_succeeded = false;
  std::string standard_output;
};

// Waits for the program, which shares the stderr of this process.
SystemResult<ProgramOutput> run_program(const CommandLine& command_line);
// Returns a text that differs for a later process with the same id, or nothing once all threads of
// the process have exited and closed their files.
std::optional<std::string> get_start_time(ProcessId id);
void send_signal(ProcessId id, int signal_number);
// Returns whether the thread has a pending signal that asks it to end. Returns false if /proc does
// not show `thread_id`, as for a thread outside this PID namespace.
bool is_termination_pending(ProcessId thread_id);
bool is_signal_ignored(int signal_number);

}  // namespace larkspur::platform
