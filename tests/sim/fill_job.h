#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {

// One range with four holders, whose rows take a while to copy.
class FillJob : public Script {
 public:
  explicit FillJob(size_t blocks = 40) : Script(shape()) {
    for (size_t number = 0; keys.size() < kSmallKeys + blocks; ++number) {
      std::string key = fmt::format("fill/{}", number);
      if (cluster.layout().range_of(key) != range) continue;
      keys.push_back(std::move(key));
      const size_t index = keys.size() - 1;
      call(Op::kPut, index, index < kSmallKeys ? "old" : std::string(100'000, 'x'));
    }
  }

  static Job shape() {
    Job job = Script::job(24, 4);
    job.model.node_bytes_per_second = 4e6;
    job.model.one_machine = true;
    return job;
  }

  [[nodiscard]] const RangeState& state() const { return view().range(range); }
  [[nodiscard]] bool is_whole() const { return serves() && state().fillers.empty(); }
  [[nodiscard]] Rank filler() const { return state().fillers.at(0).member.rank; }

  void begin_fill(FaultKind fault) {
    faults.apply(fault, {holder(2), holder(3)}, kForGood);
    until([&] { return serves() && state().holders.size() == 2; });
  }

  void lose_survivors(FaultKind fault) {
    faults.apply(fault, {holder(0), holder(1)}, kForGood);
    until([&] { return serves() && state().holders.empty(); });
  }

  Outcome call(Op op, size_t key, std::string_view value = "", uint64_t argument = 0) {
    return finish(start(client(), {op, keys[key], Value::copy_of(value), argument}));
  }

  static std::string told(const Outcome& outcome) {
    if (outcome.is_lost) return "lost";
    const bool has_value = outcome.status == Status::kOk && outcome.value.size() > 0;
    return std::string(has_value ? outcome.value.bytes() : harness::name_of(outcome.status));
  }
  std::string read(size_t key) { return told(call(Op::kGet, key)); }
  Outcome scan() { return finish(start(client(), {.op = Op::kScan, .target = range.value})); }

  // Key 0 is overwritten, key 1 is erased, and the others stay old.
  void write_some() {
    EXPECT_EQ(told(call(Op::kPut, 0, "new")), "ok");
    EXPECT_EQ(told(call(Op::kErase, 1)), "ok");
  }
  std::string read_some() { return fmt::format("{} {} {}", read(0), read(1), read(2)); }

  static constexpr size_t kSmallKeys = 8;
  RangeId range = cluster.layout().range_of(kKey);
  std::vector<std::string> keys;
};

}  // namespace holdfast::sim
