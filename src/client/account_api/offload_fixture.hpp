#pragma once

#include "client/account_api/account_fixture.hpp"

namespace larkspur {

// The content of the regular files of a tree, by relative path.
using TreeContent = std::map<std::string, std::string>;

class OffloadTest : public AccountTest {
 protected:
  static void write_clip(const std::filesystem::path& path, uint64_t seed, size_t size = 1000) {
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << SeededRandom(seed).generate_bytes(size);
  }

  // Changes the byte at `offset`, but neither the size nor the modification time.
  static void damage_file(const std::filesystem::path& path, size_t offset = 0) {
    const auto time = std::filesystem::last_write_time(path);
    std::string bytes = read_file(path, kGiB).value();
    ++bytes.at(offset);
    std::ofstream(path) << bytes;
    std::filesystem::last_write_time(path, time);
  }

  static TreeContent read_tree(const std::filesystem::path& root, bool includes_history = true) {
    TreeContent content;
    for (const auto& item : std::filesystem::recursive_directory_iterator(root)) {
      const std::string path = item.path().lexically_relative(root);
      if (item.is_regular_file() && (includes_history || !path.starts_with("ascmhl/")))
        content[path] = compute_sha256({read_file(item, kGiB).value()}).to_hex();
    }
    return content;
  }

  TreeContent fetch_tree(const std::string& upload) {
    const TemporaryDirectory directory;
    const std::filesystem::path output = directory.get_path() / "output";
    EXPECT_TRUE(is_success(
        run_job(laptop, &Account::download_tree, upload, DownloadOptions{.output_path = output})));
    return read_tree(output);
  }

  SourceOutcome save_source(const PutOptions& options) {
    PutOutcome outcome = put_sources(laptop, options);
    EXPECT_TRUE(is_success(outcome.result));
    return outcome.sources.at(0);
  }

  // Ends the Account, as a crash would, once `phase` has completed `size` bytes.
  void crash_during(PutOptions options, const std::string& phase, uint64_t size = 1) {
    options.trusts_cache = true;
    {
      const auto job = laptop.account->create_job();
      auto task = laptop.account->put_sources(*job, options);
      task.start();
      const auto has_advanced = [&] {
        const ProgressSnapshot progress = job->sample_progress();
        return progress.phase == phase && progress.completed >= size;
      };
      EXPECT_TRUE(world.run_until(has_advanced, 10min));
    }
    laptop.open_account();
  }

  const std::filesystem::path card = drive.get_path() / "A001";
};

}  // namespace larkspur
