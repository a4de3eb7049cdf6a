#pragma once

#include <functional>

#include "client/recipes/shared_record.h"

namespace holdfast::core {

struct PageSpan {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool operator==(const PageSpan&) const = default;
};

// Which of a ledger's pages are finished, as a tree of bit masks. It lets a process skip them, and
// learn that all are, without reading them. A missing mark only costs a look at the page.
class DoneTree {
 public:
  // `on_created` is told of each key that this process has brought into being.
  DoneTree(Client& client, std::string prefix, uint64_t pages,
           std::function<void(const std::string& key)> on_created);

  // Returns whether that was the last.
  bool mark(uint64_t page) { return mark(0, page); }
  std::optional<uint64_t> first_unmarked(PageSpan span) {
    return first_unmarked(0, span.begin, span.end);
  }
  std::vector<uint64_t> all_unmarked(uint64_t end = UINT64_MAX);

 private:
  struct Node {
    uint32_t marks = 0;
    HOLDFAST_FIELDS(marks)
  };

  // Level 0 is the pages, and the last level the root.
  bool mark(size_t level, uint64_t index);
  std::optional<uint64_t> first_unmarked(size_t level, uint64_t index, uint64_t end);
  [[nodiscard]] SharedRecord<Node> node(size_t level, uint64_t index) const;
  [[nodiscard]] uint32_t children_of(size_t level, uint64_t index) const;  // As a mask.

  Client& client_;
  std::string prefix_;
  std::vector<uint64_t> widths_;  // By level.
  std::function<void(const std::string&)> on_created_;
};

}  // namespace holdfast::core
