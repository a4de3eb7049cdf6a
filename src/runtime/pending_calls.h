#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "wire/call.h"

namespace holdfast::core {

// The outcome of a call that was given up: a write may have happened, and anything else is `rest`.
inline Outcome given_up(Op op, Status rest) {
  return {.status = is_write(op) ? Status::kUnknown : rest};
}

// How much longer than other calls this one may take.
inline Duration own_timeout(const Call& call) {
  return call.op == Op::kWait || call.op == Op::kClose ? call.timeout : Duration{};
}

// The calls that have begun and not yet ended, and who is to hear of each.
class PendingCalls {
 public:
  using Done = std::function<void(size_t index, Outcome&&)>;

  CallId add(Op op, std::shared_ptr<const Done> done, size_t index) {
    calls_.emplace(++last_id_, Entry{std::move(done), index, op});
    return last_id_;
  }

  // Does nothing for a call that has ended.
  void complete(CallId id, Outcome&& outcome) {
    if (auto node = calls_.extract(id))
      (*node.mapped().done)(node.mapped().index, std::move(outcome));
  }

  // Ends the calls that report to `done`, or all calls if it is null.
  void give_up(const Done* done, Status status) {
    std::vector<std::pair<CallId, Op>> chosen;
    for (const auto& [id, entry] : calls_) {
      if (done == nullptr || entry.done.get() == done) chosen.emplace_back(id, entry.op);
    }
    for (const auto& [id, op] : chosen) complete(id, given_up(op, status));
  }

 private:
  struct Entry {
    std::shared_ptr<const Done> done;
    size_t index;
    Op op;
  };

  CallId last_id_ = 0;
  absl::flat_hash_map<CallId, Entry> calls_;
};

}  // namespace holdfast::core
