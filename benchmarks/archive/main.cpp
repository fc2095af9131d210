// Times the archive without a network: the bound that files and encryption put on put and get.
#include <ctime>
#include <unordered_map>

#include "client/archive/compare.hpp"
#include "client/archive/restore.hpp"
#include "client/archive/writer.hpp"
#include "common/cli/program.hpp"
#include "common/transport/asio_loop.hpp"

namespace larkspur {
namespace {

constexpr uint64_t kWindowChunkCount = 192;

class MemoryNetwork final : public ChunkSink, public ChunkSource {
 public:
  explicit MemoryNetwork(EventLoop& loop) : window_(loop, kWindowChunkCount) {}

  Task<Semaphore::Permit> reserve_chunk() override { return window_.acquire(); }
  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback /*on_paid*/) override {
    chunks_.emplace(address, std::move(chunk));
    co_return ChunkReference{address};
  }
  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    co_return chunks_.at(address);
  }
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    chunks_.emplace(address, std::move(chunk));
    co_return {};
  }

  size_t get_chunk_count() const { return chunks_.size(); }

 private:
  Semaphore window_;
  std::unordered_map<ChunkAddress, Payload> chunks_;
};

Result<CommandOutput> run_benchmark(const std::string& source_path, const std::string& output_path,
                                    size_t thread_count) {
  AsioLoop loop({.compute_thread_count = thread_count, .blocking_io_thread_count = 6});
  MemoryNetwork network(loop);
  ArchiveReader reader(loop, network);
  const auto ignore_progress = [](uint64_t /*byte_count*/) {};
  ASSIGN_OR_RETURN(const auto source, loop.run_task(SourceSnapshot::scan_tree(loop, source_path)));
  CommandOutput output;
  const auto time_task = [&](std::string_view name, auto task) {
    const TimePoint start_time = loop.get_time();
    const std::clock_t start_clock = std::clock();
    auto result = loop.run_task(std::move(task));
    const double elapsed_s = to_seconds(loop.get_time() - start_time);
    output.text += fmt::format("{:8} {:6.2f} s {:6.0f} MiB/s {:6.2f} CPU s\n", name, elapsed_s,
                               static_cast<double>(source.get_size()) / kMiB / elapsed_s,
                               static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC);
    return result;
  };
  // The first pass also pays for the memory that keeps the chunks.
  RETURN_IF_ERROR(loop.run_task(write_tree({loop, network, {}}, source)));
  ASSIGN_OR_RETURN(const Link link, time_task("write", write_tree({loop, network, {}}, source)));
  ASSIGN_OR_RETURN(const Entry root, loop.run_task(reader.open_entry({.link = link})));
  RETURN_IF_ERROR(time_task("restore", restore_tree(reader, root, output_path, {})));
  ASSIGN_OR_RETURN(const auto copy, loop.run_task(SourceSnapshot::scan_tree(loop, output_path)));
  ASSIGN_OR_RETURN(const FailureList differences,
                   time_task("compare", compare_tree(reader, root, copy, ignore_progress, {})));
  if (differences.count > 0) return make_error(ErrorCode::kCorruptData, "the copy differs");
  output.text +=
      fmt::format("{} entries, {:.1f} MiB, {} chunks", source.get_entry_count(),
                  static_cast<double>(source.get_size()) / kMiB, network.get_chunk_count());
  return output;
}

}  // namespace
}  // namespace larkspur

int main(int argument_count, char** arguments) {
  larkspur::Program program("archive_benchmark", "Writes, restores and compares SOURCE in memory");
  std::string source_path;
  std::string output_path;
  size_t thread_count = 8;
  CLI::App& root = program.get_root();
  root.add_option("SOURCE", source_path, "A file or tree that fits in memory")->required();
  root.add_option("OUTPUT", output_path, "The copy to create")->required();
  root.add_option("--threads", thread_count, "Compute threads")->check(CLI::Range(1, 256));
  program.set_action(root, "archive_benchmark clip.mov /tmp/copy.mov", [&] {
    return larkspur::run_benchmark(source_path, output_path, thread_count);
  });
  return program.run(argument_count, arguments);
}
