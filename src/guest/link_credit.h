#pragma once

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/types.h"
#include "base/value.h"

namespace holdfast::core {

// Lets as many bytes be under way as were finished in about the last `horizon`, and a few more.
// So they wait for about that long whatever the rate, and those who share a link get like shares.
class RateWindow {
 public:
  static constexpr uint64_t kLeastBytes = kLargeValueBytes;

  [[nodiscard]] uint64_t size(Time now, Duration horizon) const {
    return kLeastBytes + static_cast<uint64_t>(recent(now, horizon));
  }
  void note_finished(uint64_t bytes, Time now, Duration horizon) {
    recent_ = recent(now, horizon) + static_cast<double>(bytes);
    noted_ = now;
  }

 private:
  [[nodiscard]] double recent(Time now, Duration horizon) const {
    return recent_ * std::exp(std::chrono::duration<double>(noted_ - now) / horizon);
  }

  double recent_ = 0;
  Time noted_;
};

// The bytes that one end of a connection has set moving, which the other end confirms in order.
class LinkCredit {
 public:
  // Far below what the failure detector tolerates, since ranks share the link.
  static constexpr Duration kQueueDelay = std::chrono::milliseconds(20);

  [[nodiscard]] uint64_t room(Time now) const {
    const uint64_t size = window_.size(now, horizon());
    return size - std::min(size, taken_);
  }
  [[nodiscard]] uint64_t taken() const { return taken_; }

  void take(uint64_t bytes, Time now) {
    loans_.push_back({bytes, now});
    taken_ += bytes;
  }

  // The oldest bytes have arrived.
  void give_back(Time now) {
    if (loans_.empty()) return;
    const Loan loan = loans_.front();
    loans_.pop_front();
    taken_ -= loan.bytes;
    round_trip_ = std::min(round_trip_, now - loan.taken);
    window_.note_finished(loan.bytes, now, horizon());
  }

 private:
  struct Loan {
    uint64_t bytes;
    Time taken;
  };

  // Not their sum: a latecomer's round trips all include the others' queue, and it would add its
  // own.
  [[nodiscard]] Duration horizon() const { return std::max(round_trip_, kQueueDelay); }

  RateWindow window_;
  std::deque<Loan> loans_;
  uint64_t taken_ = 0;
  // The least so far. Anything longer than at first is taken for a queue.
  Duration round_trip_ = std::chrono::milliseconds(50);
};

}  // namespace holdfast::core
