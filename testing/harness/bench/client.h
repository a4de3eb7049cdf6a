#pragma once

#include <deque>
#include <random>
#include <string>
#include <vector>

#include "testing/harness/bench/tally.h"
#include "testing/harness/bench/target.h"
#include "testing/harness/bench/value_pattern.h"
#include "testing/harness/load/workload.h"

namespace holdfast::bench {

// One thread's calls: draws them, sends them to a target, and times and checks each answer.
class Client {
 public:
  // `load` has only gets and puts, of values of one size.
  Client(std::unique_ptr<Target> target, const harness::WorkloadOptions& load, uint32_t writer);

  // Each loop returns once all its calls are answered.

  // Puts the keys `writer`, `writer + writers`, ... once each.
  Tally fill(uint32_t writers);
  // Keeps `in_flight` calls going. With `batches`, waits for them all before it starts more.
  Tally closed_loop(Clock::time_point end, uint32_t in_flight, bool batches);
  // Starts calls at random moments, `rate` a second, however slow the answers are, and times each
  // from when it was due. If there is `work`, it is done over and over between calls.
  Tally open_loop(Clock::time_point end, double rate, const std::function<void()>& work = {});
  Tally burst(uint32_t calls);
  // Starts `calls` at once at `start`, and again after every `period`.
  Tally bursts(Clock::time_point start, Clock::time_point end, Nanoseconds period, uint32_t calls);

 private:
  struct Slot {
    std::string key_name;
    std::string value;
    uint32_t key = 0;
    uint64_t put_number = 0;  // 0 for a get and for the first fill.
    bool is_put = false;
    uint64_t floor = 0;  // See floors_.
    Clock::time_point due;
  };

  [[nodiscard]] size_t pending() const { return slots_.size() - free_slots_.size(); }
  [[nodiscard]] size_t most_pending() const;
  uint32_t take_slot(uint64_t key, Clock::time_point due);
  void start_put(uint32_t index, uint64_t number);
  void start_call(Clock::time_point due);
  void collect(Nanoseconds timeout);
  void finish(const Answer& answer);
  [[nodiscard]] const char* fault_in(const Slot& slot, const Answer& answer) const;
  void drain();
  Tally end_phase(Clock::time_point start);

  std::unique_ptr<Target> target_;
  uint64_t keys_;
  ValuePattern pattern_;
  uint32_t writer_;
  harness::Random random_{std::random_device{}()};
  harness::Workload workload_;
  std::deque<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  Tally tally_;

  // Whether each put from number oldest_open_put_ on has been acknowledged.
  std::deque<bool> acknowledged_;
  uint64_t oldest_open_put_ = 1;
  // For each of the hottest keys: this writer's puts below this number were acknowledged before
  // a put to the key began that has been acknowledged too. A get that returns one is stale.
  std::vector<uint64_t> floors_;
};

}  // namespace holdfast::bench
