// What is typed is what a command gets, and what it prints must arrive.
#include <gmock/gmock.h>

#include "tests/support/shell.h"

namespace holdfast::harness {
namespace {

TEST(Arguments, RunPassesOnTheProgramsWordsUnchanged) {
  const std::string words = " printf '<%s>' '[1,2]' '[ -f x ]' '[]' '[[a]]' '{}' '' 010";
  EXPECT_EQ(shell("holdfast run --nodes 1 --quiet --" + words).output, shell(words).output);
  EXPECT_EQ(shell("holdfast run --nodes 1 --quiet printf %s '[1,2]'").output, "[1,2]");
}

TEST(Arguments, NumbersWithLeadingZerosAreDecimal) {
  const auto plan = shell("holdfast plan --nodes 010 --ranks-per-node=08 --json").json();
  EXPECT_EQ(plan["nodes"], 10);
  EXPECT_EQ(plan["ranks"], 80);
}

TEST(Output, ThatCannotBeWrittenFailsTheCommand) {
  EXPECT_EQ(shell("holdfast plan --nodes 5 >/dev/full").code, 1);
}

TEST(Arguments, ASubcommandOfASubcommandReadsItsWordsAsTyped) {
  const Ran ran = shell("holdfast sim overload --nodes 4 --seconds .5 --json 2>&1");
  EXPECT_EQ(ran.code, 0) << ran.output;
}

TEST(Arguments, AWordTooManyIsNamed) {
  EXPECT_THAT(shell("holdfast plan --nodes 5 '[a]' 2>&1").output,
              testing::HasSubstr("[a]; see `holdfast plan --help`"));
}

}  // namespace
}  // namespace holdfast::harness
