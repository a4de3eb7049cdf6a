#include "api/erase_prefix.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "api/failure.h"
#include "api/scanner.h"
#include "api/session.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWindowCalls = 4096;
// Every key is promised to be usable again within this time of a failure.
constexpr auto kPatience = 30s;

// Keys of one range that are erased by one write, whose value stays small.
using List = std::span<const ItemView>;

std::vector<List> lists_of(std::span<const ScannedPage> pages) {
  constexpr size_t kMostBytesBesideKey = 12;
  constexpr size_t kListBytes = kLargeValueBytes - kMaxKeyBytes - 2 * kMostBytesBesideKey;
  std::vector<List> lists;
  for (const ScannedPage& page : pages) {
    const List items = page.items;
    for (size_t next = 0; next < items.size();) {
      const size_t first = next;
      for (size_t bytes = 0; next < items.size() && bytes < kListBytes; ++next) {
        bytes += items[next].key.size() + kMostBytesBesideKey;
      }
      lists.push_back(items.subspan(first, next - first));
    }
  }
  return lists;
}

Call call_to_erase(List list) {
  std::vector<FingerprintView> keys;
  keys.reserve(list.size());
  for (const ItemView& item : list) keys.push_back({item.key, item.version});
  return {.op = Op::kEraseIf,
          .key = std::string(list.front().key),
          .value = Value::or_refused(encoded_size(keys), [&] { return encode_value(keys); })};
}

class Eraser {
 public:
  Eraser(Endpoint& endpoint, const CallOptions& options) : endpoint_(endpoint), options_(options) {}

  int64_t run(Scanner& scanner) {
    std::vector<ScannedPage> pages;
    for (Status status{}; (status = scanner.step(pages)) != Status::kNotFound;) {
      if (status != Status::kOk && scanner.is_lost() && options_.knows_lost) {
        throw Failure(HOLDFAST_LOST);
      }
      if (status != Status::kOk) tolerate(status);
      erase_singly(erase_in_lists(lists_of(pages)));
    }
    return erased_;
  }

 private:
  struct Target {
    const ItemView* item;
    bool maybe_erased = false;
  };

  // Returns the keys of the lists that failed. A list takes memory, which a full job may lack.
  std::vector<Target> erase_in_lists(const std::vector<List>& lists) {
    std::vector<Call> calls;
    calls.reserve(lists.size());
    for (const List list : lists) calls.push_back(call_to_erase(list));
    std::vector<Outcome> outcomes(calls.size());
    if (!calls.empty()) endpoint_.run(calls, outcomes);
    std::vector<Target> open;
    for (size_t index = 0; index < lists.size(); ++index) {
      const Status status = outcomes[index].status;
      if (status == Status::kOk || status == Status::kConflict) {
        erased_ += outcomes[index].number;
        last_progress_ = Clock::now();
      } else {
        for (const ItemView& item : lists[index])
          open.push_back({&item, status == Status::kUnknown});
      }
    }
    return open;
  }

  // Keys come range by range. Each window takes some from all, so that all work at once.
  void erase_singly(const std::vector<Target>& all) {
    const size_t windows = (all.size() + kWindowCalls - 1) / kWindowCalls;
    for (size_t window = 0; window < windows; ++window) {
      std::vector<Target> targets;
      for (size_t at = window; at < all.size(); at += windows) targets.push_back(all[at]);
      erase(std::move(targets));
    }
  }

  // Each erase names the version that the scan saw, so one that is repeated, or lands after the
  // task has ended, cannot take a newer value with it.
  void erase(std::vector<Target> targets) {
    while (!targets.empty()) {
      std::vector<Call> calls;
      calls.reserve(targets.size());
      for (const Target& target : targets) {
        calls.push_back({.op = Op::kEraseIf,
                         .key = std::string(target.item->key),
                         .argument = target.item->version});
      }
      std::vector<Outcome> outcomes(calls.size());
      endpoint_.run(calls, outcomes);
      targets = still_open(targets, outcomes);
    }
  }

  std::vector<Target> still_open(std::span<const Target> targets,
                                 std::span<const Outcome> outcomes) {
    std::vector<Target> open;
    Status failure = Status::kOk;
    for (size_t index = 0; index < targets.size(); ++index) {
      const auto& [item, maybe_erased] = targets[index];
      const Status status = outcomes[index].status;
      if (outcomes[index].is_lost && options_.knows_lost) throw Failure(HOLDFAST_LOST);
      if (status == Status::kOk || status == Status::kConflict || status == Status::kNotFound) {
        if (status == Status::kOk || (maybe_erased && outcomes[index].version == 0)) ++erased_;
        last_progress_ = Clock::now();
      } else {
        open.push_back({item, maybe_erased || status == Status::kUnknown});
        failure = status;
      }
    }
    if (failure != Status::kOk) tolerate(failure);
    return open;
  }

  void tolerate(Status status) const {
    if (status == Status::kClosed) throw Failure(HOLDFAST_CLOSED);
    const Duration patience = std::max<Duration>(kPatience, options_.retry_for);
    if (std::chrono::ceil<Duration>(Clock::now() - last_progress_) > patience) {
      throw Failure(HOLDFAST_UNAVAILABLE,
                    fmt::format("erased {} keys, but others were unavailable for {} s; see "
                                "`holdfast status`, then erase the prefix again",
                                erased_, patience / 1s));
    }
    std::this_thread::sleep_for(20ms);
  }

  Endpoint& endpoint_;
  CallOptions options_;
  int64_t erased_ = 0;
  Clock::time_point last_progress_ = Clock::now();
};

}  // namespace

int64_t erase_prefix(Endpoint& endpoint, uint32_t ranges, const std::string& prefix,
                     const CallOptions& options) {
  Scanner scanner(endpoint, ranges, prefix);
  return Eraser(endpoint, options).run(scanner);
}

}  // namespace holdfast::core
