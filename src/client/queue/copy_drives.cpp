#include "client/queue/copy_drives.hpp"

#include <thread>

#include "client/queue/source_samples.hpp"
#include "client/source_upload/local_copy.hpp"
#include "common/core/random.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkerName = ".larkspur-drive";
constexpr int kMaxLockAttemptCount = 200;

QueuedJob::Drive find_drive(const std::string& directory) {
  const std::filesystem::path resolved = resolve_existing_prefix(directory);
  QueuedJob::Drive drive;
  for (const std::filesystem::path& path : platform::list_mount_points()) {
    if (std::ranges::mismatch(path, resolved).in1 == path.end() &&
        path.string().size() > drive.mount_point().size()) {
      drive.set_mount_point(path.string());
    }
  }
  drive.set_volume_id(platform::get_volume_id(drive.mount_point()));
  return drive;
}

// Each job appends a random line, so that it also tells the drive from an earlier clone.
Result<QueuedJob::FileSample> extend_marker(const fs::path& path) {
  ASSIGN_OR_RETURN(const File file, File::open(path, FileAccess::kCreate, 0666));
  for (int attempt = 0; attempt < kMaxLockAttemptCount; ++attempt) {
    if (const Result<> lock = file.lock(); lock || lock.error().code != ErrorCode::kBusy) break;
    std::this_thread::sleep_for(10ms);
  }
  ASSIGN_OR_RETURN(const platform::FileStatus status, file.get_status());
  const std::string line = fmt::format("{:016x}\n", SystemRandom()());
  RETURN_IF_ERROR(file.write_at(status.size, line));
  RETURN_IF_ERROR(file.sync());
  return take_sample(path.string(), status.size + line.size());
}

// Uses the outermost writable directory, because an inner one may be an empty mount point.
void mark_drive(const fs::path& directory, QueuedJob::Drive& drive) {
  if (directory != drive.mount_point() && directory.has_relative_path())
    mark_drive(directory.parent_path(), drive);
  if (drive.has_marker()) return;
  if (auto marker = extend_marker(directory / kMarkerName))
    *drive.mutable_marker() = *std::move(marker);
}

bool is_drive_present(const QueuedJob& job, int index) {
  const QueuedJob::Drive& expected = job.copy_drives(index);
  const QueuedJob::Drive drive = find_drive(job.options().copy_directories(index));
  // A longer mount point is that of a drive which was absent when the job was added.
  return drive.mount_point().size() > expected.mount_point().size() ||
         (drive.mount_point() == expected.mount_point() &&
          (expected.volume_id().empty() || drive.volume_id() == expected.volume_id()) &&
          (!expected.has_marker() || matches_sample(expected.marker())));
}

}  // namespace

QueuedJob add_copy_drives(const Home& home, QueuedJob job) {
  for (const std::string& directory : job.options().copy_directories()) {
    QueuedJob::Drive& drive = *job.add_copy_drives() = find_drive(directory);
    const std::array<std::string, 3> fixed_mount_points = {
        "", "/", find_drive(home.get_directory().string()).mount_point()};
    // A marker in the source would change it.
    if (std::ranges::count(fixed_mount_points, drive.mount_point()) == 0 &&
        drive.mount_point() != job.source())
      mark_drive(resolve_existing_prefix(directory), drive);
  }
  return job;
}

Result<> check_copy_drives(const QueuedJob& job) {
  for (int index = 0; index < job.copy_drives_size(); ++index) {
    const std::string& directory = job.options().copy_directories(index);
    const QueuedJob::Drive& expected = job.copy_drives(index);
    if (is_drive_present(job, index)) continue;
    return make_error(ErrorCode::kNotFound,
                      "the drive of '{}' is not mounted on '{}', or another is there{}. Connect "
                      "it, or add the card again for the present drive",
                      directory, expected.mount_point(),
                      expected.has_marker()
                          ? fmt::format("; it has the file '{}'", expected.marker().path())
                          : "");
  }
  return {};
}

bool is_copy_deleted(const QueuedJob& job, int index) {
  const fs::path path = job.copies(index).path();
  const auto has_drive = [&] {
    return index < job.copy_drives_size() && is_drive_present(job, index) &&
           (job.copy_drives(index).has_marker() || !is_absent(path.parent_path()));
  };
  // The drive may be removed or connected between two of these calls.
  return is_absent(path) && has_drive() && is_absent(path) && has_drive();
}

bool shares_copy_drive(const QueuedJob& left, const QueuedJob& right) {
  const auto get_key = &QueuedJob::Drive::mount_point;
  return std::ranges::find_first_of(left.copy_drives(), right.copy_drives(), {}, get_key,
                                    get_key) != left.copy_drives().end();
}

}  // namespace larkspur
