#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "node/runtime/endpoint.h"
#include "wire/scan.h"

namespace holdfast::core {

// Keys of one range.
struct ScannedPage {
  Value bytes;
  std::vector<ItemView> items;  // They point into `bytes`.
};

// Lists the keys with a prefix, reading several ranges at a time. Not thread-safe.
class Scanner {
 public:
  Scanner(Endpoint& endpoint, uint32_t ranges, std::string prefix, Duration retry_for = {},
          Listed listed = Listed::kAll);

  // Replaces `items` with the next keys, perhaps none, within 2 s. Returns kOk, kNotFound once
  // every range has been read to its end, or why a range could not be read. A later step tries it
  // again.
  Status step(std::vector<Item>& items);
  // The same, with the keys left in the pages that they came in.
  Status step(std::vector<ScannedPage>& pages);
  // Whether the last range that could not be read has lost every copy.
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  // Also those that had no key with the prefix.
  [[nodiscard]] uint64_t pages_read() const { return pages_read_; }

 private:
  struct Position {
    uint32_t range = 0;
    Value key;
  };
  struct Arrivals;

  void ask_more();
  bool is_repeated_folder(std::string_view name);
  void take_arrivals(std::vector<ScannedPage>& pages);

  Endpoint& endpoint_;
  std::string prefix_;
  Duration retry_for_;
  Listed listed_;
  std::set<std::string, std::less<>> folders_;  // Those that have been listed.
  bool is_lost_ = false;
  std::deque<Position> unread_;
  size_t asked_ = 0;
  uint64_t pages_read_ = 0;
  std::shared_ptr<Arrivals> arrivals_;  // Outlives the scanner while pages are on their way.
  Status failure_ = Status::kOk;        // Not reported yet.
};

}  // namespace holdfast::core
