// What the C++ API returns. holdfast.h says what each status means for each call.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "holdfast/holdfast.h"

namespace holdfast {

enum class Status : int {
  kOk = HOLDFAST_OK,
  kNotFound = HOLDFAST_NOT_FOUND,
  kTimeout = HOLDFAST_TIMEOUT,
  kConflict = HOLDFAST_CONFLICT,
  kUnavailable = HOLDFAST_UNAVAILABLE,
  kUnknown = HOLDFAST_UNKNOWN,
  kCancelled = HOLDFAST_CANCELLED,
  kFull = HOLDFAST_FULL,
  kInvalidArgument = HOLDFAST_INVALID_ARGUMENT,
  kClosed = HOLDFAST_CLOSED,
  kFailed = HOLDFAST_FAILED,
  kInterrupted = HOLDFAST_INTERRUPTED,
  kLost = HOLDFAST_LOST,
  kTaskFailed = HOLDFAST_TASK_FAILED,
  kRetired = HOLDFAST_RETIRED,
  kTrimmed = HOLDFAST_TRIMMED,
};

inline const char* to_string(Status status) {
  return holdfast_status_name(static_cast<holdfast_status>(status));
}

// Thrown only when asked for: by Result::check, by taking the value of a failed Expected, and by
// iterating over a Cursor, a Ledger or a RecordStream.
class Error : public std::runtime_error {
 public:
  Error(Status status, const std::string& message) : std::runtime_error(message), status_(status) {}
  [[nodiscard]] Status status() const { return status_; }

 private:
  Status status_;
};

// What one call did. It owns the value that a get or a wait returned.
class [[nodiscard]] Result {
 public:
  Result() = default;
  explicit Result(const holdfast_result& raw) : raw_(raw) {
    if (raw.status != HOLDFAST_OK) message_ = raw.message;
  }
  Result(Result&& other) noexcept
      : raw_(std::exchange(other.raw_, {})), message_(std::move(other.message_)) {}
  Result& operator=(Result&& other) noexcept {
    std::swap(raw_, other.raw_);
    message_.swap(other.message_);
    return *this;
  }
  ~Result() {
    if (raw_.owner != nullptr) holdfast_release(&raw_);
  }

  [[nodiscard]] Status status() const { return static_cast<Status>(raw_.status); }
  [[nodiscard]] bool ok() const { return raw_.status == HOLDFAST_OK; }
  explicit operator bool() const { return ok(); }
  // The cause and what to do next; empty if ok().
  [[nodiscard]] const std::string& message() const { return message_; }
  // Throws Error unless ok().
  const Result& check() const {  // NOLINT(modernize-use-nodiscard): also used as a statement.
    if (!ok()) throw Error(status(), message_);
    return *this;
  }

  // The version read or written; with kConflict, the current one.
  [[nodiscard]] std::uint64_t version() const { return raw_.version; }
  // What get or wait read. It lasts as long as this result.
  [[nodiscard]] std::string_view value() const {
    return {static_cast<const char*>(raw_.value), raw_.value != nullptr ? raw_.size : 0};
  }
  // The size of the value, also after get_into.
  [[nodiscard]] std::size_t size() const { return raw_.size; }
  // The new count after add; the keys erased after erase_prefix; the whole value's size after
  // get_range.
  [[nodiscard]] std::int64_t number() const { return raw_.number; }
  // With kUnknown, what to pass to Store::settle.
  [[nodiscard]] std::uint64_t ticket() const { return raw_.ticket; }
  // What Call::tagged was given.
  [[nodiscard]] std::uint64_t tag() const { return raw_.tag; }

 private:
  holdfast_result raw_{};
  std::string message_;
};

// A T if ok(), else the reason why not. Taking the T of a failure throws Error.
template <class T>
class [[nodiscard]] Expected {
 public:
  Expected(Result result, T value) : result_(std::move(result)) {
    if (result_.ok()) value_.emplace(std::move(value));
  }

  [[nodiscard]] Status status() const { return result_.status(); }
  [[nodiscard]] bool ok() const { return result_.ok(); }
  // For a bool, whether it is there and true, so that `if (claim.finish())` means what it says.
  explicit operator bool() const {
    if constexpr (std::is_same_v<T, bool>) return value_.value_or(false);
    return ok();
  }
  [[nodiscard]] const std::string& message() const { return result_.message(); }

  T& value() & {
    result_.check();
    return *value_;
  }
  T value() && { return std::move(value()); }
  T& operator*() & { return value(); }
  T operator*() && { return std::move(value()); }
  T* operator->() { return &value(); }

 private:
  Result result_;
  std::optional<T> value_;
};

}  // namespace holdfast
