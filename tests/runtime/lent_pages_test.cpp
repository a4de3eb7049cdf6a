// Large values are sent from their own pages, which the kernel reads after the send has returned.
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>

#include "link_end.h"

namespace holdfast::core {
namespace {

class LentPages : public testing::Test {
 protected:
  // Few enough bytes for a socket to take at once, and not a whole number of pages.
  static constexpr size_t kBytes = 50'000;

  static Value filled_with(char byte, size_t size = kBytes) {
    return Value::copy_of(std::string(size, byte));
  }

  void SetUp() override {
    sender.send(receiver, 0, filled_with('0'));
    ASSERT_TRUE(arrive(1));
  }

  bool arrive(size_t count) {
    return run({&sender, &receiver}, [&] { return arrived.size() == count; });
  }

  // Sends a value that the receiver does not read yet, and returns where its bytes were.
  const char* send_unread() {
    const Value value = filled_with('a');
    sender.send(receiver, 1, value);
    sender.turn();
    return value.bytes().data();
  }

  // Whether any of some new values gets that memory.
  static bool overwrite(const char* bytes) {
    std::vector<Value> values(64);
    std::ranges::generate(values, [] { return filled_with('b'); });
    return std::ranges::any_of(values, [&](const Value& value) {
      return value.bytes().data() < bytes + kBytes && bytes < value.bytes().data() + kBytes;
    });
  }

  Secret secret = random_secret();
  LinkEnd sender{{{0}, {}}, secret};
  LinkEnd receiver{{{1}, {}}, secret};
  std::vector<uint64_t>& arrived = receiver.received[sender.self()];
};

TEST_F(LentPages, TheyAreKeptUntilTheReceiverHasReadThem) {
  const char* bytes = send_unread();
  EXPECT_FALSE(overwrite(bytes));
  ASSERT_TRUE(arrive(2));
  receiver.send(sender, 0, filled_with('c'));
  ASSERT_TRUE(run({&sender, &receiver}, [&] { return !sender.received.empty(); }));
  EXPECT_TRUE(overwrite(bytes));
}

// A value that had changed would fail its checksum, and break the link.
TEST_F(LentPages, AReceiverThatPausesStillGetsTheBytesThatWereSent) {
  const char* bytes = send_unread();
  ASSERT_TRUE(run({&sender}, [&] { return overwrite(bytes); }));
  EXPECT_TRUE(arrive(2));
  EXPECT_THAT(receiver.losses, testing::IsEmpty());
}

TEST_F(LentPages, SoDoesOneWhoseSenderHasClosedTheConnection) {
  const char* bytes = send_unread();
  sender.links.reset();
  EXPECT_TRUE(overwrite(bytes));
  EXPECT_TRUE(run({&receiver}, [&] { return arrived.size() == 2; }));
}

TEST_F(LentPages, ValuesOfAnySizeArriveThroughASocketThatFills) {
  constexpr size_t kValues = 120;
  for (size_t number = 1; number < kValues; ++number) {
    std::string bytes(kLargeValueBytes + number * 2'999, 0);
    for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<char>(at / 251 + number);
    sender.send(receiver, number, Value::copy_of(bytes));
  }
  run_for({&sender}, 50ms);
  EXPECT_TRUE(arrive(kValues));
  EXPECT_THAT(receiver.losses, testing::IsEmpty());
}

// The signal would end this program.
TEST(PageLender, ASocketThatHasBeenShutRaisesNoSignal) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Descriptor socket([&] { return ends[0]; });
  close(ends[1]);
  const auto earlier = std::signal(SIGPIPE, SIG_DFL);
  Reactor reactor;
  const Value value = Value::copy_of(std::string(kMostLoggedBytes, 'a'));
  const std::string_view pages = reactor.lender().lendable(value.bytes());
  ASSERT_FALSE(pages.empty());
  EXPECT_EQ(reactor.lender().send(socket, pages, false, reactor.scratch()), 0);
  std::signal(SIGPIPE, earlier);
}

}  // namespace
}  // namespace holdfast::core
