#include "snapshot/writer.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "node/runtime/thread.h"
#include "protocol/storage/row.h"
#include "snapshot/block_packs.h"
#include "snapshot/retrier.h"
#include "wire/listed_block.h"

namespace holdfast::core {
namespace {

using Clock = Retrier::Clock;

constexpr size_t kMaxWriterTasks = 1024;
constexpr Duration kExportPatience = std::chrono::seconds(60);
constexpr Duration kWaitForFile = std::chrono::milliseconds(200);  // When the writer is stopped.
// A save that has lost its cut takes the next within its patience.
constexpr Duration kKeepUnfinished = std::chrono::seconds(120);
// A save leaves most of a node's link to the program. In a small job that would leave a disk idle.
constexpr uint64_t kRankBytesPerSecond = uint64_t{128} << 20;
constexpr uint64_t kJobBytesPerSecond = uint64_t{8} << 30;

// Ends a range's file early, with files that are sound as far as they go. There is no report if
// this rank is stopping, which is no failure: its successor will be asked.
struct CutShort : std::exception {
  explicit CutShort(std::optional<PartReport> why) : report(std::move(why)) {}
  std::optional<PartReport> report;
};

// The asker deletes the directory when it gives up, and renames it when it is done. This must not
// ask about the file, as NFS would write all of that out first. A hasty save asks the server
// nothing, as its writers are about to be killed anyway.
void end_if_removed(const std::filesystem::path& directory) {
  if (std::error_code error; is_hasty(directory) || exists(directory, error) || error) return;
  throw CutShort({{.state = PartState::kFailed, .error = quoted_path(directory) + " was removed"}});
}

Duration time_for(uint64_t bytes, size_t ranges, const std::string& directory) {
  const uint64_t per_second = std::max(kRankBytesPerSecond, kJobBytesPerSecond / ranges);
  return Duration(is_hasty(directory) ? 0 : bytes * 1'000'000 / per_second);
}

bool is_about_file(std::string_view request) {
  return request.ends_with(kSyncRequest) || request.ends_with(kCheckRequest);
}

PartReport finish_hasty_file(const std::filesystem::path& request, RangeId range) {
  const std::filesystem::path file = request.parent_path();
  if (request.native().ends_with(kSyncRequest)) {
    File::sync_left_open(file);
  } else {
    const std::filesystem::path snapshot = file.parent_path();
    check_shared_blocks(snapshot, read_manifest(snapshot).parts.at(range.value));
  }
  return {PartState::kWritten};
}

}  // namespace

// Its thread shares it, and so may outlive the SnapshotWriter.
class SnapshotWriter::Worker : public std::enable_shared_from_this<Worker> {
 public:
  PartReport report_on(RangeId range, size_t ranges, std::string_view directory);
  bool has_task(RangeId range, std::string_view directory);
  bool is_idle();
  [[nodiscard]] uint64_t progress() const { return progress_; }
  void start(Endpoint& endpoint, bool at_once);
  bool can_run();
  void stop();

 private:
  struct Task {
    RangeId range;
    size_t ranges = 0;
    std::string directory;
    PartReport report;
    bool begun = false;
  };
  struct Reading {
    const Task& task;
    std::optional<Version> cut;
    Clock::time_point next_read;
    Clock::time_point next_check;
  };

  std::list<Task>::iterator find_task(RangeId range, std::string_view directory);
  void wake();
  void work();
  std::optional<PartReport> write_range(const Task& task);
  Version copy_range(const Task& task, PartWriter& part, BlockPacks& packs);
  bool share(Reading& reading, BlockPacks& packs, const Item& listed, size_t bytes);
  Value read(Reading& reading, Op op, uint64_t position, std::string_view key);
  Outcome call(const Call& call);
  bool rest_until(Clock::time_point time);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Task> tasks_;                     // Oldest first.
  std::map<RangeId, BlockPacks> unfinished_;  // Of lost cuts. Only the thread uses these.
  Endpoint* endpoint_ = nullptr;
  Thread thread_;
  std::atomic<uint64_t> progress_ = 0;
  bool has_thread_ = false;
  bool is_writing_ = false;
  bool is_calling_ = false;  // The thread is using the endpoint.
  bool stopped_ = false;
};

SaveKind kind_of_save(std::string_view directory) {
  if (is_hasty(directory) || is_about_file(directory)) return SaveKind::kHasty;
  return directory.ends_with(kSeriesMark) ? SaveKind::kOfSeries : SaveKind::kOther;
}

SnapshotWriter::SnapshotWriter() {
  for (Lane& lane : lanes_) lane.worker = std::make_shared<Worker>();
}

void SnapshotWriter::start(Endpoint& endpoint) {
  for (const Lane& lane : lanes_) lane.worker->start(endpoint, /*at_once=*/&lane == lanes_.data());
}

void SnapshotWriter::stop() {
  for (const Lane& lane : lanes_) lane.worker->stop();
}

// None while other directories keep all lanes busy that this kind may use.
SnapshotWriter::Worker* SnapshotWriter::worker_for(RangeId range, std::string_view directory) {
  for (const Lane& lane : lanes_) {
    if (lane.worker->has_task(range, directory)) return lane.worker.get();
  }
  std::filesystem::path parent = std::filesystem::path(directory).parent_path();
  if (is_about_file(directory)) parent = parent.parent_path().parent_path();
  const std::pair wanted(kind_of_save(directory), std::move(parent));
  const auto usable = std::span(lanes_).first(kLanesForAnySave + static_cast<size_t>(wanted.first));
  auto lane = std::ranges::find(usable, wanted, &Lane::serves);
  if (lane == usable.end()) {
    lane = std::ranges::find_if(usable, [](const Lane& each) { return each.worker->is_idle(); });
  }
  if (lane == usable.end()) return nullptr;
  // At the limit on threads, a save does better to wait its turn than to fail.
  if (!lane->worker->can_run()) return lanes_.front().worker.get();
  lane->serves = wanted;
  return lane->worker.get();
}

Outcome SnapshotWriter::answer(RangeId range, size_t ranges, Generation generation,
                               std::string_view directory) {
  const std::scoped_lock lock(mutex_);
  PartReport report;
  if (Worker* worker = worker_for(range, directory)) {
    report = worker->report_on(range, ranges, directory);
  } else {
    for (const Lane& lane : lanes_) report.progress += lane.worker->progress();
  }
  report.generation = generation;
  return {.value = encode_value(report)};
}

bool SnapshotWriter::Worker::has_task(RangeId range, std::string_view directory) {
  const std::scoped_lock lock(mutex_);
  return find_task(range, directory) != tasks_.end();
}

bool SnapshotWriter::Worker::is_idle() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::none_of(
      tasks_, [](const Task& task) { return task.report.state == PartState::kWriting; });
}

std::list<SnapshotWriter::Worker::Task>::iterator SnapshotWriter::Worker::find_task(
    RangeId range, std::string_view directory) {
  return std::ranges::find_if(tasks_, [&](const Task& known) {
    return known.range == range && known.directory == directory;
  });
}

PartReport SnapshotWriter::Worker::report_on(RangeId range, size_t ranges,
                                             std::string_view directory) {
  const std::scoped_lock lock(mutex_);
  auto task = find_task(range, directory);
  if (task == tasks_.end()) {
    // Forgetting a result is safe: asked again, this rank writes another file.
    if (tasks_.size() == kMaxWriterTasks && tasks_.front().report.state != PartState::kWriting) {
      tasks_.pop_front();
    }
    if (tasks_.size() == kMaxWriterTasks) return {};
    task = tasks_.insert(tasks_.end(), {range, ranges, std::string(directory)});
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
      if (unfinished_.empty()) {
        changed_.wait(lock);
      } else if (changed_.wait_for(lock, kKeepUnfinished) == std::cv_status::timeout) {
        unfinished_.clear();
      }
      continue;
    }
    task->begun = is_writing_ = true;
    lock.unlock();
    std::optional<PartReport> report;
    try {
      report = is_about_file(task->directory) ? finish_hasty_file(task->directory, task->range)
                                              : write_range(*task);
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

std::optional<PartReport> SnapshotWriter::Worker::write_range(const Task& task) {
  auto kept = unfinished_.extract(task.range);
  BlockPacks packs = kept && kept.mapped().resume(task.directory)
                         ? std::move(kept.mapped())
                         : BlockPacks(task.directory, task.range);
  const auto path = std::filesystem::path(task.directory) / new_part_name(task.range);
  absl::Cleanup remove_packs = [&] { packs.remove_own(); };
  absl::Cleanup remove_part = [&] {
    std::error_code ignored;
    remove(path, ignored);
  };
  try {
    PartWriter part(path);
    const Version cut = copy_range(task, part, packs);
    PartReport report{.state = PartState::kWritten, .part = packs.finish(part), .cut = cut};
    report.has_met_damage = packs.has_met_damage();
    std::move(remove_packs).Cancel();
    std::move(remove_part).Cancel();
    return report;
  } catch (const CutShort& end) {
    if (!end.report) return std::nullopt;
    packs.set_aside();
    std::move(remove_packs).Cancel();
    unfinished_.emplace(task.range, std::move(packs));
    return end.report;
  }
}

Version SnapshotWriter::Worker::copy_range(const Task& task, PartWriter& part, BlockPacks& packs) {
  Reading reading{task};
  const std::string prefix = read_prefix(task.directory);
  for (Page page; !page.last;) {
    std::optional<Page> next =
        decode_value<Page>(read(reading, Op::kExport, page.next, page.next_key));
    if (!next) throw damaged_in_memory();
    page = *std::move(next);
    std::erase_if(page.items, [&](const Item& item) { return !item.key.starts_with(prefix); });
    packs.review(page);
    for (Item& item : page.items) {
      const std::optional<ListedBlock> block = listed_block_in(item.value);
      if (!block) {
        part.add(std::move(item));
      } else if (!share(reading, packs, item, block->size)) {
        packs.write(item, read(reading, Op::kExportBlock, 0, item.key));
      }
    }
  }
  return reading.cut.value_or(0);
}

// Reading a page's blocks back may take long. A read of the cut now and then shows progress to it
// and to the asker, and finds out whether the save is still wanted.
bool SnapshotWriter::Worker::share(Reading& reading, BlockPacks& packs, const Item& listed,
                                   size_t bytes) {
  if (Clock::now() >= reading.next_check) {
    read(reading, Op::kExport, position_of(listed.key), listed.key);
  }
  if (!rest_until(reading.next_read)) throw CutShort(std::nullopt);
  const Clock::time_point began = Clock::now();
  if (!packs.share(listed)) return false;
  reading.next_read = began + time_for(bytes, reading.task.ranges, reading.task.directory);
  return true;
}

Value SnapshotWriter::Worker::read(Reading& reading, Op op, uint64_t position,
                                   std::string_view key) {
  const Task& task = reading.task;
  const Call request{op, task.directory, Value::copy_of(key), position, task.range.value};
  for (Retrier retrier(kExportPatience);; reading.next_read = Clock::now() + retrier.rest()) {
    if (!rest_until(reading.next_read)) throw CutShort(std::nullopt);
    const Clock::time_point began = Clock::now();
    if (began >= reading.next_check) {
      end_if_removed(task.directory);
      reading.next_check = began + std::chrono::seconds(1);
    }
    Outcome outcome = call(request);
    ++progress_;
    if (outcome.status == Status::kClosed) throw CutShort(std::nullopt);
    if (outcome.status == Status::kConflict) throw CutShort({{PartState::kCutLost}});
    if (outcome.is_lost) {
      throw SnapshotError(
          "a value is lost; write its key again, or run `holdfast recover --reset-lost`");
    }
    if (outcome.status != Status::kOk) {
      if (retrier.exhausted()) throw unavailable_range(task.range);
      continue;
    }
    if (std::exchange(reading.cut, outcome.version).value_or(outcome.version) != outcome.version) {
      throw CutShort({{PartState::kCutLost}});
    }
    reading.next_read = began + time_for(outcome.value.size(), task.ranges, task.directory);
    return std::move(outcome.value);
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
