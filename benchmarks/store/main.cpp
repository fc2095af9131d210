// Measures the chunk store, and a file per chunk as its alternative. See docs/reference/storage.md.
#include <sys/resource.h>

#include <csignal>

#include "common/cli/options.hpp"
#include "common/cli/program.hpp"
#include "common/core/async.hpp"
#include "common/core/random.hpp"
#include "common/transport/asio_loop.hpp"
#include "node/storage/segment_store.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur {
namespace {

using storage::NewChunk;

constexpr size_t kProofSize = 170;

struct Workload {
  std::string directory;
  std::string design = "segments";
  uint64_t chunk_count = 1000;
  uint64_t chunk_size = kMiB;
  uint64_t concurrency = 16;
};

using Operation = std::function<Task<Result<>>(uint64_t chunk_index)>;

NewChunk generate_chunk(uint64_t index, size_t size) {
  const std::string bytes = SeededRandom(index).generate_bytes(size);
  return {compute_chunk_address(bytes), {Payload::copy_from(bytes), std::string(kProofSize, 'p')}};
}

rusage get_resource_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage;
}

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Task<Result<>> run_worker(const Operation& operation, uint64_t& next_index, uint64_t count) {
  while (next_index < count) CO_RETURN_IF_ERROR(co_await operation(next_index++));
  co_return Result<>();
}

Result<Json> measure_operation(AsioLoop& loop, const Workload& workload,
                               const Operation& operation) {
  const TimePoint start_time = loop.get_time();
  const double start_cpu_seconds = get_cpu_seconds();
  uint64_t next_index = 0;
  std::vector<Task<Result<>>> workers(workload.concurrency);
  for (auto& worker : workers) worker = run_worker(operation, next_index, workload.chunk_count);
  for (const Result<>& result : loop.run_task(gather(loop, std::move(workers)))) {
    RETURN_IF_ERROR(result);
  }
  const auto count = static_cast<double>(workload.chunk_count);
  return Json{{"per_s", std::round(count / to_seconds(loop.get_time() - start_time))},
              {"cpu_us", std::round((get_cpu_seconds() - start_cpu_seconds) * 1e6 / count)}};
}

Task<Result<>> read_from_store(ChunkStore& store, ChunkAddress address) {
  CO_RETURN_IF_ERROR(co_await store.get_chunk(address));
  co_return Result<>();
}

Result<> read_chunk_file(const std::filesystem::path& path, const NewChunk& chunk) {
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kRead));
  PayloadBuffer buffer(chunk.chunk.payload.get_size());
  ASSIGN_OR_RETURN(const size_t size, file.read(buffer.get_span()));
  if (compute_chunk_address({buffer.get_span().data(), size}) == chunk.address) return {};
  return make_error(ErrorCode::kCorruptData, "'{}' has a wrong hash", path.string());
}

Result<> remove_chunk_file(const std::filesystem::path& path, const NewChunk& /*chunk*/) {
  std::filesystem::remove(path);
  return sync_directory(path.parent_path());
}

Result<> write_chunk_file(const std::filesystem::path& path, const NewChunk& chunk) {
  return write_file(path, chunk.chunk.payload.get_bytes(), Overwrite::kYes);
}

Result<std::unique_ptr<SegmentStore>> open_store(AsioLoop& loop, std::filesystem::path directory) {
  return SegmentStore::open(loop,
                            {.directory = std::move(directory), .capacity_bytes = 1024 * kGiB});
}

Result<Json> measure_throughput(const Workload& workload) {
  const TemporaryDirectory directory(workload.directory);
  std::vector<NewChunk> chunks;
  while (chunks.size() < workload.chunk_count) {
    chunks.push_back(generate_chunk(chunks.size(), workload.chunk_size));
  }
  AsioLoop loop;
  ASSIGN_OR_RETURN(const auto store, open_store(loop, directory.get_path()));
  const auto on_file = [&](auto function) -> Operation {
    return [&, function](uint64_t index) {
      return run_offloaded(loop, WorkKind::kBlockingIo, [&, function, index] {
        return function(directory.get_path() / chunks[index].address.to_hex(), chunks[index]);
      });
    };
  };
  using Operations = std::array<Operation, 3>;
  const auto [put, get, remove] =
      workload.design == "files"
          ? Operations{on_file(write_chunk_file), on_file(read_chunk_file),
                       on_file(remove_chunk_file)}
          : Operations{
                [&](uint64_t index) {
                  return store->put_chunk(chunks[index].address, chunks[index].chunk);
                },
                [&](uint64_t index) { return read_from_store(*store, chunks[index].address); },
                [&](uint64_t index) { return store->remove_chunk(chunks[index].address); }};
  Json figures = {{"design", workload.design}, {"concurrency", workload.concurrency}};
  ASSIGN_OR_RETURN(figures["put"], measure_operation(loop, workload, put));
  ASSIGN_OR_RETURN(figures["first_get"], measure_operation(loop, workload, get));
  ASSIGN_OR_RETURN(figures["second_get"], measure_operation(loop, workload, get));
  ASSIGN_OR_RETURN(figures["remove"], measure_operation(loop, workload, remove));
  return figures;
}

// Ends the process by SIGKILL, so that the next one opens the store after a crash.
Result<Json> fill_and_crash(const Workload& workload) {
  AsioLoop loop;
  ASSIGN_OR_RETURN(const auto store, open_store(loop, workload.directory));
  RETURN_IF_ERROR(measure_operation(loop, workload, [&](uint64_t index) {
    const NewChunk chunk = generate_chunk(index, workload.chunk_size);
    return store->put_chunk(chunk.address, chunk.chunk);
  }));
  std::raise(SIGKILL);
  return make_error(ErrorCode::kInternal, "SIGKILL did not end the process");
}

Result<Json> measure_opening(const Workload& workload) {
  constexpr size_t kRangeCount = 100;
  AsioLoop loop;
  const long initial_rss_kib = get_resource_usage().ru_maxrss;
  TimePoint start_time = loop.get_time();
  const auto restart_clock = [&] {
    return loop.get_time() - std::exchange(start_time, loop.get_time());
  };
  ASSIGN_OR_RETURN(const auto store, open_store(loop, workload.directory));
  Json figures = {{"chunk_count", store->get_usage().chunk_count},
                  {"open_s", to_seconds(restart_clock())}};
  SeededRandom random(1);
  for (const int prefix_length : {7, 16}) {
    std::vector<AddressRange> ranges(kRangeCount);
    for (AddressRange& range : ranges) range = AddressRange::from_prefix(random(), prefix_length);
    RETURN_IF_ERROR(loop.run_task(store->summarize_ranges(ranges)));
    figures[fmt::format("summarize_100_ranges_of_prefix_{}_us", prefix_length)] =
        restart_clock().count();
  }
  figures["added_peak_rss_kib"] = get_resource_usage().ru_maxrss - initial_rss_kib;
  return figures;
}

}  // namespace
}  // namespace larkspur

int main(int argument_count, char** arguments) {
  using namespace larkspur;
  Program program("store_benchmark", "Measures the chunk store");
  Workload workload;
  CLI::App& root = program.get_root();
  root.add_option("--directory", workload.directory, "A directory on the disk to measure")
      ->required();
  root.add_option("--design", workload.design)->check(CLI::IsMember({"segments", "files"}));
  add_integer_option(root, "--chunks", workload.chunk_count, "The number of chunks");
  add_size_option(root, "--chunk-size", workload.chunk_size, "The size of each chunk");
  add_integer_option(root, "--concurrency", workload.concurrency, "Concurrent operations");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto measure) {
    program.add_command(root, name, description, "store_benchmark " + name + " --directory /srv",
                        [&workload, measure]() -> Result<CommandOutput> {
                          ASSIGN_OR_RETURN(const Json figures, measure(workload));
                          return CommandOutput{figures, format_json(figures)};
                        });
  };
  add_command("throughput", "Put, get and remove new chunks", measure_throughput);
  add_command("fill", "Fill a store, then end by SIGKILL", fill_and_crash);
  add_command("open", "Open a filled store and summarize ranges", measure_opening);
  return program.run(argument_count, arguments);
}
