// The checkers object when a rank is tampered with.

#include <gmock/gmock.h>

#include "protocol/storage/table.h"
#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Table& table_of(Script& job, Rank rank) {
  const RangeId range = job.cluster.layout().range_of("key");
  return const_cast<Table&>(*job.cluster.process(rank).peer().table(range));
}

TEST(Invariants, NoticeAHolderThatLacksAnAcknowledgedWrite) {
  Script job(Script::job(9, 4));
  job.put("value");
  job.pass(1s);
  table_of(job, job.holder(3)).erase("key");
  EXPECT_THAT([&] { job.get(job.client()); }, ThrowsMessage<Violation>(HasSubstr("durability")));
  EXPECT_THAT([&] { check_copies_agree(job.cluster); },
              ThrowsMessage<Violation>(HasSubstr("copies agree")));
}

TEST(Invariants, NoticeAValueThatNobodyWrote) {
  Script job(Script::job(9, 4));
  const Version version = job.put("written").version;
  table_of(job, job.primary()).store("key", version, Value::copy_of("invented"));
  EXPECT_EQ(job.get(job.client()), "invented");
  EXPECT_THAT([&] { job.check(); }, ThrowsMessage<Violation>(HasSubstr("history")));
}

}  // namespace
}  // namespace holdfast::sim
