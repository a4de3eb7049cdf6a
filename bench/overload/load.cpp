#include "bench/overload/load.h"

#include <thread>

#include "testing/harness/load/histogram.h"
#include "testing/harness/load/workload.h"

namespace holdfast::bench {
namespace {

constexpr double kDeadline = 2;  // A later answer is not goodput.
constexpr double kGiveUp = 4;    // How long after the last call began its answer is awaited.
constexpr double kLongestNap = 0.01;
// A caller that cannot make its calls as fast as they fall due sheds those that are this far
// behind. Else its own backlog would make every call late, whatever the store does.
constexpr double kMostLag = 0.25;
// Answers are taken between turns, so the turns of a steady load are kept short.
constexpr size_t kTurnCalls = 4096;
constexpr size_t kTurnBytes = 16 << 20;
constexpr size_t kSubmitBytes = 1 << 30;

class Offer {
 public:
  Offer(const Load& load, const Keys& keys, Target& target)
      : load_(load), keys_(keys), target_(target), random_(load.seed), next_due_(load.start) {
    const size_t size = std::max<size_t>(keys.value_size, 1);
    turn_ = load.count > 0 ? kSubmitBytes / size : std::clamp(kTurnBytes / size, 1UL, kTurnCalls);
    if (load.rate > 0) next_due_ += random_.gap(load.rate);
  }

  Outcomes run() {
    std::this_thread::sleep_for(length_of(load_.start - seconds_now()));
    for (double now = seconds_now();; now = seconds_now()) {
      const bool offering = is_offering(now);
      if (!offering && (in_flight() == 0 || now > last_begun_ + kGiveUp)) break;
      if (offering) load_.rate > 0 ? begin_due(now) : top_up(now);
      const double nap = offering && load_.rate > 0 ? next_due_ - now : kLongestNap;
      const Nanoseconds timeout = length_of(std::clamp(nap, 0.0, kLongestNap));
      if (in_flight() == 0)
        std::this_thread::sleep_for(timeout);
      else
        target_.collect(timeout, [this](const Answer& answer) { take(answer); });
    }
    for (const Call& call : calls_) {
      if (call.in_flight) record(call, "unanswered");
    }
    outcomes_.p99 = std::chrono::duration<double>(latencies_.quantile(0.99)).count();
    outcomes_.ended = seconds_now();
    return outcomes_;
  }

 private:
  struct Call {
    double due;
    double begun;
    uint32_t key;
    bool in_flight;
  };

  [[nodiscard]] size_t in_flight() const { return calls_.size() - free_slots_.size(); }
  [[nodiscard]] bool has_calls_left() const { return load_.count == 0 || begun_ < load_.count; }

  [[nodiscard]] bool is_offering(double now) const {
    const double quiet_since = std::max(load_.start, outcomes_.last_trouble);
    if (load_.quiet > 0 && in_flight() == 0 && now > quiet_since + load_.quiet) return false;
    return has_calls_left() && now < load_.start + load_.seconds;
  }

  void top_up(double now) {
    for (size_t made = 0; made < turn_ && in_flight() < load_.depth && has_calls_left(); ++made) {
      begin(now, now);
    }
  }

  void begin_due(double now) {
    uint64_t shed = 0;
    for (size_t made = 0; made < turn_ && next_due_ <= now; next_due_ += random_.gap(load_.rate)) {
      if (in_flight() < load_.depth && now - next_due_ < kMostLag) {
        begin(next_due_, now);
        ++made;
      } else {
        outcomes_.last_trouble = next_due_;
        ++shed;
      }
    }
    if (shed > 0) outcomes_.count("shed", shed);
  }

  void begin(double due, double now) {
    const size_t keys = keys_.names.size();
    const auto key = static_cast<uint32_t>(load_.count > 0 ? begun_ % keys : random_.below(keys));
    if (free_slots_.empty()) {
      free_slots_.push_back(static_cast<uint32_t>(calls_.size()));
      calls_.emplace_back();
    }
    const uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    calls_[slot] = {due, now, key, true};
    ++begun_;
    last_begun_ = now;
    load_.puts ? target_.put(slot, keys_.names[key], keys_.values[key])
               : target_.get(slot, keys_.names[key]);
  }

  void take(const Answer& answer) {
    Call& call = calls_[answer.slot];
    if (answer.kind == Answer::Kind::kError) {
      record(call, answer.bytes);
    } else {
      const bool found = answer.kind == Answer::Kind::kDone;
      record(call,
             found && (load_.puts || answer.bytes == keys_.values[call.key]) ? "ok" : "wrong");
    }
    call.in_flight = false;
    free_slots_.push_back(answer.slot);
  }

  void record(const Call& call, std::string_view ending) {
    const double now = seconds_now();
    const double latency = now - call.due;
    if (ending == "ok" && latency > kDeadline) ending = "late";
    outcomes_.count(ending);
    latencies_.add(length_of(latency));
    outcomes_.longest = std::max(outcomes_.longest, now - call.begun);
    if (ending != "ok" || latency > load_.prompt) {
      outcomes_.last_trouble = std::max(outcomes_.last_trouble, call.due);
    }
    if (ending != "ok") return;
    const auto tick = static_cast<size_t>((now - load_.start) / load_.tick);
    if (tick >= outcomes_.ticks.size()) outcomes_.ticks.resize(tick + 1);
    ++outcomes_.ticks[tick];
  }

  const Load& load_;
  const Keys& keys_;
  Target& target_;
  harness::Random random_;
  double next_due_;
  size_t turn_;
  uint64_t begun_ = 0;
  double last_begun_ = 0;
  std::vector<Call> calls_;  // By slot.
  std::vector<uint32_t> free_slots_;
  harness::Histogram latencies_;
  Outcomes outcomes_;
};

}  // namespace

Outcomes offer(const Load& load, const Keys& keys, Target& target) {
  return Offer(load, keys, target).run();
}

}  // namespace holdfast::bench
