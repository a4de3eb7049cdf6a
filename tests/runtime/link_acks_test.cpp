// TCP's acknowledgements ride on answers where they can.
#include <linux/tcp.h>
#include <netinet/in.h>

#include "tests/runtime/link_pair.h"

namespace holdfast::core {
namespace {

// The segments without data that have left this process's sockets with `port` at that `end`.
uint32_t bare_segments(decltype(getsockname)* end, uint16_t port) {
  uint32_t count = 0;
  for (int number = 0; number < 256; ++number) {
    SocketAddress address;
    if (end(number, address.get(), &address.length) != 0) continue;
    if (address_of(address.get()).port != port) continue;
    tcp_info info{};
    socklen_t length = sizeof info;
    getsockopt(number, IPPROTO_TCP, TCP_INFO, &info, &length);
    count += info.tcpi_segs_out - info.tcpi_data_segs_out;
  }
  return count;
}
uint32_t bare_acks_from(uint16_t port) { return bare_segments(getsockname, port); }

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

// The kernel acknowledges the hello before its listener can run. Each later step answers the last.
TEST_F(LinkPair, ADialerSendsNoBareAcknowledgement) {
  uint32_t rank = 1;
  EXPECT_TRUE(eventually([&] {
    LinkEnd dialer(member(++rank), secret);
    dialer.send(b, 1);
    core::run({&dialer, &b}, [&] { return !b.received[dialer.self()].empty(); });
    return bare_segments(getpeername, b.address.port) == 1;  // Its SYN.
  }));
}

// A fragment is offered on a link that has been idle, and its pull is answered at once.
TEST_F(LinkPair, APieceCarriesTheAcknowledgementOfItsPull) {
  const auto tell = [&](LinkEnd& from, LinkEnd& to) {
    const std::vector<uint64_t>& heard = to.received[from.self()];
    const size_t count = heard.size();
    from.net.reactor.tick();
    from.links->send(to.self(), to.address, {{}, TransferMessage(Pull{})});
    run([&] { return heard.size() > count; });
  };
  EXPECT_TRUE(eventually([&] {
    tell(a, b);
    tell(b, a);
    run_for({&a, &b}, 500ms);
    const uint32_t before = bare_segments(getpeername, b.address.port);
    tell(a, b);
    tell(b, a);
    tell(a, b);
    return bare_segments(getpeername, b.address.port) == before;
  }));
}

}  // namespace
}  // namespace holdfast::core
