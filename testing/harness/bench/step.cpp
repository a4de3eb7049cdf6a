#include "testing/harness/bench/step.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>
#include <thread>
#include <utility>

namespace holdfast::bench {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBlocksReadInAStep = 4;

}  // namespace

Stepper::Stepper(std::unique_ptr<Target> target, const Plan& plan, uint32_t rank, uint32_t size)
    : target_(std::move(target)),
      rank_(rank),
      size_(size),
      ledger_calls_(plan.in_flight),
      pattern_(plan.block_bytes),
      partners_(Plan{.keys = size, .skew = plan.skew}.load(), std::random_device{}(), rank) {}

Tally Stepper::run_until(Clock::time_point end, Client& ledger) {
  using Seconds = std::chrono::duration<double>;
  const auto start = Clock::now();
  for (bool goes_on = true; goes_on;) {
    const auto began = Clock::now();
    ++step_;
    write_block();
    tally_.merge(ledger.burst(ledger_calls_));
    goes_on = pass_flag(end);
    read_blocks();
    tally_.bursts_ms.push_back(Seconds(Clock::now() - began).count() * 1e3);
  }
  tally_.seconds = Seconds(Clock::now() - start).count();
  return std::exchange(tally_, {});
}

// Two keys take turns. Nobody writes the step after next before all have read this one's blocks.
std::string Stepper::block_key(uint32_t rank) const {
  return fmt::format("step/block/{}/{}", step_ % 2, rank);
}

void Stepper::write_block() {
  pattern_.fill(block_, {rank_, rank_, step_});
  call(Kind::kPut, {block_key(rank_)}, block_, [&](const Answer&) { ++tally_.puts; });
}

bool Stepper::pass_flag(Clock::time_point end) {
  const auto done_key = [&](uint32_t rank) { return fmt::format("step/{}/done/{}", step_, rank); };
  const std::string flag = fmt::format("step/{}/flag", step_);
  const auto ignore = [](const Answer&) {};
  bool goes_on = false;
  if (rank_ == 0) {
    std::vector<std::string> keys;
    for (uint32_t rank = 1; rank < size_; ++rank) keys.push_back(done_key(rank));
    call(Kind::kWait, keys, {}, ignore);
    goes_on = Clock::now() < end;
    call(Kind::kPut, {flag}, goes_on ? "more" : "last", ignore);
  } else {
    call(Kind::kPut, {done_key(rank_)}, "done", ignore);
    call(Kind::kWait, {flag}, {}, [&](const Answer& answer) { goes_on = answer.bytes == "more"; });
  }
  return goes_on;
}

// Other blocks are the popular ones in each step.
void Stepper::read_blocks() {
  std::vector<uint32_t> owners;
  std::vector<std::string> keys;
  while (keys.size() < kBlocksReadInAStep) {
    const auto [op, choice] = partners_.choose();
    keys.push_back(block_key(owners.emplace_back((choice + step_) % size_)));
  }
  call(Kind::kGet, keys, {}, [&](const Answer& answer) {
    const uint32_t owner = owners[answer.slot];
    if (pattern_.check(answer.bytes) == Stamp{owner, owner, step_}) {
      ++tally_.gets;
    } else {
      note(tally_.wrong, keys[answer.slot], "the block is missing, damaged or of another step");
    }
  });
}

void Stepper::call(Kind kind, const std::vector<std::string>& keys, std::string_view value,
                   Target::OnAnswer on_done) {
  std::vector<uint32_t> open(keys.size());
  std::iota(open.begin(), open.end(), 0);
  const auto start = [&](uint32_t slot) {
    if (kind == Kind::kGet) target_->get(slot, keys[slot]);
    if (kind == Kind::kPut) target_->put(slot, keys[slot], value);
    if (kind == Kind::kWait) target_->wait(slot, keys[slot]);
  };
  for (const auto limit = Clock::now() + 10min; !open.empty();) {
    if (Clock::now() > limit) throw std::runtime_error("stuck for 10 minutes at " + keys[open[0]]);
    std::ranges::for_each(open, start);
    for (size_t left = std::exchange(open, {}).size(); left > 0;) {
      target_->collect(1s, [&](const Answer& answer) {
        --left;
        const bool failed = answer.kind == Answer::Kind::kError;
        if (failed) note(tally_.errors, keys[answer.slot], answer.bytes);
        const bool is_early = kind == Kind::kWait && answer.kind == Answer::Kind::kMissing;
        failed || is_early ? open.push_back(answer.slot) : on_done(answer);
      });
    }
    if (!open.empty()) std::this_thread::sleep_for(2ms);
  }
}

void Stepper::note(uint64_t& count, std::string_view key, std::string_view problem) {
  ++count;
  if (tally_.first_problem.empty()) tally_.first_problem = fmt::format("{}: {}", key, problem);
}

}  // namespace holdfast::bench
