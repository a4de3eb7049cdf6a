#include <gmock/gmock.h>

#include <map>
#include <thread>

#include "testing/harness/bench/client.h"

namespace holdfast::bench {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

enum class Flaw { kNone, kForgets, kIgnoresOverwrites, kFlipsABit, kMixesKeys, kFails, kStalls };

// A store in memory, which applies the calls in flight in reverse.
class FakeStore : public Target {
 public:
  explicit FakeStore(Flaw flaw) : flaw_(flaw) {}

  void get(uint32_t slot, std::string_view key) override { calls_.push_back({slot, key, {}}); }
  void put(uint32_t slot, std::string_view key, std::string_view value) override {
    calls_.push_back({slot, key, value});
  }
  void collect(Nanoseconds /*timeout*/, OnAnswer on_answer) override {
    for (; !calls_.empty(); calls_.pop_back()) {
      const auto [slot, key, value] = calls_.back();
      std::string& stored = items_[std::string(key)];
      if (!value.empty()) {
        if (stored.empty() || flaw_ != Flaw::kIgnoresOverwrites) stored = value;
        on_answer({slot});
        continue;
      }
      if (flaw_ == Flaw::kStalls && !std::exchange(stalled_, true)) {
        std::this_thread::sleep_for(100ms);
      }
      std::string answer = flaw_ == Flaw::kMixesKeys ? items_.begin()->second : stored;
      if (flaw_ == Flaw::kFlipsABit) answer.back() ^= 1;
      on_answer({slot,
                 flaw_ == Flaw::kForgets ? Answer::Kind::kMissing
                 : flaw_ == Flaw::kFails ? Answer::Kind::kError
                                         : Answer::Kind::kDone,
                 answer});
    }
  }

 private:
  struct Queued {
    uint32_t slot;
    std::string_view key;
    std::string_view value;
  };
  Flaw flaw_;
  bool stalled_ = false;
  std::vector<Queued> calls_;
  std::map<std::string, std::string> items_;
};

Client filled_client(Flaw flaw) {
  Client client(std::make_unique<FakeStore>(flaw),
                {.keys = 20, .min_value_bytes = 5000, .max_value_bytes = 5000}, 0);
  EXPECT_EQ(client.fill(1).puts, 20);
  return client;
}

Tally load(Flaw flaw) {
  const auto start = Clock::now();
  return filled_client(flaw).bursts(start, start + 50us, 1us, 32);
}

TEST(Client, AcceptsAnyOrderOfConcurrentCalls) {
  const Tally tally = load(Flaw::kNone);
  EXPECT_EQ(tally.gets + tally.puts, 50 * 32);
  EXPECT_EQ(tally.first_problem, "");
}

TEST(Client, NoticesEachKindOfWrongAnswer) {
  for (const auto& [flaw, words] : std::map<Flaw, const char*>{{Flaw::kForgets, "missing"},
                                                               {Flaw::kIgnoresOverwrites, "older"},
                                                               {Flaw::kFlipsABit, "damaged"},
                                                               {Flaw::kMixesKeys, "another key"}}) {
    const Tally tally = load(flaw);
    EXPECT_GT(tally.wrong, 0) << words;
    EXPECT_THAT(tally.first_problem, HasSubstr(words));
  }
}

TEST(Client, FailedCallsAreNotThroughput) {
  const Tally tally = load(Flaw::kFails);
  EXPECT_EQ(tally.gets, 0);
  EXPECT_EQ(tally.errors + tally.puts, 50 * 32);
}

TEST(Client, OpenLoopChargesAStallToEveryCallThatWasDue) {
  Client client = filled_client(Flaw::kStalls);
  const Tally tally = client.open_loop(Clock::now() + 100ms, 5000);
  EXPECT_GT(tally.latency.quantile(0.5), 10ms);
}

TEST(ValuePattern, RefusesAValueThatIsPiecedTogether) {
  const ValuePattern pattern(10'000);
  std::string first;
  std::string second;
  pattern.fill(first, {1, 2, 3});
  pattern.fill(second, {1, 2, 4});
  EXPECT_EQ(pattern.check(second), (Stamp{1, 2, 4}));
  EXPECT_FALSE(pattern.check(first.substr(0, 5000) + second.substr(5000)));
  EXPECT_FALSE(pattern.check(first.substr(0, 5000)));
  EXPECT_FALSE(pattern.check(first.replace(4096, 4096, first.substr(0, 4096))));
}

TEST(Histogram, QuantilesAreAtMostTwoPercentHigh) {
  harness::Histogram odd;
  harness::Histogram even;
  for (int us = 1; us <= 100'000; ++us) (us % 2 == 0 ? even : odd).add(us * 1us);
  odd.merge(nlohmann::json(even).get<harness::Histogram>());
  for (const double share : {0.001, 0.5, 0.99, 1.0}) {
    EXPECT_GE(odd.quantile(share), share * 100ms);
    EXPECT_LE(odd.quantile(share), share * 102ms);
  }
}

}  // namespace
}  // namespace holdfast::bench
