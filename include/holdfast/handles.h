// The C++ API's handles to work under way. They may outlive their Store.
#pragma once

#include <array>
#include <cstddef>
#include <iterator>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "holdfast/call.h"
#include "holdfast/holdfast.h"
#include "holdfast/result.h"

namespace holdfast {

namespace detail {

template <class T>
using Handle = std::unique_ptr<T, void (*)(T*)>;

inline std::vector<Result> adopt(std::span<const holdfast_result> raw) {
  return {raw.begin(), raw.end()};
}

}  // namespace detail

// A snapshot, a prefix erase or a started batch. Destroying it does not block, and cancels only
// its waits.
class Task {
 public:
  explicit Task(holdfast_task* task, std::size_t calls = 0)
      : task_(task, holdfast_task_free), calls_(calls) {}

  [[nodiscard]] bool done() const { return holdfast_task_done(task_.get()) != 0; }
  // How the task ended, or kTimeout if it still runs.
  Result wait(Seconds timeout = kForever) const {
    return Result(holdfast_task_wait(task_.get(), timeout.count()));
  }
  // Waits for a started batch, and hands over a result for each of its calls. Once only.
  Expected<std::vector<Result>> results() {
    std::vector<holdfast_result> raw(calls_);
    Result result = wait();
    if (result) result = Result(holdfast_task_results(task_.get(), raw.data(), raw.size()));
    return {std::move(result), detail::adopt(raw)};
  }

 private:
  detail::Handle<holdfast_task> task_;
  std::size_t calls_;
};

// Keeps many calls in flight, and hands over whichever finish.
class Queue {
 public:
  explicit Queue(holdfast_queue* queue) : queue_(queue, holdfast_queue_free) {}

  // Calls that are submitted together share messages and system calls.
  Result submit(std::span<const Call> calls) {
    return Result(holdfast_submit(queue_.get(), Call::raw(calls.data()), calls.size()));
  }
  Result submit(const Call& call) { return submit({&call, 1}); }

  // Waits until a call has finished, and replaces `results` with those that have. It is left empty
  // with kTimeout, and with kOk if no call is in flight.
  Result collect(std::vector<Result>& results, Seconds timeout = kForever) {
    std::array<holdfast_result, 128> raw;
    Result result(holdfast_collect(queue_.get(), raw.data(), raw.size(), timeout.count()));
    results.clear();
    for (std::size_t i = 0; i < result.size(); ++i) results.emplace_back(raw[i]);
    return result;
  }

 private:
  detail::Handle<holdfast_queue> queue_;
};

// A scan. Take pages with next(), or use `for (std::string_view key : cursor)`, which throws Error
// rather than end early. After a break, another loop or next() goes on with the following key.
class Cursor {
 public:
  explicit Cursor(holdfast_cursor* cursor) : cursor_(cursor, holdfast_cursor_free) {}

  // A page, perhaps empty, that lasts until the next one; kNotFound after the last.
  Expected<std::span<const holdfast_entry>> next() {
    if (is_first_seen_) skip_first();
    if (!rest_.empty()) return {Result(), std::exchange(rest_, {})};
    const holdfast_entry* entries = nullptr;
    Result result(holdfast_cursor_next(cursor_.get(), &entries));
    const std::span<const holdfast_entry> page(entries, result.size());
    return {std::move(result), page};
  }

  class Iterator {
   public:
    using value_type = std::string_view;
    using difference_type = std::ptrdiff_t;

    explicit Iterator(Cursor& cursor) : cursor_(&cursor) { cursor.refill(); }
    std::string_view operator*() const {
      cursor_->is_first_seen_ = true;
      return {cursor_->rest_[0].key, cursor_->rest_[0].key_size};
    }
    Iterator& operator++() {
      cursor_->skip_first();
      cursor_->refill();
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t /*end*/) const { return cursor_->rest_.empty(); }

   private:
    Cursor* cursor_;
  };

  Iterator begin() { return Iterator(*this); }
  static std::default_sentinel_t end() { return {}; }

 private:
  void skip_first() {
    rest_ = rest_.subspan(1);
    is_first_seen_ = false;
  }
  void refill() {
    do {
      auto page = next();
      if (page.status() == Status::kNotFound) return;
      rest_ = page.value();
    } while (rest_.empty());
  }

  detail::Handle<holdfast_cursor> cursor_;
  std::span<const holdfast_entry> rest_;  // Of the page that a loop has reached.
  bool is_first_seen_ = false;
};

}  // namespace holdfast
