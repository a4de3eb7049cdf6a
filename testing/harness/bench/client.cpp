#include "testing/harness/bench/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace holdfast::bench {
namespace {

using namespace std::chrono_literals;

// Under Zipf 0.99 these take three fifths of the calls, and their table stays in the cache.
constexpr uint64_t kKeysCheckedForAge = 4096;

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

}  // namespace

Client::Client(std::unique_ptr<Target> target, const harness::WorkloadOptions& load,
               uint32_t writer)
    : target_(std::move(target)),
      keys_(load.keys),
      pattern_(load.max_value_bytes),
      writer_(writer),
      workload_(load, random_.next(), writer),
      floors_(std::min(keys_, kKeysCheckedForAge)) {}

Tally Client::fill(uint32_t writers) {
  const auto start = Clock::now();
  for (uint64_t key = writer_; key < keys_; key += writers) {
    if (pending() >= std::min<size_t>(most_pending() / 4, 256)) drain();
    start_put(take_slot(key, Clock::now()), 0);
  }
  return end_phase(start);
}

Tally Client::closed_loop(Clock::time_point end, uint32_t in_flight, bool batches) {
  const auto start = Clock::now();
  for (auto now = start; now < end; now = Clock::now()) {
    while (pending() < in_flight) start_call(now);
    batches ? drain() : collect(1s);
  }
  return end_phase(start);
}

Tally Client::open_loop(Clock::time_point end, double rate, const std::function<void()>& work) {
  const auto gap = [&] { return length_of(random_.gap(rate)); };
  const auto start = Clock::now();
  auto due = start + gap();
  for (auto now = start; now < end || due < end; now = Clock::now()) {
    for (; due <= now && due < end && pending() < most_pending(); due += gap()) start_call(due);
    if (work) {
      if (pending() > 0) collect(0ns);
      work();
    } else if (pending() == 0) {
      std::this_thread::sleep_until(std::min(due, end));
    } else {
      collect(pending() < most_pending() ? std::min(due, end) - now : 1s);
    }
  }
  return end_phase(start);
}

Tally Client::burst(uint32_t calls) {
  const auto start = Clock::now();
  while (pending() < calls) start_call(start);
  return end_phase(start);
}

Tally Client::bursts(Clock::time_point start, Clock::time_point end, Nanoseconds period,
                     uint32_t calls) {
  for (auto due = start; due < end; due += period) {
    std::this_thread::sleep_until(due);
    while (pending() < calls) start_call(due);
    drain();
    tally_.bursts_ms.push_back(seconds_since(due) * 1e3);
  }
  std::this_thread::sleep_until(end);
  return end_phase(start);
}

// Bounds the client's own memory. A call that has to wait for room is still timed from when it
// was due.
size_t Client::most_pending() const {
  return std::clamp<size_t>((size_t{16} << 20) / pattern_.size(), 4, 1024);
}

uint32_t Client::take_slot(uint64_t key, Clock::time_point due) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.key_name = workload_.key(key);
  slot.key = static_cast<uint32_t>(key);
  slot.due = due;
  return index;
}

void Client::start_put(uint32_t index, uint64_t number) {
  Slot& slot = slots_[index];
  slot.is_put = true;
  slot.put_number = number;
  slot.floor = oldest_open_put_;
  pattern_.fill(slot.value, {slot.key, writer_, number});
  target_->put(index, slot.key_name, slot.value);
}

void Client::start_call(Clock::time_point due) {
  const auto [op, key] = workload_.choose();
  const uint32_t index = take_slot(key, due);
  if (op == core::Op::kPut) {
    start_put(index, oldest_open_put_ + acknowledged_.size());
    acknowledged_.push_back(false);
    return;
  }
  Slot& slot = slots_[index];
  slot.is_put = false;
  slot.floor = key < floors_.size() ? floors_[key] : 0;
  target_->get(index, slot.key_name);
}

void Client::collect(Nanoseconds timeout) {
  target_->collect(std::max(timeout, 0ns), [this](const Answer& answer) { finish(answer); });
}

void Client::finish(const Answer& answer) {
  const Slot& slot = slots_[answer.slot];
  tally_.latency.add(Clock::now() - slot.due);
  free_slots_.push_back(answer.slot);
  const auto note = [&](uint64_t& count, std::string_view problem) {
    ++count;
    if (tally_.first_problem.empty()) {
      tally_.first_problem = fmt::format("{}: {}", slot.key_name, problem);
    }
  };
  if (answer.kind == Answer::Kind::kError) {
    // A failed put may still land at any time, so it stays open.
    note(tally_.errors, answer.bytes);
  } else if (!slot.is_put) {
    const char* fault = fault_in(slot, answer);
    fault != nullptr ? note(tally_.wrong, fault) : void(++tally_.gets);
  } else if (++tally_.puts; slot.put_number != 0) {
    if (slot.key < floors_.size()) floors_[slot.key] = std::max(floors_[slot.key], slot.floor);
    acknowledged_[slot.put_number - oldest_open_put_] = true;
    for (; !acknowledged_.empty() && acknowledged_.front(); ++oldest_open_put_) {
      acknowledged_.pop_front();
    }
  }
}

const char* Client::fault_in(const Slot& slot, const Answer& answer) const {
  if (answer.kind == Answer::Kind::kMissing) return "the key is missing";
  const std::optional<Stamp> stamp = pattern_.check(answer.bytes);
  if (!stamp) return "the value is damaged";
  if (stamp->key != slot.key) return "the value is another key's";
  const bool ordered = stamp->writer == writer_ || stamp->number == 0;
  if (ordered && stamp->number < slot.floor) return "the value is older than an acknowledged put";
  return nullptr;
}

void Client::drain() {
  while (pending() > 0) collect(1s);
}

Tally Client::end_phase(Clock::time_point start) {
  drain();
  tally_.seconds = seconds_since(start);
  // The next phase measures the store's memory, not the buffers of this one.
  slots_.clear();
  free_slots_.clear();
  return std::exchange(tally_, {});
}

}  // namespace holdfast::bench
