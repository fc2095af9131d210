#pragma once

#include "client/archive/source.hpp"
#include "client/queue/queued_job.hpp"

// Tells a source from others by some of its files. Many cards have the same name, and no volume id.
namespace larkspur {

// Sets the clip range of `job`, and samples the largest files of `source` on each of its drives.
Task<Result<>> add_samples(EventLoop& loop, const SourceSnapshot& source, QueuedJob& job);

// These two block. A sample covers the first `size` bytes.
Result<QueuedJob::FileSample> take_sample(const std::string& path, uint64_t size);
bool matches_sample(const QueuedJob::FileSample& sample);

// Fails if `source` differs from the card of `job` in the sample of any file.
Task<Result<>> check_sample_digest(EventLoop& loop, const SourceSnapshot& source, QueuedJob job);

// Fails if none of the samples of a drive matches its file. Blocks.
Result<> check_samples(const QueuedJob& job);

}  // namespace larkspur
