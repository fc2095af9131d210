#pragma once

#include <memory>
#include <string>

#include "client/archive/chunk_io.hpp"
#include "client/archive/earlier_layout.hpp"
#include "client/archive/link.hpp"
#include "client/archive/saved_stripe.hpp"
#include "client/archive/source.hpp"
#include "common/core/file.hpp"
#include "common/platform/child_process.hpp"

// Stores a file, tree or stream as encrypted chunks. The chunks depend only on the source, the key
// and the variants that are paid, so a retry produces the same ones.
namespace larkspur {

struct WriteContext {
  EventLoop& loop;
  ChunkSink& sink;
  CipherKey secret_key;
  ProgressCallback on_progress = [](uint64_t /*byte_count*/) {};
  // Only for write_tree. It adopts the stripes whose files have an unchanged status, unread.
  StripeLog* stripe_log = nullptr;
};

// Returns kSourceChanged, without storing the root, if the tree differs from `snapshot` when the
// rest is saved.
Task<Result<Link>> write_tree(WriteContext context, const SourceSnapshot& snapshot,
                              std::optional<EarlierLayout> layout = {});
// As write_tree, but without the manifest.
Task<Result<>> write_tree_data(WriteContext context, const SourceSnapshot& snapshot,
                               std::optional<EarlierLayout> layout);

// Stores `input` as a file with `name` and no modification time. Returns kSourceChanged, without
// storing the root, if its size is not `expected_size`.
Task<Result<Link>> write_stream(WriteContext context, std::shared_ptr<const File> input,
                                std::string name, std::optional<uint64_t> expected_size = {});
// As write_stream, for the standard output of `command_line`. Returns kSourceUnreadable, without
// storing the root, unless the command exits with 0. Any other end stops the command.
Task<Result<Link>> write_command_output(WriteContext context, platform::CommandLine command_line,
                                        std::string name,
                                        std::optional<uint64_t> expected_size = {});

// Returns a generous estimate of the number of chunks that write_tree stores, without reading a
// file.
uint64_t estimate_max_chunk_count(const SourceSnapshot& snapshot);

}  // namespace larkspur
