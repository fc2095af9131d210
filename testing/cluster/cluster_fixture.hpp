#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "testing/cluster/cluster.hpp"
#include "testing/cluster/file_transfer.hpp"

namespace larkspur::sim {

// The fixture of tests that save and fetch files on a Cluster.
class ClusterTest : public testing::Test {
 public:
  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

 protected:
  using Chunks = std::vector<UploadedChunk>;

  static SaveOptions make_save_options(Budget budget) {
    return {.budget = std::make_shared<Budget>(budget)};
  }

  Result<Chunks> try_upload(ClientProcess& process, const TestFile& file,
                            const SaveOptions& options = {}) {
    return world.run_task(
        upload_file(process.context.loop, process.client, file, variants, options));
  }

  // Fails the test and returns no chunks if the upload fails.
  Chunks upload(ClientProcess& process, const TestFile& file, const SaveOptions& options = {}) {
    Result<Chunks> chunks = try_upload(process, file, options);
    if (chunks) return *std::move(chunks);
    ADD_FAILURE() << get_error_name(chunks.error().code) << ": " << chunks.error().message;
    return {};
  }

  // Downloads with a new client that has no account.
  testing::AssertionResult download(const Chunks& chunks, Link link = {}) {
    const User reader{world.add_host(link), world.generate_key_pair()};
    const auto process = cluster.start_client(reader);
    const Result<> result =
        world.run_task(download_file(reader.host.loop, process->client, list_addresses(chunks)));
    if (result) return testing::AssertionSuccess();
    return testing::AssertionFailure() << result.error().message;
  }

  Amount fetch_spent_amount(const User& payer) {
    return Cluster::kDefaultBalance - cluster.fetch_balance(payer);
  }

  static Amount sum_prices(const Chunks& chunks) {
    Amount sum;
    for (const UploadedChunk& chunk : chunks) sum += chunk.saved.price;
    return sum;
  }

  template <typename T>
  static std::string_view get_outcome_name(const Result<T>& result) {
    return result ? "success" : get_error_name(result.error().code);
  }

  Cluster cluster;
  World& world = cluster.world;
  User user = cluster.add_user();
  VariantChoices variants;
};

}  // namespace larkspur::sim
