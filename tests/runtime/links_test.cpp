// How links over TCP open, keep their order, break and end.
#include <linux/filter.h>
#include <unistd.h>

#include <random>

#include "tests/runtime/link_pair.h"

namespace holdfast::core {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

// Makes this process's sockets at `port`, or connected to it, drop every packet as a cut cable
// would.
void set_deaf(uint16_t port, bool deaf, bool far_end = false) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop};
  for (int number = 0; number < 256; ++number) {
    SocketAddress own;
    if ((far_end ? getpeername : getsockname)(number, own.get(), &own.length) != 0) continue;
    if (address_of(own.get()).port != port) continue;
    setsockopt(number, SOL_SOCKET, deaf ? SO_ATTACH_FILTER : SO_DETACH_FILTER, &program,
               sizeof program);
  }
}

// Resets this process's connections that were accepted at `port`.
void reset_accepted(uint16_t port) {
  for (int number = 0; number < 256; ++number) {
    SocketAddress address;
    if (getpeername(number, address.get(), &address.length) != 0) continue;
    getsockname(number, address.get(), &address.length);
    const sockaddr nowhere{.sa_family = AF_UNSPEC};
    if (address_of(address.get()).port != port) continue;
    EXPECT_EQ(connect(number, &nowhere, sizeof nowhere), 0);
  }
}

TEST_F(LinkPair, AViewPassesTheCallsThatWaitForItsConnection) {
  ASSERT_TRUE(arrives(0));
  constexpr uint64_t kCalls = 20'000;
  const Value value = Value::copy_of(std::string(1000, 'x'));
  for (uint64_t number = 1; number <= kCalls; ++number) a.send(b, number, value);
  run_for({&a}, 20ms);
  a.links->send(b.self(), b.address, {{}, MembershipMessage(Decided{})});
  ASSERT_TRUE(run([&] { return at_b.size() == kCalls + 2; }));
  EXPECT_LT(std::ranges::find(at_b, LinkEnd::kNoRequest) - at_b.begin(), kCalls / 10);
}

TEST_F(LinkPair, BothDirectionsShareOneConnection) {
  ASSERT_TRUE(arrives(7));
  b.send(a, 8);
  ASSERT_TRUE(run([&] { return !at_a.empty(); }));
  EXPECT_EQ(a.connections(), 1);
}

TEST(Links, EndsThatDialAtOnceKeepOneConnectionAndTheOrder) {
  const Secret secret = random_secret();
  for (uint32_t seed = 1; seed <= 200; ++seed) {
    std::minstd_rand random(seed);
    LinkEnd a(member(0), secret);
    LinkEnd b(member(1), secret);
    for (uint64_t number = 0; number < 30; ++number) {
      a.send(b, number);
      b.send(a, number);
      (random() % 2 == 0 ? a : b).turn();
    }
    ASSERT_TRUE(run({&a, &b}, [&] {
      return a.received[b.self()].size() + b.received[a.self()].size() == 60 &&
             a.connections() == 1 && b.connections() == 1;
    })) << seed;
    ASSERT_EQ(a.received[b.self()], first_numbers(30)) << seed;
    ASSERT_EQ(b.received[a.self()], first_numbers(30)) << seed;
    ASSERT_EQ(a.losses.size() + b.losses.size(), 0) << seed;
  }
}

TEST_F(LinkPair, NobodyAnotherIncarnationAndAnotherJobAreAllRefusals) {
  LinkEnd other_job(member(2), random_secret());
  const Address nobody = LinkEnd(member(3), secret).address;
  a.send({{1}, {5}}, b.address, 1);
  a.send(other_job, 2);
  a.send(member(3), nobody, 3);
  ASSERT_TRUE(core::run({&a, &b, &other_job}, [&] { return a.losses.size() == 3; }));
  EXPECT_THAT(a.losses, Each(LinkLoss::kRefused));
  EXPECT_THAT(at_b, IsEmpty());
  EXPECT_THAT(other_job.received, IsEmpty());
}

TEST_F(LinkPair, ARankThatIsNotReadyIsNotTakenForDead) {
  b.net.identity.serving = false;
  a.send(b, 1);
  ASSERT_TRUE(run([&] { return !a.losses.empty(); }));
  EXPECT_THAT(a.losses, ElementsAre(LinkLoss::kBroken));
  b.net.identity.serving = true;
  EXPECT_TRUE(arrives(2));
}

TEST_F(LinkPair, TheEndThatWasDialedReportsACrash) {
  ASSERT_TRUE(arrives(1));
  a.links.reset();
  ASSERT_TRUE(core::run({&b}, [&] { return !b.losses.empty(); }));
  EXPECT_THAT(b.losses, ElementsAre(LinkLoss::kBroken));
}

TEST_F(LinkPair, ADialThatADyingListenerResetsIsRepeatedAtOnce) {
  a.send(b, 1);
  run_for({&a}, 1ms);
  b.net.listener.reset();
  ASSERT_TRUE(core::run({&a}, [&] { return !a.losses.empty(); }));

  b.net.listener.emplace(b.net.reactor, b.net.identity,
                         listen_socket(b.address, {b.address.port, b.address.port}, 0));
  a.send(b, 2);
  EXPECT_EQ(a.connections(), 1);
}

// The reset goes to `b` alone, as when a firewall answers its packet with one.
TEST_F(LinkPair, ADialWhoseAnswerWasLostWithItsConnectionEndsLongBeforeItsTimeout) {
  a.send(b, 1);
  run_for({&a}, 60ms);  // Its hello is acknowledged by then.
  const Time began = read_clock();
  set_deaf(b.address.port, true, /*far_end=*/true);
  ASSERT_TRUE(core::run({&b}, [&] { return b.connections() == 1; }));
  reset_accepted(b.address.port);
  ASSERT_TRUE(core::run({&b}, [&] { return b.connections() == 0; }));
  set_deaf(b.address.port, false, /*far_end=*/true);
  ASSERT_TRUE(run([&] { return !a.losses.empty(); }));
  EXPECT_LT(read_clock() - began, kHandshakeTimeout / 2);
  EXPECT_THAT(a.losses, ElementsAre(LinkLoss::kBroken));
  EXPECT_TRUE(arrives(2));
}

TEST_F(LinkPair, ADialOutlastsAPauseOfItsListener) {
  a.send(b, 1);
  run_for({&a}, 5 * kFirstKeepAlive);
  EXPECT_TRUE(run([&] { return !at_b.empty(); }));
  EXPECT_THAT(a.losses, IsEmpty());
}

TEST_F(LinkPair, DialsOfADeadRankBackOff) {
  b.net.listener.reset();
  const Time start = read_clock();
  run([&] {
    a.send(b, 0);
    run_for({&a}, 15ms);  // Longer than the first backoff.
    return a.losses.size() >= 7;
  });
  EXPECT_GE(read_clock() - start, 600ms);
}

TEST_F(LinkPair, DialsThinOutWhileNoneIsAnsweredAndALiveRankIsStillReached) {
  constexpr uint32_t kPeers = 60;
  LinkEnd silent(member(2), secret);
  set_deaf(silent.address.port, true);
  const auto call_them_all = [&] {
    for (uint32_t rank = 10; rank < 10 + kPeers; ++rank) {
      a.links->send(member(rank), silent.address, {{}, Request{}});
    }
  };
  call_them_all();
  ASSERT_TRUE(run([&] { return a.losses.size() == kPeers; }));

  const Time start = read_clock();
  call_them_all();
  run_for({&a}, 700ms);
  EXPECT_LE(a.losses.size() - kPeers, (read_clock() - start) / 125ms);

  set_deaf(silent.address.port, false);
  silent.net.listener.reset();
  EXPECT_TRUE(arrives(1));
}

TEST_F(LinkPair, StrangersAreDroppedAndKeepNobodyOut) {
  std::vector<Descriptor> strangers;
  for (int count = 0; count < 100; ++count) {
    strangers.push_back(stranger_sends(""));
    strangers.push_back(stranger_sends("h"));
    strangers.push_back(stranger_sends(std::string(1000, '\xff')));
  }
  EXPECT_TRUE(arrives(1));
  EXPECT_LE(b.connections(), 33);
  EXPECT_THAT(b.losses, IsEmpty());
}

TEST_F(LinkPair, AReplayedHandshakeDeliversNothing) {
  Handshake recorded(secret);
  recorded.make_hello(Purpose::kSmallLane, a.self(), b.self(), {.listener = b.address});
  recorded.make_answer(b.self(), {});
  std::string bytes(reinterpret_cast<const char*>(&recorded.hello()), sizeof(Greeting));
  for (const uint8_t byte : recorded.proof()) bytes += static_cast<char>(byte);
  FrameWriter frames;
  frames.push(Packet(Envelope{{}, Request{}}));
  iovec piece{};
  frames.gather({&piece, 1});
  bytes.append(static_cast<const char*>(piece.iov_base), piece.iov_len);
  const Descriptor socket = stranger_sends(bytes);
  ASSERT_TRUE(run([&] {
    char byte = 0;
    const ssize_t count = recv(socket.get(), &byte, 1, 0);
    return count == 0 || (count < 0 && errno != EAGAIN);
  }));
  EXPECT_THAT(at_b, IsEmpty());
}

TEST_F(LinkPair, APeerThatStopsReadingFillsABoundedQueue) {
  ASSERT_TRUE(arrives(0));
  const Value value = Value::copy_of(std::string(kLargeValueBytes - 1, 'x'));
  for (size_t count = 0; count < 2 * LinkPolicy::kSmallQueueBytes / value.size(); ++count) {
    a.send(b, 1, value);
  }
  ASSERT_TRUE(core::run({&a}, [&] { return !a.losses.empty(); }));
  EXPECT_THAT(a.losses, Each(LinkLoss::kSmallQueueFull));
  ASSERT_TRUE(run([&] {
    a.send(b, 2);
    return at_b.back() == 2;
  }));
  EXPECT_LE(std::ranges::count(at_b, 1), LinkPolicy::kSmallQueueBytes / value.size() + 1);
}

TEST_F(LinkPair, ASmallMessageOvertakesBulk) {
  const Value block = Value::copy_of(std::string(size_t{8} << 20, 'x'));
  a.send(b, 0, block);
  ASSERT_TRUE(arrives(1));
  ASSERT_TRUE(run([&] { return at_b.size() == 2; }));
  at_b.clear();
  for (int count = 0; count < 4; ++count) a.send(b, 2, block);
  a.turn();
  a.send(b, 3);
  ASSERT_TRUE(run([&] { return at_b.size() == 5; }));
  EXPECT_THAT(at_b, ElementsAre(3, 2, 2, 2, 2));
}

TEST_F(LinkPair, ASilentPathIsGivenUpAndFoundAgain) {
  ASSERT_TRUE(arrives(0));
  set_deaf(b.address.port, true);
  // The first loss is the connection's, and the others are dials that got no answer.
  ASSERT_TRUE(run([&] {
    a.send(b, 1);
    return a.losses.size() >= 3;
  }));
  EXPECT_THAT(a.losses, Each(LinkLoss::kBroken));
  set_deaf(b.address.port, false);
  ASSERT_TRUE(run([&] {
    a.send(b, 2);
    return at_b.back() == 2;
  }));
  EXPECT_TRUE(run([&] { return b.connections() == 1; }));
}

// After a cut, `b` has dropped the connection that `a` dialed, and `a` has not noticed.
class HalfOpenLink : public LinkPair {
 protected:
  HalfOpenLink() {
    EXPECT_TRUE(arrives(0));
    b.send(a, 0);
    EXPECT_TRUE(run([&] { return !at_a.empty(); }));
    set_deaf(b.address.port, true, /*far_end=*/true);
    b.send(a, 0);
    EXPECT_TRUE(run([&] { return !b.losses.empty(); }));
    set_deaf(b.address.port, false, /*far_end=*/true);
    EXPECT_THAT(a.losses, IsEmpty());
  }
};

TEST_F(HalfOpenLink, DoesNotSwallowTheAnswerToAMessage) {
  b.send(a, 1);
  ASSERT_TRUE(run([&] { return at_a.back() == 1; }));
  EXPECT_TRUE(arrives(2));
}

TEST_F(HalfOpenLink, DoesNotSwallowAMessageOnceRenewed) {
  a.hear_of_return(b.self());
  EXPECT_TRUE(arrives(1));
}

TEST_F(LinkPair, WindingDownDeliversWhatIsQueuedAndIsNoLoss) {
  a.send(b, 1, Value::copy_of(std::string(size_t{8} << 20, 'x')));
  a.send(b, 2);
  ASSERT_TRUE(run([&] { return a.links->wind_down(); }));
  EXPECT_THAT(at_b, testing::UnorderedElementsAre(1, 2));
  ASSERT_TRUE(run([&] { return b.connections() == 0; }));
  EXPECT_THAT(b.losses, IsEmpty());
}

}  // namespace
}  // namespace holdfast::core
