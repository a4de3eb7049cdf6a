#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

namespace holdfast::core {

// How much of `limit` is left beside `used`.
constexpr uint64_t left_of(uint64_t limit, uint64_t used) { return limit - std::min(limit, used); }

// All that one rank has in memory, against its one budget. Whoever has bytes beside the live data
// is charged for them until they are freed. Only live data makes a store full.
// See journal/memory-account.md.
class MemoryAccount {
 public:
  enum class Use : uint8_t {
    kUnderWay,  // For calls that have begun. New calls wait for it.
    kHeld,      // Old values, as a snapshot needs them. Writes wait for it.
    kCached,    // In case it is of use. Its owner gives it up to keep within Charge::limit.
  };
  struct Data {
    uint64_t budget = 0;  // Less than the setting, if the system would not give that much.
    uint64_t live = 0;
  };

  // One owner's bytes. It must not outlive the account.
  class Charge {
   public:
    Charge(MemoryAccount& account, Use use) : account_(account), use_(use) {}
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge() { set(0); }

    [[nodiscard]] uint64_t bytes() const { return bytes_; }
    void set(uint64_t bytes) {
      Sum& sum = account_.sums_[static_cast<size_t>(use_)];
      sum.bytes = sum.bytes - bytes_ + bytes;
      sum.owners = sum.owners - (bytes_ > 0 ? 1 : 0) + (bytes > 0 ? 1 : 0);
      bytes_ = bytes;
    }
    // The most that a cache may have: what the others leave, or an equal part if that is more.
    // All together get half of the free room, and enough for calls to resume in a full store.
    [[nodiscard]] uint64_t limit() const {
      const uint64_t all = std::max(account_.free() / 2, kLeastCachedBytes);
      const Sum& sum = account_.sum_of(Use::kCached);
      return std::max(left_of(all, sum.bytes - bytes_), all / (sum.owners + (bytes_ > 0 ? 0 : 1)));
    }

   private:
    MemoryAccount& account_;
    Use use_;
    uint64_t bytes_ = 0;
  };

  static constexpr uint64_t kLeastCachedBytes = uint64_t{16} << 20;

  void set_data(std::function<Data()> data) { data_ = std::move(data); }

  [[nodiscard]] uint64_t bytes(Use use) const { return sum_of(use).bytes; }
  // What is left of the budget. Caches do not count, as they give way.
  [[nodiscard]] uint64_t free() const {
    const Data data = data_();
    return left_of(data.budget, data.live + bytes(Use::kUnderWay) + bytes(Use::kHeld));
  }
  // How many more bytes may be held. They leave a sixteenth of the budget for calls. They may
  // always take as much themselves, or a rank that repair has filled could save no snapshot.
  [[nodiscard]] uint64_t room_to_hold() const {
    const Data data = data_();
    const uint64_t part = data.budget / 16;
    const uint64_t most = left_of(data.budget - part, data.live + bytes(Use::kUnderWay));
    return left_of(std::max(most, part), bytes(Use::kHeld));
  }
  // Whether held bytes must be freed before this rank takes more.
  [[nodiscard]] bool holds_too_much() const { return bytes(Use::kHeld) > 0 && room_to_hold() == 0; }

 private:
  struct Sum {
    uint64_t bytes = 0;
    uint64_t owners = 0;  // Those that have any.
  };

  [[nodiscard]] const Sum& sum_of(Use use) const { return sums_[static_cast<size_t>(use)]; }

  std::function<Data()> data_ = [] { return Data{}; };
  std::array<Sum, 3> sums_{};
};

}  // namespace holdfast::core
