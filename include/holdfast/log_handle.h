// The C++ API's log. log.h is the contract of its calls.
#pragma once

#include <functional>
#include <iterator>

#include "holdfast/handles.h"
#include "holdfast/log.h"

namespace holdfast {

struct Record {
  std::int64_t index = 0;  // A position in a log, or a ledger's task.
  std::string_view value;
};

// What one read returned. It owns the values.
class Records {
 public:
  Records() = default;
  Records(Records&& other) noexcept : raw_(std::exchange(other.raw_, {})) {}
  Records& operator=(Records&& other) noexcept {
    std::swap(raw_, other.raw_);
    return *this;
  }
  ~Records() { holdfast_free_records(&raw_); }

  template <class Read>
  static Expected<Records> from(const Read& read) {
    Records records;
    Result result(read(&records.raw_));
    return {std::move(result), std::move(records)};
  }

  [[nodiscard]] std::size_t size() const { return raw_.count; }
  Record operator[](std::size_t place) const {
    const holdfast_record& item = raw_.items[place];
    return {item.index, {static_cast<const char*>(item.data), item.size}};
  }
  [[nodiscard]] std::int64_t next() const { return raw_.next; }  // Where to read on.

 private:
  holdfast_records raw_{};
};

// For `for (auto [index, value] : ...)`, which throws Error rather than end early. A value lasts
// for its turn of the loop. This must not outlive its Log or Ledger.
class RecordStream {
 public:
  using Read = std::function<holdfast_result(std::int64_t from, holdfast_records*)>;

  RecordStream(std::int64_t from, Read read) : next_(from), read_(std::move(read)) {}

  class Iterator {
   public:
    explicit Iterator(RecordStream& stream) : stream_(&stream) { stream.fill(); }
    Record operator*() const {
      stream_->is_seen_ = true;
      return stream_->batch_[stream_->place_];
    }
    Iterator& operator++() {
      stream_->is_seen_ = true;
      stream_->fill();
      return *this;
    }
    bool operator==(std::default_sentinel_t /*end*/) const { return stream_->is_spent(); }

   private:
    RecordStream* stream_;
  };

  // After a break or an Error, another loop goes on with the following record.
  Iterator begin() { return Iterator(*this); }
  static std::default_sentinel_t end() { return {}; }

 private:
  [[nodiscard]] bool is_spent() const { return place_ == batch_.size(); }
  void fill() {
    if (std::exchange(is_seen_, false)) ++place_;
    while (is_spent()) {
      auto more = Records::from([&](holdfast_records* raw) { return read_(next_, raw); });
      if (more.status() == Status::kNotFound) return;
      batch_ = std::move(more).value();
      next_ = batch_.next();
      place_ = 0;
    }
  }

  std::int64_t next_;
  Read read_;
  Records batch_;
  std::size_t place_ = 0;
  bool is_seen_ = false;  // The record at that place.
};

class Log {
 public:
  explicit Log(holdfast_log* raw) : raw_(raw, holdfast_log_free) {}

  // Each of these three gives a position, as number().
  Result append(Bytes record) {
    return Result(holdfast_log_append(raw_.get(), record.data, record.size));
  }
  Result first() { return Result(holdfast_log_first(raw_.get())); }
  Result end() { return Result(holdfast_log_end(raw_.get())); }

  Expected<Records> read(std::int64_t from, Seconds timeout = {}, std::int64_t most = INT64_MAX) {
    return Records::from([&](holdfast_records* records) {
      return holdfast_log_read(raw_.get(), from, most, timeout.count(), records);
    });
  }
  // Throws Error with kTimeout once it has waited so long for a record.
  RecordStream follow(std::int64_t from = 0, Seconds timeout = kForever) {
    return {from, [log = raw_.get(), timeout](std::int64_t next, holdfast_records* records) {
              return holdfast_log_read(log, next, INT64_MAX, timeout.count(), records);
            }};
  }
  Result trim(std::int64_t before) { return Result(holdfast_log_trim(raw_.get(), before)); }

 private:
  detail::Handle<holdfast_log> raw_;
};

}  // namespace holdfast
