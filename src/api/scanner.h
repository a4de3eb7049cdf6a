#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "runtime/endpoint.h"

namespace holdfast::core {

// Lists the keys with a prefix, reading several ranges at a time. Not thread-safe.
class Scanner {
 public:
  Scanner(Endpoint& endpoint, uint32_t ranges, std::string prefix, Duration retry_for = {});

  // Replaces `items` with the next keys, perhaps none, within 2 s. Returns kOk, kNotFound once
  // every range has been read to its end, or why a range could not be read. A later step tries it
  // again.
  Status step(std::vector<Item>& items);
  // Where each page ends in the last step's items. A page's keys are all of one range.
  [[nodiscard]] const std::vector<size_t>& page_ends() const { return page_ends_; }
  // Whether the last range that could not be read has lost every copy.
  [[nodiscard]] bool is_lost() const { return is_lost_; }

 private:
  struct Position {
    uint32_t range = 0;
    uint64_t from = 0;
    Value key;
  };
  struct Arrivals;

  void ask_more();
  void take_arrivals(std::vector<Item>& items);

  Endpoint& endpoint_;
  std::string prefix_;
  Duration retry_for_;
  bool is_lost_ = false;
  std::deque<Position> unread_;
  std::vector<size_t> page_ends_;
  size_t asked_ = 0;
  std::shared_ptr<Arrivals> arrivals_;  // Outlives the scanner while pages are on their way.
  Status failure_ = Status::kOk;        // Not reported yet.
};

}  // namespace holdfast::core
