#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testing/sim/faults/injector.h"
#include "testing/sim/measures/overload.h"

namespace holdfast::sim {
namespace {

constexpr double kBytesPerSecond = 100e6 / 8;

// Sends values straight onto the bulk lane, so that no protocol stands between a test and
// the network. The ranks ignore values of a range that does not exist.
class Wires : Observer {
 public:
  explicit Wires(const Model& model)
      : cluster({.sites = uniform_sites(8, 1, 1), .model = model}, 1),
        faults(cluster, history_, 1) {
    cluster.watch(*this);
    cluster.agenda().run_for(1s);
  }

  void send(Rank from, Rank to, size_t bytes) {
    Stage stage{.term = {.range = {UINT32_MAX}}, .value = Value::hollow("x", bytes)};
    Process& receiver = cluster.process(to);
    cluster.process(from).links().send(receiver.member(), receiver.address(),
                                       {{}, std::move(stage)});
    cluster.network().flush();
    ++sent_;
  }
  // How long it takes until all that was sent has been received.
  double seconds_to_arrive() {
    const Instant began = cluster.now();
    EXPECT_TRUE(cluster.agenda().run_until([this] { return sizes.size() == sent_; }, 1min));
    return seconds_of(cluster.now() - began);
  }
  const NetworkCounts& counts() { return cluster.network().counts(); }

 private:
  void on_receive(const Process& /*at*/, Member /*from*/, const Envelope& envelope) override {
    if (const auto* stage = std::get_if<Stage>(&envelope.message)) {
      sizes.push_back(stage->value.size());
    }
  }

  harness::History history_;
  size_t sent_ = 0;

 public:
  Cluster cluster;
  Injector faults;
  std::vector<size_t> sizes;  // As received.
};

TEST(Network, ConnectionsShareTheLinkOfTheirSenderAndOfTheirReceiver) {
  for (const bool inward : {false, true}) {
    Wires wires({.node_bytes_per_second = kBytesPerSecond, .queue = 20ms});
    for (Rank other{1}; other.value <= 4; other = other.next()) {
      inward ? wires.send(other, {0}, 3'000'000) : wires.send({0}, other, 3'000'000);
    }
    const double seconds = wires.seconds_to_arrive();
    EXPECT_GT(seconds, 1.0);  // With headers.
    EXPECT_LT(seconds, 1.3);
    EXPECT_GT(wires.counts().packets_dropped, 0);
  }
}

TEST(Network, ARankThatRestartsElsewhereUsesTheLinkOfItsNewNode) {
  Wires wires({.node_bytes_per_second = kBytesPerSecond});
  const Site first = wires.cluster.process({0}).site();
  const auto seconds_from = [&](const Site& site) {
    wires.cluster.kill(wires.cluster.process({1}));
    wires.cluster.restart({1}, {site});
    wires.cluster.agenda().run_for(3s);
    wires.send({1}, {0}, 12'000'000);
    return wires.seconds_to_arrive();
  };
  EXPECT_LT(seconds_from(first), 0.1);
  wires.cluster.network().set_slowdown(wires.cluster.layout().node_of({1}), 2);
  EXPECT_NEAR(seconds_from({"spare", first.domain}), 1.1, 0.2);
}

TEST(Network, APacketRateLimitsAFastLink) {
  Wires wires({.packet_gap = 1ms, .packet_bytes = 1000});
  wires.send({0}, {1}, 500'000);
  EXPECT_NEAR(wires.seconds_to_arrive(), 0.55, 0.05);
}

TEST(Network, MessagesKeepTheirOrderThroughAQueueThatDrops) {
  Wires wires({.node_bytes_per_second = kBytesPerSecond, .queue = 1ms});
  std::vector<size_t> sizes;
  for (size_t index = 0; index < 300; ++index) {
    wires.send({0}, {1}, sizes.emplace_back(index % 7 == 0 ? 100'000 + index : 10 + index));
  }
  wires.seconds_to_arrive();
  EXPECT_EQ(wires.sizes, sizes);
  EXPECT_GT(wires.counts().packets_dropped, 0);
}

TEST(Network, ASmallMessageWaitsInAQueueThatAnotherConnectionHasFilled) {
  Wires wires({.node_bytes_per_second = kBytesPerSecond, .queue = 200ms});
  wires.send({0}, {2}, 10);
  EXPECT_LT(wires.seconds_to_arrive(), 0.001);
  wires.send({0}, {1}, 20'000'000);
  wires.cluster.agenda().run_for(1s);
  wires.send({0}, {2}, 10);
  wires.cluster.agenda().run_for(80ms);
  EXPECT_EQ(wires.sizes.size(), 1);
  wires.cluster.agenda().run_for(420ms);
  EXPECT_EQ(wires.sizes.size(), 2);
}

TEST(Network, ALoneMessageThatIsDroppedWaits200MillisecondsAndThenTwiceThat) {
  for (const auto& [jam, seconds] : {std::pair(100ms, 0.2), std::pair(300ms, 0.6)}) {
    Wires wires({.node_bytes_per_second = kBytesPerSecond, .queue = 10us});
    wires.send({0}, {1}, 10);
    wires.seconds_to_arrive();
    wires.send({0}, {2}, 10);
    wires.seconds_to_arrive();
    // One packet then takes as long as the jam, and no other fits behind it.
    wires.cluster.agenda().run_for(3ms);
    wires.faults.slow_links({{0}}, seconds_of(jam) * kBytesPerSecond / 1400, 1us);
    wires.send({0}, {2}, 1300);
    wires.send({0}, {1}, 10);
    EXPECT_NEAR(wires.seconds_to_arrive(), seconds, 0.03);
  }
}

TEST(Network, CalmEndsALongBackOff) {
  Wires wires({.stall_limit = 30s});
  wires.send({0}, {1}, 10);
  wires.seconds_to_arrive();
  Obstacle narrows{
      .from = std::vector(8, false), .to = std::vector(8, false), .largest_packet = 1000};
  narrows.from[0] = narrows.to[1] = true;
  const auto obstacle = wires.cluster.network().add(narrows);
  wires.send({0}, {1}, 1300);
  wires.cluster.agenda().run_for(7s);
  obstacle->largest_packet = 2000;  // Unlike its removal, this wakes no connection.
  wires.cluster.network().calm();
  EXPECT_LT(wires.seconds_to_arrive(), 0.1);
}

TEST(Network, AConnectionBreaksWhenItsReceiverReadsNothingForTheLimit) {
  Wires wires({.receive_buffer = 100'000, .stall_limit = 2s});
  wires.send({0}, {1}, 10);
  wires.seconds_to_arrive();
  wires.cluster.process({1}).pause(false);
  for (int count = 0; count < 100; ++count) wires.send({0}, {1}, 100'000);
  wires.cluster.agenda().run_for(1900ms);
  EXPECT_EQ(wires.counts().stalled_connections, 0);
  wires.cluster.agenda().run_for(200ms);
  EXPECT_EQ(wires.counts().stalled_connections, 1);
}

TEST(Overload, HalfOfCapacityIsCarriedWithNoWaste) {
  const Report report = run_overload({.load = 0.5, .seconds = 4});
  EXPECT_EQ(report["ok"], true) << report.dump(2);
  EXPECT_NEAR(report["flood"]["goodput_share"].get<double>(), 0.5, 0.05);
  EXPECT_EQ(report["flood"]["done"], report["flood"]["offered"]);
  EXPECT_EQ(report["suspensions_of_healthy_ranks"], 0);
  EXPECT_NEAR(report["network"]["bytes_over_needed"].get<double>(), 1.03, 0.07);
}

}  // namespace
}  // namespace holdfast::sim
