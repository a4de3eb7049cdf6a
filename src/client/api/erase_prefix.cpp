#include "client/api/erase_prefix.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <thread>

#include "base/log_keys.h"
#include "base/memory_reserve.h"
#include "client/api/failure.h"
#include "client/api/scanner.h"
#include "client/api/session.h"
#include "client/api/session_client.h"
#include "client/recipes/hidden_keys.h"
#include "client/recipes/recipe_remains.h"
#include "protocol/flow/deadlines.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWindowCalls = 4096;
constexpr size_t kErasedPagesAtOnce = 32;

// Keys of one range that are erased by one write, whose value stays small. Either all are
// records of logs, or none is.
using List = std::span<const ItemView>;

std::vector<List> lists_of(List items) {
  constexpr size_t kMostBytesBesideKey = 12;
  constexpr size_t kListBytes = kLargeValueBytes - kMaxKeyBytes - 2 * kMostBytesBesideKey;
  std::vector<List> lists;
  for (size_t next = 0; next < items.size();) {
    const size_t first = next;
    for (size_t bytes = 0; next < items.size() && bytes < kListBytes; ++next) {
      if (is_record_key(items[next].key) != is_record_key(items[first].key)) break;
      bytes += items[next].key.size() + kMostBytesBesideKey;
    }
    lists.push_back(items.subspan(first, next - first));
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
  Eraser(Endpoint& endpoint, const CallOptions& options, Duration patience)
      : endpoint_(endpoint), options_(options), patience_(std::max(patience, options.retry_for)) {}

  // The scan goes on while earlier pages are erased, so that all ranges work at once.
  // Returns how many keys all its runs have erased.
  int64_t run(Scanner& scanner, absl::FunctionRef<bool(const ItemView&)> spares) {
    std::vector<ScannedPage> pages;
    uint64_t pages_read = 0;
    for (Status status{}; (status = scanner.step(pages)) != Status::kNotFound;) {
      if (scanner.pages_read() > pages_read) failing_since_.reset();
      pages_read = scanner.pages_read();
      if (status != Status::kOk) {
        finish_until(0);
        if (scanner.is_lost() && options_.knows_lost) throw Failure(HOLDFAST_LOST);
        tolerate(status);
      }
      for (ScannedPage& page : pages) {
        std::erase_if(page.items, spares);
        if (!page.items.empty()) start(std::move(page));
        finish_until(reserve::is_drawn_on() ? 0 : kErasedPagesAtOnce);
      }
    }
    finish_until(0);
    return erased_;
  }

  // The records that later runs erase are among these.
  void count_logs(int64_t keys) {
    erased_ += keys;
    counts_records_ = false;
  }

  void persist(absl::FunctionRef<void()> work) {
    while (true) {
      try {
        return work();
      } catch (const CallFailed& failed) {
        if (failed.is_interruption || !ran_out_of_time(failed.outcome)) throw;
        tolerate(failed.outcome.status);
      }
    }
  }

 private:
  using Target = const ItemView*;

  // Touched only under the endpoint's lock. It may outlive the eraser.
  struct Answers {
    std::vector<Outcome> outcomes;
    size_t awaited;
  };

  struct StartedPage {
    ScannedPage page;
    std::vector<List> lists;
    std::shared_ptr<Answers> answers;
  };

  void start(ScannedPage page) {
    std::vector<List> lists = lists_of(page.items);
    std::vector<Call> calls;
    calls.reserve(lists.size());
    for (const List list : lists) calls.push_back(call_to_erase(list));
    const auto answers = std::make_shared<Answers>(
        Answers{std::vector<Outcome>(calls.size(), {Status::kUnknown}), calls.size()});
    started_.push_back({std::move(page), std::move(lists), answers});
    with_source_of(calls, [&](const CallSource& source) {
      endpoint_.start(source, [answers](size_t index, Outcome&& outcome) {
        answers->outcomes[index] = std::move(outcome);
        --answers->awaited;
      });
    });
  }

  // A list takes memory, which a full job may lack. So the keys of one that fails go singly.
  void finish_until(size_t pages_left) {
    if (started_.size() <= pages_left) return;
    std::vector<Target> open;
    size_t finished = 0;
    // After a failure all pages are finished, so that the single erases spread over their ranges.
    for (; finished + (open.empty() ? pages_left : 0) < started_.size(); ++finished) {
      await(started_[finished], open);
    }
    erase_singly(open);
    started_.erase(started_.begin(), started_.begin() + static_cast<ptrdiff_t>(finished));
  }

  // Adds the keys of the lists that failed to `open`.
  void await(const StartedPage& started, std::vector<Target>& open) {
    while (!endpoint_.drive([&] { return started.answers->awaited == 0; }, kLongestCall)) continue;
    for (size_t index = 0; index < started.lists.size(); ++index) {
      const List list = started.lists[index];
      const Outcome outcome = settled(started.answers->outcomes[index], list.front().key);
      if (outcome.status == Status::kOk || outcome.status == Status::kConflict) {
        count(list.front().key, outcome.number);
        failing_since_.reset();
      } else {
        for (const ItemView& item : list) open.push_back(&item);
      }
    }
  }

  // A key's absence does not tell who erased it, so only an erase's own outcome is counted.
  Outcome settled(Outcome outcome, std::string_view key) {
    const uint64_t ticket = outcome.ticket;
    if (outcome.status != Status::kUnknown) return outcome;
    while (true) {
      outcome = endpoint_.run({.op = Op::kSettle, .argument = ticket});
      if (outcome.status == Status::kClosed) throw Failure(HOLDFAST_CLOSED);
      if (outcome.status == Status::kInvalid) {
        throw Failure(HOLDFAST_UNAVAILABLE,
                      "the outcome of some erases can no longer be known; erase the prefix again");
      }
      if (outcome.status != Status::kUnknown && outcome.status != Status::kUnavailable)
        return outcome;
      if (options_.knows_lost && endpoint_.run({.key = std::string(key)}).is_lost) {
        throw Failure(HOLDFAST_LOST);
      }
      tolerate(outcome.status);
    }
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
      for (const Target target : targets) {
        calls.push_back(
            {.op = Op::kEraseIf, .key = std::string(target->key), .argument = target->version});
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
      const Outcome outcome = settled(outcomes[index], targets[index]->key);
      const Status status = outcome.status;
      if (outcome.is_lost && options_.knows_lost) throw Failure(HOLDFAST_LOST);
      is_below_floor_ = is_refused_below_floor(outcome);
      if (status == Status::kOk || status == Status::kConflict || status == Status::kNotFound) {
        if (status == Status::kOk) count(targets[index]->key, 1);
        failing_since_.reset();
      } else {
        open.push_back(targets[index]);
        failure = status;
      }
    }
    if (failure != Status::kOk) tolerate(failure);
    return open;
  }

  void count(std::string_view key, int64_t keys) {
    if (counts_records_ || !is_record_key(key)) erased_ += keys;
  }

  void tolerate(Status status) {
    if (status == Status::kClosed) throw Failure(HOLDFAST_CLOSED);
    if (!failing_since_) failing_since_ = Clock::now();
    if (-time_until(*failing_since_) > patience_) {
      throw Failure(HOLDFAST_UNAVAILABLE,
                    fmt::format("erased {} keys, but others were unavailable for {} s{}; see "
                                "`holdfast status`, then erase the prefix again",
                                erased_, patience_ / 1s,
                                is_below_floor_ ? ", as too many ranks have gone" : ""));
    }
    std::this_thread::sleep_for(20ms);
  }

  Endpoint& endpoint_;
  CallOptions options_;
  Duration patience_;
  std::deque<StartedPage> started_;
  int64_t erased_ = 0;
  bool counts_records_ = true;
  bool is_below_floor_ = false;                     // By the last erase of a single key.
  std::optional<Clock::time_point> failing_since_;  // With no progress in between.
};

}  // namespace

int64_t erase_prefix(Endpoint& endpoint, uint32_t ranges, const std::string& prefix,
                     const CallOptions& options, Duration patience, ArrayRemains& remains) {
  Scanner scanner(endpoint, ranges, prefix);
  return Eraser(endpoint, options, patience).run(scanner, [&](const ItemView& item) {
    return is_of_shorter_name(item.key, prefix) || remains.take(item.key);
  });
}

int64_t erase_prefix(Session& session, const std::string& prefix, Duration retry_for) {
  ArrayRemains remains;
  RecipeRemains recipes(prefix);
  Scanner scanner(session.endpoint(), session.ranges(), prefix);
  Eraser eraser(session.endpoint(), session.call_options(),
                std::max(SessionClient::kPatienceOfTasks, retry_for));
  int64_t erased = eraser.run(scanner, [&](const ItemView& item) {
    return is_of_shorter_name(item.key, prefix) || recipes.defers(item.key, item.version) ||
           remains.take(item.key);
  });
  SessionClient client(session, SessionClient::Caller::kTask);
  eraser.persist([&] { recipes.erase_roots(client); });
  if (recipes.has_deferred()) {
    eraser.count_logs(recipes.keys_of_ended_logs());
    Scanner second(session.endpoint(), session.ranges(), prefix);
    erased = eraser.run(second, [&](const ItemView& item) {
      return !recipes.was_deferred(item.key, item.version) || remains.take(item.key);
    });
  }
  remains.free(client);
  eraser.persist([&] { recipes.erase_strays(client); });
  return erased;
}

}  // namespace holdfast::core
