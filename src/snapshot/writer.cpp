#include "snapshot/writer.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <random>

#include "runtime/thread.h"
#include "snapshot/retrier.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using Clock = Retrier::Clock;

constexpr size_t kMaxWriterTasks = 1024;
constexpr Duration kExportPatience = std::chrono::seconds(60);
constexpr Duration kWaitForFile = std::chrono::milliseconds(200);  // When the writer is stopped.

// The asker deletes the directory when it gives up, and renames it when it is done. This must not
// ask about the file, as NFS would write all of that out first. A hasty save asks the server
// nothing, as its writers are about to be killed anyway.
void refuse_if_removed(const std::filesystem::path& directory) {
  if (std::error_code error; is_hasty(directory) || exists(directory, error) || error) return;
  throw SnapshotError(quoted_path(directory) + " was removed");
}

Duration time_for(uint64_t bytes, const std::string& directory) {
  return Duration(is_hasty(directory) ? 0 : bytes * 1'000'000 / SnapshotWriter::kBytesPerSecond);
}

PartReport sync_part(const std::filesystem::path& request) {
  File(request.parent_path(), File::Mode::kRead).sync_and_close();
  return {PartState::kWritten};
}

}  // namespace

std::string unique_suffix() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

// Its thread shares it, and so may outlive the SnapshotWriter.
class SnapshotWriter::Worker : public std::enable_shared_from_this<Worker> {
 public:
  PartReport report_on(RangeId range, std::string_view directory);
  void start(Endpoint& endpoint, bool at_once);
  bool can_run();
  void stop();

 private:
  struct Task {
    RangeId range;
    std::string directory;
    PartReport report;
    bool begun = false;
  };

  void wake();
  void work();
  std::optional<PartReport> write_range(RangeId range, const std::string& directory);
  Outcome call(const Call& call);
  bool rest_until(Clock::time_point time);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Task> tasks_;  // Oldest first.
  Endpoint* endpoint_ = nullptr;
  Thread thread_;
  std::atomic<uint64_t> progress_ = 0;
  bool has_thread_ = false;
  bool is_writing_ = false;
  bool is_calling_ = false;  // The thread is using the endpoint.
  bool stopped_ = false;
};

SnapshotWriter::SnapshotWriter()
    : worker_(std::make_shared<Worker>()), hasty_worker_(std::make_shared<Worker>()) {}

void SnapshotWriter::start(Endpoint& endpoint) {
  worker_->start(endpoint, /*at_once=*/true);
  hasty_worker_->start(endpoint, /*at_once=*/false);
}

void SnapshotWriter::stop() {
  worker_->stop();
  hasty_worker_->stop();
}

Outcome SnapshotWriter::answer(RangeId range, Generation generation, std::string_view directory) {
  // At the limit on threads, a hasty save does better to wait its turn than to fail.
  const bool goes_ahead = is_hasty(directory) && hasty_worker_->can_run();
  PartReport report = (goes_ahead ? hasty_worker_ : worker_)->report_on(range, directory);
  report.generation = generation;
  return {.value = encode_value(report)};
}

PartReport SnapshotWriter::Worker::report_on(RangeId range, std::string_view directory) {
  const std::scoped_lock lock(mutex_);
  auto task = std::ranges::find_if(tasks_, [&](const Task& known) {
    return known.range == range && known.directory == directory;
  });
  if (task == tasks_.end()) {
    // Forgetting a result is safe: asked again, this rank writes another file.
    if (tasks_.size() == kMaxWriterTasks && tasks_.front().report.state != PartState::kWriting) {
      tasks_.pop_front();
    }
    if (tasks_.size() == kMaxWriterTasks) return {};
    task = tasks_.insert(tasks_.end(), {range, std::string(directory)});
    wake();
  }
  task->report.progress = progress_;
  return task->report;
}

void SnapshotWriter::Worker::start(Endpoint& endpoint, bool at_once) {
  const std::scoped_lock lock(mutex_);
  endpoint_ = &endpoint;
  if (at_once) wake();
}

bool SnapshotWriter::Worker::can_run() {
  const std::scoped_lock lock(mutex_);
  wake();
  return has_thread_;
}

void SnapshotWriter::Worker::stop() {
  Thread thread;  // Joined once the lock is released.
  std::unique_lock lock(mutex_);
  stopped_ = true;
  thread = std::move(thread_);
  changed_.notify_all();
  changed_.wait(lock, [this] { return !is_calling_; });
  if (!changed_.wait_for(lock, kWaitForFile, [this] { return !is_writing_; })) thread.detach();
}

void SnapshotWriter::Worker::wake() {
  changed_.notify_all();
  if (has_thread_ || stopped_ || endpoint_ == nullptr) return;
  try {
    // It takes no signals, so no SIGXFSZ from a limit on file size either.
    thread_ = Thread("holdfast-save", [self = shared_from_this()] { self->work(); });
    has_thread_ = true;
  } catch (const std::system_error& error) {
    for (Task& task : tasks_) {
      if (std::exchange(task.begun, true)) continue;
      task.report = {.state = PartState::kFailed,
                     .error = fmt::format("cannot start a thread: {}", error.what())};
    }
  }
}

void SnapshotWriter::Worker::work() {
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    const auto task = std::ranges::find(tasks_, false, &Task::begun);
    if (task == tasks_.end()) {
      changed_.wait(lock);
      continue;
    }
    task->begun = is_writing_ = true;
    lock.unlock();
    std::optional<PartReport> report;
    try {
      report = task->directory.ends_with(kSyncRequest) ? sync_part(task->directory)
                                                       : write_range(task->range, task->directory);
    } catch (const std::exception& error) {
      report = {.state = PartState::kFailed, .error = error.what()};
    }
    lock.lock();
    if (report) {
      task->report = *std::move(report);
    } else {
      tasks_.erase(task);
    }
    is_writing_ = false;
    changed_.notify_all();
  }
}

Outcome SnapshotWriter::Worker::call(const Call& call) {
  std::unique_lock lock(mutex_);
  if (stopped_) return {Status::kClosed};
  is_calling_ = true;
  lock.unlock();
  const absl::Cleanup note_end = [&] {
    lock.lock();
    is_calling_ = false;
    changed_.notify_all();
  };
  return endpoint_->run(Call(call));
}

// Returns nothing if this rank is stopping, which is no failure: its successor will be asked.
std::optional<PartReport> SnapshotWriter::Worker::write_range(RangeId range,
                                                              const std::string& directory) {
  // A deposed primary may still be writing this range, so each attempt has a name of its own.
  const auto path = std::filesystem::path(directory) /
                    fmt::format("{}{}-{}", kPartPrefix, range.value, unique_suffix());
  absl::Cleanup remove_unfinished = [&] {
    std::error_code ignored;
    remove(path, ignored);
  };
  SnapshotFileWriter file(path);
  Retrier retrier(kExportPatience);
  Clock::time_point next_check = Clock::now();
  std::optional<Version> cut;
  for (Call next{.op = Op::kExport, .key = directory, .target = range.value};;) {
    const Clock::time_point began = Clock::now();
    if (began >= next_check) {
      refuse_if_removed(directory);
      next_check = began + std::chrono::seconds(1);
    }
    const Outcome outcome = call(next);
    ++progress_;
    if (outcome.status == Status::kClosed) return std::nullopt;
    if (outcome.status == Status::kConflict) return PartReport{PartState::kCutLost};
    if (outcome.is_lost) {
      throw SnapshotError(
          "a value is lost; write its key again, or run `holdfast recover --reset-lost`");
    }
    if (outcome.status != Status::kOk) {
      if (retrier.exhausted()) throw unavailable_range(range);
      if (!rest_until(Clock::now() + retrier.rest())) return std::nullopt;
      continue;
    }
    if (cut.value_or(outcome.version) != outcome.version) return PartReport{PartState::kCutLost};
    cut = outcome.version;
    std::optional<Page> page = decode_value<Page>(outcome.value);
    if (!page) throw SnapshotError("a value in memory fails its checksum; check the node's memory");
    file.add(page->items);
    if (page->last) {
      PartReport report{.state = PartState::kWritten, .part = file.finish(), .cut = *cut};
      std::move(remove_unfinished).Cancel();
      return report;
    }
    file.sync_if_due();
    next.argument = page->next;
    next.value = Value::copy_of(page->next_key);
    retrier.renew();
    if (!rest_until(began + time_for(outcome.value.size(), directory))) return std::nullopt;
  }
}

bool SnapshotWriter::Worker::rest_until(Clock::time_point time) {
  std::unique_lock lock(mutex_);
  return !changed_.wait_until(lock, time, [this] { return stopped_; });
}

SnapshotError unavailable_range(RangeId range) {
  return SnapshotError{
      fmt::format("range {} stayed unavailable, so the snapshot would lack its keys; `holdfast "
                  "status` says why",
                  range.value)};
}

}  // namespace holdfast::core
