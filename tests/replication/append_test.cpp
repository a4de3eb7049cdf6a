// Op::kAppend, and the erase of a list by which a log is trimmed.
#include <gtest/gtest.h>

#include "base/log_keys.h"
#include "protocol/replication/writes.h"
#include "tests/replication/one_rank.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

class Appending : public OneRank {
 protected:
  void lead() {
    pipeline_.emplace(services, replica, kTerm);
    for (const Pipeline::Link& link : pipeline_->links()) {
      pipeline_->on(link.member, {.term = kTerm, .room_kib = 1024});
    }
    writes_.emplace(services, replica, *pipeline_, kTerm.generation);
  }
  WriteResult order(Request request) {
    request.path.origin = kOther;
    request.path.number = ++number_;
    EXPECT_TRUE(writes_->order(request, /*room_is_fresh=*/true));
    return replica.tail().back().result;
  }
  WriteResult append(std::string_view record) {
    return order({.op = Op::kAppend, .key = length_, .value = Value::copy_of(record)});
  }
  void commit_all() {
    while (!replica.tail().empty()) writes_->commit_next();
  }
  std::string stored(uint64_t position) {
    const auto row = replica.table.find(record_key(length_, position));
    return row ? std::string(row->value().bytes()) : "none";
  }

  const std::string length_ = length_key("out");
  std::optional<Pipeline> pipeline_;
  std::optional<Writes> writes_;
  uint64_t number_ = 1;
};

TEST_F(Appending, PositionsRunOnThroughAnInheritedTailAndTheTable) {
  replica.append({.generation = kTerm.generation,
                  .id = {kOther, 1},
                  .result = {.version = 1},
                  .effect = Effect::kStoreRecord,
                  .key = record_key(length_, 0),
                  .value = Value::copy_of("8 bytes!")});
  lead();
  EXPECT_EQ(append("second").number, 1);
  writes_->commit_next();
  EXPECT_EQ(append("").number, 2);
  commit_all();
  const WriteResult last = append("fourth");
  commit_all();

  EXPECT_EQ(last.number, 3);
  EXPECT_EQ(stored(0) + stored(1) + stored(2) + stored(3), "8 bytes!secondfourth");
  EXPECT_EQ(read_counter(replica.table.find(length_)->value()), 4);
  EXPECT_EQ(replica.table.find(length_)->version(), last.version);
}

TEST_F(Appending, ARefusedRecordTakesNoPosition) {
  lead();
  EXPECT_EQ(append(std::string(kLargeValueBytes, 'x')).status, Status::kInvalid);
  EXPECT_EQ(order({.op = Op::kAppend, .key = length_, .value = Value::refused(9)}).status,
            Status::kFull);
  EXPECT_EQ(order({.op = Op::kAppend, .key = "no log"}).status, Status::kInvalid);
  int64_t taken = 0;
  while (append(std::string(16'000, 'x')).status == Status::kOk) ++taken;
  commit_all();
  EXPECT_EQ(read_counter(replica.table.find(length_)->value()), taken);
  EXPECT_EQ(replica.table.size(), taken + 1);
}

TEST_F(Appending, AListWithoutVersionsSparesWhatIsNewerThanItsArgument) {
  lead();
  const Version old = append("old").version;
  append("new");
  const std::vector<Fingerprint> all{
      {record_key(length_, 0)}, {record_key(length_, 1)}, {record_key(length_, 2)}};
  const Request trim{
      .op = Op::kEraseIf, .key = all[0].key, .value = encode_value(all), .argument = old};
  EXPECT_EQ(order(trim).number, 1);
  commit_all();
  EXPECT_EQ(stored(0) + stored(1), "nonenew");
}

}  // namespace
}  // namespace holdfast::core
