// Compares the checker with a search of every order, on small random histories.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "testing/harness/checker/checker.h"
#include "testing/harness/load/workload.h"

namespace holdfast::harness {
namespace {

using core::Op;
using core::Status;
using core::Version;

constexpr Version kVersionStep = 16;  // Leaves room for the versions of writes that nobody saw.

// The sequential specification of one key.
struct Register {
  Version last = 0;
  std::optional<Fingerprint> value;

  // A write that succeeds takes the version `next`.
  Response apply(const Request& request, Version next) {
    const Version current = value ? last : 0;
    const Response found{
        .status = Status::kOk, .version = current, .value = value.value_or(Fingerprint{})};
    if (request.op == Op::kWait) {
      return current > request.argument ? found : Response{.status = Status::kTimeout};
    }
    if (!value && (request.op == Op::kGet || request.op == Op::kErase)) {
      return {.status = Status::kNotFound};
    }
    if (request.op == Op::kGet) return found;
    if ((request.op == Op::kPutIf || request.op == Op::kEraseIf) && request.argument != current) {
      return {.status = Status::kConflict, .version = current};
    }
    Response done{.status = Status::kOk, .version = next};
    if (request.op == Op::kAdd) {
      if (value && value->size != 8) return {.status = Status::kInvalid};
      value = Fingerprint{found.value.bits + request.argument, 8};
      done.number = static_cast<int64_t>(value->bits);
    } else if (request.op == Op::kErase || request.op == Op::kEraseIf) {
      value.reset();
    } else {
      value = request.value;
    }
    last = next;
    return done;
  }
};

bool is_unresolved(const Record& call) { return call.response.status == Status::kUnknown; }

class Search {
 public:
  explicit Search(const std::vector<Record>& calls) : calls_(calls) {
    for (const Record& call : calls)
      versions_.insert({call.response.version, call.request.argument});
  }

  [[nodiscard]] bool finds_order(uint32_t done = 0, Register state = {}) const {
    Time deadline = core::kNever;
    for (size_t i = 0; i < calls_.size(); ++i) {
      if ((done >> i & 1) == 0) deadline = std::min(deadline, calls_[i].response.end);
    }
    if (deadline == core::kNever) return true;
    for (size_t i = 0; i < calls_.size(); ++i) {
      const Record& call = calls_[i];
      if ((done >> i & 1) != 0 || call.request.begin > deadline) continue;
      // A refused add changes nothing, and the checker does not ask why it was refused.
      if (call.response.status == Status::kInvalid) return finds_order(done | 1U << i, state);
      if (follows(call, done | 1U << i, state)) return true;
    }
    return false;
  }

 private:
  [[nodiscard]] bool follows(const Record& call, uint32_t done, const Register& state) const {
    std::set<Version> choices = {call.response.version};
    if (is_unresolved(call)) (choices = versions_).insert(state.last + 1);
    return std::ranges::any_of(choices, [&](Version version) {
      Register next = state;
      const Response answer = next.apply(call.request, version);
      const bool wrote = answer.status == Status::kOk && core::is_write(call.request.op);
      const bool fits = is_unresolved(call) ? wrote : answer.fields() == call.response.fields();
      return fits && (!wrote || version > state.last) && finds_order(done, next);
    });
  }

  const std::vector<Record>& calls_;
  std::set<Version> versions_;
};

History right_history(Random& random, bool with_unresolved) {
  History history;
  Register state;
  const bool with_adds = random.below(3) == 0;
  const uint64_t count = 2 + random.below(7);
  for (uint64_t i = 1; i <= count; ++i) {
    constexpr std::array kOps{Op::kGet,   Op::kWait,    Op::kPut, Op::kPutIf,
                              Op::kErase, Op::kEraseIf, Op::kAdd};
    Request request{.op = kOps.at(random.below(with_adds ? 7 : 6))};
    if (with_adds && random.below(2) == 0) request.op = Op::kAdd;
    if (request.op == Op::kPut || request.op == Op::kPutIf) request.value = {i, 16};
    request.argument = random.below(2) == 0 ? state.last : random.below(i) * kVersionStep;
    if (request.op == Op::kAdd) request.argument = 1 + random.below(3);
    if (request.op == Op::kEraseIf) request.argument = std::max(request.argument, kVersionStep);
    request.begin = Time(Duration(100 + 10 * i - random.below(25)));
    Record& record = history.records[history.begin("key", request)];
    const bool unresolved = with_unresolved && core::is_write(request.op) && random.below(3) == 0;
    if (unresolved && random.below(2) == 0) continue;
    const Response response = state.apply(request, i * kVersionStep);
    if (unresolved) continue;
    record.response = response;
    record.response.end = Time(Duration(100 + 10 * i + random.below(25)));
  }
  return history;
}

void spoil(History& history, Random& random) {
  Record& call = history.records[random.below(history.records.size())];
  const Record other = history.records[random.below(history.records.size())];
  if (is_unresolved(call)) return;
  const Time end = call.response.end;
  if (random.below(2) == 0) {
    call.request.begin = Time(Duration(90 + random.below(100)));
    call.response.end = call.request.begin + Duration(random.below(20));
    return;
  }
  // Answers the call from some other state.
  Register state{other.response.version};
  if (state.last != 0) {
    state.value = other.request.op == Op::kAdd
                      ? Fingerprint{static_cast<uint64_t>(other.response.number), 8}
                  : core::is_write(other.request.op) ? other.request.value
                                                     : other.response.value;
  }
  call.response = state.apply(call.request, (1 + random.below(9)) * kVersionStep);
  call.response.end = end;
}

std::string listing(const History& history) {
  std::string text;
  for (const Record& call : history.records) text += describe(call) + "\n";
  return text + to_text(check(history));
}

TEST(NaiveTwin, AgreesWhenEveryResultIsKnown) {
  int rejected = 0;
  for (uint64_t seed = 0; seed < 100'000; ++seed) {
    Random random(seed);
    History history = right_history(random, false);
    ASSERT_TRUE(check(history).ok()) << listing(history);
    for (uint64_t left = 1 + random.below(2); left > 0; --left) spoil(history, random);
    const bool right = Search(history.records).finds_order();
    ASSERT_EQ(check(history).ok(), right) << "seed " << seed << "\n" << listing(history);
    rejected += right ? 0 : 1;
  }
  EXPECT_GT(rejected, 30'000);
}

TEST(NaiveTwin, AgreesWithUnresolvedWrites) {
  int wrong = 0;
  for (uint64_t seed = 0; seed < 50'000; ++seed) {
    Random random(seed);
    History history = right_history(random, true);
    ASSERT_TRUE(check(history).ok()) << listing(history);
    spoil(history, random);
    const bool right = Search(history.records).finds_order();
    ASSERT_EQ(check(history).ok(), right) << "seed " << seed << "\n" << listing(history);
    wrong += right ? 0 : 1;
  }
  EXPECT_GT(wrong, 5000);
}

}  // namespace
}  // namespace holdfast::harness
