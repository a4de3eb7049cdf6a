#include <linux/filter.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <unistd.h>

#include <list>
#include <numeric>
#include <random>

#include "link_end.h"

namespace holdfast::core {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Member member(uint32_t rank) { return {{rank}, {}}; }

std::vector<uint64_t> first_numbers(size_t count) {
  std::vector<uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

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

class LinkPair : public testing::Test {
 protected:
  bool run(const std::function<bool()>& holds) { return core::run({&a, &b}, holds); }
  bool arrives(uint64_t number) {
    a.send(b, number);
    return run([&] { return !at_b.empty() && at_b.back() == number; });
  }
  Descriptor stranger_sends(std::string_view bytes) {
    Descriptor socket = dial_socket(b.address, {});
    EXPECT_TRUE(
        run([&] { return ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) >= 0; }));
    return socket;
  }

  Secret secret = random_secret();
  LinkEnd a{member(0), secret};
  LinkEnd b{member(1), secret};
  std::vector<uint64_t>& at_a = a.received[b.self()];
  std::vector<uint64_t>& at_b = b.received[a.self()];
};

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

// The bare acknowledgements that have left this process's sockets at `port`.
uint32_t bare_acks_from(uint16_t port) {
  uint32_t count = 0;
  for (int number = 0; number < 256; ++number) {
    SocketAddress own;
    if (getsockname(number, own.get(), &own.length) != 0) continue;
    if (address_of(own.get()).port != port) continue;
    tcp_info info{};
    socklen_t length = sizeof info;
    getsockopt(number, IPPROTO_TCP, TCP_INFO, &info, &length);
    count += info.tcpi_segs_out - info.tcpi_data_segs_out;
  }
  return count;
}

// Each exchange ends with b hearing an answer, so its next request finds an idle connection whose
// last acknowledgement went alone. A slow machine may miss the kernel's 40 ms, but not every time.
TEST_F(LinkPair, AnAnswerCarriesTheAcknowledgementOfItsRequests) {
  ASSERT_TRUE(arrives(0));
  uint64_t number = 0;
  EXPECT_TRUE(eventually([&] {
    b.send(a, ++number);
    run([&] { return !at_a.empty() && at_a.back() == number; });
    arrives(number);
    run_for({&a, &b}, 500ms);  // Longer than TCP's resend timeout, which is when it counts as idle.

    const uint32_t before = bare_acks_from(b.address.port);
    for (int request = 0; request < 2; ++request) {
      a.send(b, ++number);
      a.turn();
    }
    b.net.reactor.tick();
    Reactor::Events events;
    b.net.reactor.wait(events, false);
    b.net.reactor.dispatch(events);
    b.send(a, number);
    b.turn();
    return at_b.back() == number && bare_acks_from(b.address.port) == before;
  }));
}

// A primary answers a get only after a round, which is several turns later.
TEST_F(LinkPair, ALaterAnswerCarriesTheAcknowledgementToo) {
  ASSERT_TRUE(arrives(0));
  uint64_t number = 0;
  EXPECT_TRUE(eventually([&] {
    for (int exchange = 0; exchange < 20; ++exchange) {  // Past the kernel's first quick ones.
      arrives(++number);
      b.send(a, number);
      run([&] { return !at_a.empty() && at_a.back() == number; });
    }
    const uint32_t before = bare_acks_from(b.address.port);
    for (int request = 0; request < 3; ++request) arrives(++number);
    b.send(a, number);
    b.turn();
    return bare_acks_from(b.address.port) == before;
  }));
}

TEST_F(LinkPair, MessagesThatShareTheirSegmentsDrawNoEarlierAcknowledgement) {
  ASSERT_TRUE(arrives(0));
  uint64_t number = 0;
  EXPECT_TRUE(eventually([&] {
    const uint32_t before = bare_acks_from(b.address.port);
    for (int segment = 0; segment < 2; ++segment) {
      a.send(b, ++number);
      a.send(b, ++number);
      arrives(++number);
    }
    b.send(a, number);
    run([&] { return !at_a.empty() && at_a.back() == number; });
    return bare_acks_from(b.address.port) == before;
  }));
}

// Otherwise the sender would stop at the end of its congestion window, until a timer went off.
TEST_F(LinkPair, MessagesThatGetNoAnswerAreStillAcknowledged) {
  ASSERT_TRUE(arrives(0));
  uint64_t number = 0;
  for (int exchange = 0; exchange < 20; ++exchange) {
    ASSERT_TRUE(arrives(++number));
    b.send(a, number);
    ASSERT_TRUE(run([&] { return !at_a.empty() && at_a.back() == number; }));
  }
  const uint32_t before = bare_acks_from(b.address.port);
  for (int message = 0; message < 8; ++message) ASSERT_TRUE(arrives(++number));
  EXPECT_GT(bare_acks_from(b.address.port), before);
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
  recorded.make_hello(Purpose::kSmallLane, a.self(), b.self());
  recorded.make_answer(b.self());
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

class LinkStar : public testing::Test {
 protected:
  void add_spokes(uint32_t count) {
    for (uint32_t rank = 1; rank <= count; ++rank) {
      ends.push_back(&spokes.emplace_back(member(rank), secret));
    }
  }

  Secret secret = random_secret();
  std::list<LinkEnd> spokes;
  std::vector<LinkEnd*> ends;
};

TEST_F(LinkStar, IdleLinksBeyondTheBudgetCloseOldestFirst) {
  add_spokes(5);
  LinkEnd hub(member(0), secret, 2);
  ends.push_back(&hub);
  for (LinkEnd& spoke : spokes) {
    hub.send(spoke, 0);
    ASSERT_TRUE(run(ends, [&] { return !spoke.received.empty(); }));
  }
  ASSERT_TRUE(run(ends, [&] { return hub.connections() == 2; }));
  EXPECT_EQ(ends[3]->connections() + ends[4]->connections(), 2);
  for (const LinkEnd* end : ends) EXPECT_THAT(end->losses, IsEmpty());
}

TEST_F(LinkStar, MorePeersThanDescriptorsLoseNoMessage) {
  constexpr uint64_t kRounds = 20;
  add_spokes(60);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low{48, limit.rlim_max};
  // The hub sizes itself by the limit that it finds; the spokes in this process need more.
  LinkEnd hub(member(0), secret);
  setrlimit(RLIMIT_NOFILE, &low);
  const size_t allowance = socket_allowance();
  hub.links.emplace(hub.net.reactor, hub.net.identity, 384, hub);
  setrlimit(RLIMIT_NOFILE, &limit);
  ends.push_back(&hub);

  size_t most = 0;
  for (uint64_t round = 0; round < kRounds; ++round) {
    for (LinkEnd& spoke : spokes) hub.send(spoke, round);
    ASSERT_TRUE(run(ends, [&] {
      most = std::max(most, hub.connections());
      return std::ranges::all_of(
          spokes, [&](LinkEnd& spoke) { return spoke.received[hub.self()].size() > round; });
    }));
  }
  EXPECT_LE(most, allowance);
  for (uint64_t round = 0; round < kRounds; ++round) {
    for (LinkEnd& spoke : spokes) spoke.send(hub, round);
    run_for(ends, 2ms);
  }
  for (LinkEnd& spoke : spokes) {
    ASSERT_TRUE(run(ends, [&] { return hub.received[spoke.self()].size() == kRounds; }));
    EXPECT_EQ(hub.received[spoke.self()], first_numbers(kRounds));
    EXPECT_EQ(spoke.received[hub.self()], first_numbers(kRounds));
  }
  for (const LinkEnd* end : ends) EXPECT_THAT(end->losses, IsEmpty());
}

TEST_F(LinkStar, LinksMakeRoomWhenTheApplicationTakesTheLastDescriptor) {
  add_spokes(31);
  // Far above any budget, so that only the lack of descriptors can close a link.
  LinkEnd hub(member(0), secret, 1000);
  ends.push_back(&hub);
  LinkEnd& late = spokes.back();
  for (LinkEnd& spoke : spokes) {
    if (&spoke != &late) hub.send(spoke, 0);
  }
  ASSERT_TRUE(run(ends, [&] {
    return std::ranges::count_if(ends, [](LinkEnd* end) { return !end->received.empty(); }) == 30;
  }));
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit low{512, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  std::vector<Descriptor> taken;
  do {
    taken.emplace_back([] { return dup(STDERR_FILENO); });
  } while (taken.back());
  EXPECT_TRUE(run(ends, [&] {
    hub.send(late, 0);
    return !late.received.empty();
  }));
  EXPECT_GE(hub.connections(), 8);
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace
}  // namespace holdfast::core
