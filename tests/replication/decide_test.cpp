#include "protocol/replication/decide.h"

#include <gtest/gtest.h>

#include <limits>

namespace holdfast::core {
namespace {

constexpr Version kNew = 90;

Entry decided(Op op, uint64_t argument, const KeyState& current) {
  Entry entry;
  decide({.op = op, .value = Value::copy_of("v"), .argument = argument}, current, kNew, entry);
  return entry;
}

TEST(Decide, AConflictChangesNothingAndNamesTheCurrentVersion) {
  for (const Op op : {Op::kPutIf, Op::kEraseIf}) {
    const Entry entry = decided(op, 0, {.version = 4});
    EXPECT_EQ(entry.result.status, Status::kConflict);
    EXPECT_EQ(entry.result.version, 4);
    EXPECT_EQ(entry.effect, Effect::kNone);
  }
}

TEST(Decide, AddStartsFromZeroAndGoesBelowIt) {
  const Entry entry = decided(Op::kAdd, static_cast<uint64_t>(-5), {});
  EXPECT_EQ(entry.result.number, -5);
  EXPECT_EQ(read_counter(entry.value), -5);
  EXPECT_EQ(entry.result.version, kNew);
}

TEST(Decide, AddRefusesOtherValuesAndOverflow) {
  const KeyState highest{4, kCounterBytes, std::numeric_limits<int64_t>::max()};
  for (const KeyState& current : {KeyState{4, 3}, KeyState{4, 0}, highest}) {
    const Entry entry = decided(Op::kAdd, 1, current);
    EXPECT_EQ(entry.result.status, Status::kInvalid);
    EXPECT_EQ(entry.effect, Effect::kNone);
  }
}

TEST(Decide, RestoreKeepsItsVersionAndNeverGoesBack) {
  EXPECT_EQ(decided(Op::kRestore, 7, {}).result.version, 7);
  EXPECT_EQ(decided(Op::kRestore, 7, {.version = 8}).effect, Effect::kNone);
}

}  // namespace
}  // namespace holdfast::core
