#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <string>

#include "node/runtime/endpoint.h"
#include "wire/stats.h"

// How the saves into a job's series fare. Whoever saves tells every range's primary, so the news
// outlives the saver, and `holdfast status` needs no look at a file system that may hang.
namespace holdfast::core {

struct SaveNews {
  enum class Kind : uint8_t { kUnderWay, kSaved, kFailing, kNumbered, kLast = kNumbered };
  Kind kind = Kind::kUnderWay;
  Duration took{};      // For kSaved.
  std::string trouble;  // For kFailing.
  uint64_t number = 0;  // For kNumbered.
  HOLDFAST_FIELDS(kind, took, trouble, number)
};

// Sends it by Op::kSnapshot, in place of a directory. It reports no failure.
void spread_save_news(Endpoint& endpoint, size_t ranges, SaveNews news) noexcept;
// Tells them of a snapshot's number, and returns the highest that any who answers has heard of.
uint64_t exchange_highest_number(Endpoint& endpoint, size_t ranges, uint64_t number);
// Whether all of them answer, and none knows a later view.
bool is_newest_view(Endpoint& endpoint, size_t ranges, Epoch epoch);

// What one rank has heard. Thread-safe.
class SaveNewsLog {
 public:
  // Takes the key of an Op::kSnapshot. False if that names a directory.
  bool hear(std::string_view key);
  [[nodiscard]] Outcome answer() const;  // To any news.
  void start();                          // The store is open, so saves may fall due from now on.
  [[nodiscard]] SaveStats stats() const;

 private:
  using Instant = std::optional<std::chrono::steady_clock::time_point>;

  mutable std::mutex mutex_;
  Instant opened_;
  Instant under_way_;
  Instant saved_;
  Instant failed_;
  Duration took_{};
  std::string trouble_;
  uint64_t highest_number_ = 0;
};

}  // namespace holdfast::core
