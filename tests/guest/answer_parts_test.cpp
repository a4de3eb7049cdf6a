#include "node/guest/answer_parts.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

#include "node/directory/directory.h"
#include "node/directory/job_search.h"
#include "protocol/peer/peer.h"
#include "tests/support/test_job.h"

namespace holdfast::core {
namespace {

std::string patterned(size_t size, uint32_t seed) {
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>((seed = seed * 1664525 + 1013904223) >> 24);
  return bytes;
}

class PartsOnOffer : public testing::Test {
 protected:
  static constexpr uint32_t kRow = 1 << 19;
  static Value row(uint32_t size = kRow) { return Value::uninitialized(size, 1); }

  // Returns whether the part is newly offered.
  bool arrive(const Value& of, uint32_t offset, const Value& bytes, uint32_t received) {
    return parts_.advance(link_, {2 * kRow, of.digest(), offset, bytes, received}).has_value();
  }
  bool make_up(const Value& answer) { return parts_.finish(link_, answer); }

  Value old_ = Value::copy_of(patterned(size_t{2} * kRow, 1));
  Value new_ = Value::copy_of(patterned(size_t{2} * kRow, 2));

 private:
  Reactor reactor_;
  Identity identity_;
  ConnectionPtr connection_ = Connection::accept(reactor_, identity_, {});
  GuestLink link_{reactor_, *connection_, GuestLink::End::kGateway};
  OfferedParts parts_;
};

TEST_F(PartsOnOffer, MakeUpTheAnswerInAnyOrder) {
  const Value second = row();
  EXPECT_TRUE(arrive(old_, kRow, second, 100));
  EXPECT_TRUE(arrive(old_, 0, row(), kRow));
  EXPECT_FALSE(arrive(old_, kRow, second, kRow));
  EXPECT_TRUE(make_up(old_));
}

TEST_F(PartsOnOffer, DoNotStandForAValueThatALaterTryFound) {
  arrive(old_, 0, old_, 2 * kRow);
  EXPECT_FALSE(make_up(new_));
}

TEST_F(PartsOnOffer, OfTwoValuesAreNotMixed) {
  arrive(old_, 0, row(), kRow);
  EXPECT_FALSE(arrive(new_, kRow, row(), kRow));
  EXPECT_FALSE(make_up(old_));
}

TEST_F(PartsOnOffer, OfTwoCodesAreNotMixed) {
  arrive(old_, 0, row(), kRow);
  for (const uint32_t offset : {kRow / 2, kRow}) arrive(old_, offset, row(kRow / 2), kRow / 2);
  EXPECT_FALSE(make_up(old_));
}

TEST_F(PartsOnOffer, AreNotFinishedByBytesThatArriveInOtherMemory) {
  arrive(old_, 0, row(2 * kRow), kRow);
  arrive(old_, 0, old_, 2 * kRow);
  EXPECT_FALSE(make_up(old_));
}

TEST(JoinedParts, FailIfAnyIsLost) {
  JoinedParts parts(8);
  parts.add(0, Value::refused(4));
  EXPECT_TRUE(parts.has_ended());
  parts.add(4, Value::copy_of("efgh"));
  EXPECT_TRUE(parts.take(1).is_refused());
}

// The parameter says whether blocks are coded.
class BlocksForGuests : public testing::TestWithParam<bool> {
 protected:
  std::unique_ptr<Endpoint> attach_from(const std::string& node) {
    return attach({.dir = job_.dir(), .through = Rank{0}, .node = node});
  }

  // What a guest of rank 0 hears when it gets a block that another rank leads, and pulls one piece.
  struct Heard {
    bool early_offer = false;
    bool parts_are_the_answer = false;
    std::optional<bool> piece_in_memory;
  };
  Heard get_block_from(const std::string& node) {
    std::string key = "key";
    while (ranks_[0]->layout()->range_of(key) == RangeId{0}) key += '+';
    EXPECT_TRUE(stores(*ranks_[1], key, patterned(3'000'001, 1)));
    JobRecord record = Directory(job_.dir()).read_job().value_or(JobRecord{});
    std::erase_if(record.contacts, [](const Contact& each) { return each.rank != Rank{0}; });
    Reactor reactor;
    ConnectionPtr gateway;
    const JobSearch search(reactor, record, {},
                           [&](ConnectionPtr got) { gateway = std::move(got); });
    Heard heard;
    if (!reactor.run_until([&] { return gateway != nullptr; }, reactor.tick() + kLong))
      return heard;
    bool has_outcome = false;
    gateway->on.packet = [&](Packet&& packet) {
      const auto pull = [&](BlockId block) { gateway->send(Envelope{{}, Pull{block, 0, 100}}); };
      const auto* envelope = std::get_if<Envelope>(&packet);
      if (const auto* part = std::get_if<GuestPart>(&packet)) {
        heard.early_offer = heard.early_offer || part->bytes.ready < part->bytes.size;
        pull(part->bytes.block);
      } else if (const auto* outcome = std::get_if<GuestOutcome>(&packet)) {
        has_outcome = true;
        heard.parts_are_the_answer = outcome->digest_of_parts != 0;
        if (outcome->value) pull(outcome->value->block);
      } else if (std::holds_alternative<PieceAt>(packet)) {
        heard.piece_in_memory = true;
      } else if (envelope != nullptr &&
                 std::holds_alternative<Piece>(std::get<TransferMessage>(envelope->message))) {
        heard.piece_in_memory = false;
      }
    };
    gateway->send(GuestReads{node});
    gateway->send(GuestCall{.call = {.key = key, .retry_for = kLong}, .wants_parts = true});
    reactor.run_until([&] { return has_outcome && heard.piece_in_memory; }, reactor.tick() + kLong);
    return heard;
  }

 private:
  TestJob job_{8};
  Ranks ranks_ = job_.open([](RankConfig& config) { config.copies = GetParam() ? 0 : 3; });
};

// On a slow machine a late keeper is passed over, and the decoded block is then offered whole.
TEST_P(BlocksForGuests, AreOfferedBeforeTheGatewayHasThemWhole) {
  EXPECT_TRUE(eventually([&] {
    const Heard heard = get_block_from("node0");
    return heard.early_offer && heard.parts_are_the_answer;
  }));
}

TEST_P(BlocksForGuests, AreReadFromMemoryOnlyOnTheGatewaysOwnNode) {
  EXPECT_EQ(get_block_from("node0").piece_in_memory, true);
  EXPECT_EQ(get_block_from("node1").piece_in_memory, false);
}

void read_while_overwriting(Endpoint& guest) {
  for (const size_t size : {524'289, 1 << 20, 2'999'999}) {
    const std::string key = std::to_string(size);
    const std::array values{patterned(size, 1), patterned(size, 2)};
    ASSERT_TRUE(stores(guest, key, values[0]));
    for (size_t round = 1; round < 7; ++round) {
      const Call get{.op = Op::kGet, .key = key, .retry_for = kLong};
      std::array calls{get, get, get};
      calls[1].op = Op::kPut;
      calls[1].value = Value::copy_of(values[round % 2]);
      std::array<Outcome, 3> outcomes;
      guest.run(calls, outcomes);
      ASSERT_EQ(outcomes[1].status, Status::kOk);
      for (const Outcome& read : {outcomes[0], outcomes[2], guest.run(Call(get))}) {
        const bool is_new = read.version == outcomes[1].version;
        EXPECT_TRUE(read.value.bytes() == values[(is_new ? round : round - 1) % 2]) << size;
        EXPECT_TRUE(read.value.has_checksum() && read.value.intact());
      }
    }
  }
}

TEST_P(BlocksForGuests, ArriveWholeWhileTheyAreOverwrittenAndReadTwice) {
  for (const char* node : {"node0", "node1"}) read_while_overwriting(*attach_from(node));
}

// For this thread and those that it starts.
void forbid_memory_reads() {
  std::array<sock_filter, 4> filter{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST_P(BlocksForGuests, ComeByTcpWhereTheGatewaysMemoryMayNotBeRead) {
  std::jthread([&] {
    forbid_memory_reads();
    const MemoryMark mark;
    ASSERT_FALSE(read_memory(mark.place_of(""), {}));
    read_while_overwriting(*attach_from("node0"));
  }).join();
}

TEST(MemoryMark, NothingIsReadFromAProcessThatLacksIt) {
  const MemoryMark mark;
  MemoryPlace place = mark.place_of("bytes");
  std::string out(5, 0);
  if (!read_memory(place, out)) GTEST_SKIP() << "the system forbids process_vm_readv";
  EXPECT_EQ(out, "bytes");
  ++place.mark;
  EXPECT_FALSE(read_memory(place, out));
}

INSTANTIATE_TEST_SUITE_P(WholeAndCoded, BlocksForGuests, testing::Bool());

}  // namespace
}  // namespace holdfast::core
