#include "snapshot/writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "snapshot/retrier.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using Clock = Retrier::Clock;

constexpr size_t kMaxWriterTasks = 1024;
constexpr Duration kExportPatience = std::chrono::seconds(60);

// The asker deletes the directory when it gives up, and renames it when it is done.
void refuse_if_removed(const std::filesystem::path& path) {
  std::error_code error;
  if (!exists(path, error) && !error) throw SnapshotError(quoted_path(path) + " was removed");
}

}  // namespace

std::string unique_suffix() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

Outcome SnapshotWriter::answer(RangeId range, Generation generation, std::string_view directory) {
  const std::scoped_lock lock(mutex_);
  auto task = std::ranges::find_if(tasks_, [&](const Task& known) {
    return known.range == range && known.directory == directory;
  });
  if (task == tasks_.end()) {
    // Forgetting a result is safe: asked again, this rank writes another file.
    if (tasks_.size() == kMaxWriterTasks && tasks_.front().report.state != PartState::kWriting) {
      tasks_.pop_front();
    }
    if (tasks_.size() == kMaxWriterTasks) return {.value = encode_value(PartReport())};
    task = tasks_.insert(tasks_.end(), {range, std::string(directory)});
    wake();
  }
  task->report.generation = generation;
  task->report.progress = progress_;
  return {.value = encode_value(task->report)};
}

void SnapshotWriter::start(Endpoint& endpoint) {
  const std::scoped_lock lock(mutex_);
  endpoint_ = &endpoint;
  if (!tasks_.empty()) wake();
}

void SnapshotWriter::stop() {
  Thread thread;
  {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
    thread = std::move(thread_);
  }
  stop_requested_.notify_all();
  thread.join();
}

void SnapshotWriter::wake() {
  if (working_ || stopped_ || endpoint_ == nullptr) return;
  thread_.join();
  try {
    // It takes no signals, so no SIGXFSZ from a limit on file size either.
    thread_ = Thread("holdfast-save", [this] { work(); });
    working_ = true;
  } catch (const std::system_error& error) {
    for (Task& task : tasks_) {
      if (std::exchange(task.begun, true)) continue;
      task.report = {.state = PartState::kFailed,
                     .error = fmt::format("cannot start a thread: {}", error.what())};
    }
  }
}

void SnapshotWriter::work() {
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    const auto task = std::ranges::find(tasks_, false, &Task::begun);
    if (task == tasks_.end()) break;
    task->begun = true;
    lock.unlock();
    std::optional<PartReport> report;
    try {
      report = write_range(task->range, task->directory);
    } catch (const std::exception& error) {
      report = {.state = PartState::kFailed, .error = error.what()};
    }
    lock.lock();
    if (report) {
      task->report = *report;
    } else {
      tasks_.erase(task);
    }
  }
  working_ = false;
}

// Returns nothing if this rank is stopping, which is no failure: its successor will be asked.
std::optional<PartReport> SnapshotWriter::write_range(RangeId range, const std::string& directory) {
  // A deposed primary may still be writing this range, so each attempt has a name of its own.
  const auto path =
      std::filesystem::path(directory) / fmt::format("range-{}-{}", range.value, unique_suffix());
  SnapshotFileWriter file(path);
  Retrier retrier(kExportPatience);
  Clock::time_point next_check = Clock::now();
  std::optional<Version> cut;
  for (Call next{.op = Op::kExport, .key = directory, .target = range.value};;) {
    const Clock::time_point began = Clock::now();
    if (began >= next_check) {
      refuse_if_removed(path);
      next_check = began + std::chrono::seconds(1);
    }
    const Outcome outcome = endpoint_->run(Call(next));
    ++progress_;
    if (outcome.status == Status::kClosed) return std::nullopt;
    if (outcome.status == Status::kConflict) return PartReport{PartState::kCutLost};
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
    if (page->last)
      return PartReport{.state = PartState::kWritten, .part = file.finish(), .cut = *cut};
    next.argument = page->next;
    next.value = Value::copy_of(page->next_key);
    retrier.renew();
    if (!rest_until(began + Duration(outcome.value.size() * 1'000'000 / kBytesPerSecond))) {
      return std::nullopt;
    }
  }
}

bool SnapshotWriter::rest_until(Clock::time_point time) {
  std::unique_lock lock(mutex_);
  return !stop_requested_.wait_until(lock, time, [this] { return stopped_; });
}

SnapshotError unavailable_range(RangeId range) {
  return SnapshotError{
      fmt::format("range {} stayed unavailable, so the snapshot would lack its keys; `holdfast "
                  "status` says why",
                  range.value)};
}

}  // namespace holdfast::core
