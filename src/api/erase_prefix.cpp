#include "api/erase_prefix.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "api/failure.h"
#include "api/scanner.h"
#include "api/session.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWindowCalls = 4096;
// Every key is promised to be usable again within this time of a failure.
constexpr auto kPatience = 30s;

class Eraser {
 public:
  Eraser(Endpoint& endpoint, const CallOptions& options) : endpoint_(endpoint), options_(options) {}

  int64_t run(Scanner& scanner) {
    std::vector<Item> items;
    for (Status status{}; (status = scanner.step(items)) != Status::kNotFound;) {
      if (status != Status::kOk && scanner.is_lost() && options_.knows_lost) {
        throw Failure(HOLDFAST_LOST);
      }
      if (status != Status::kOk) tolerate(status);
      // Items come range by range. Each window takes some from all, so that all work at once.
      const size_t windows = (items.size() + kWindowCalls - 1) / kWindowCalls;
      for (size_t window = 0; window < windows; ++window) {
        std::vector<Target> targets;
        for (size_t at = window; at < items.size(); at += windows) targets.push_back({&items[at]});
        erase(std::move(targets));
      }
    }
    return erased_;
  }

 private:
  struct Target {
    const Item* item;
    bool maybe_erased = false;
  };

  // Each erase names the version that the scan saw, so one that is repeated, or lands after the
  // task has ended, cannot take a newer value with it.
  void erase(std::vector<Target> targets) {
    while (!targets.empty()) {
      std::vector<Call> calls;
      calls.reserve(targets.size());
      for (const Target& target : targets) {
        calls.push_back(
            {.op = Op::kEraseIf, .key = target.item->key, .argument = target.item->version});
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
