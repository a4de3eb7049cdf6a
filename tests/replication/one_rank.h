#pragma once

#include <gtest/gtest.h>

#include "protocol/replication/rank_transfer_host.h"
#include "protocol/replication/replica.h"
#include "protocol/replication/services.h"

namespace holdfast::core {

inline constexpr Member kSelf{{0}};
inline constexpr Member kOther{{1}};
inline constexpr Term kTerm{{0}, {1}};

// One rank of three, whose messages are kept instead of sent.
class OneRank : public testing::Test, Host, RouterHost {
 protected:
  std::vector<Message> sent;
  SpareMemory spare;
  LinkState links = LinkState::kOpen;
  Context context{.self = kSelf,
                  .host = *this,
                  .view = View::launch(std::make_shared<Layout>(uniform_sites(3, 1, 1), 3),
                                       std::vector<Address>(3))};
  Router router{context.layout(), kSelf.rank, context.settings.link_budget, *this};
  Membership membership{context, router, [](const ViewNews&) {}};
  RankTransferHost transfer_host{context};
  BlockSender blocks{transfer_host};
  BlockReceiver receiver{transfer_host, blocks, 1, context.lateness, 1};
  Coding coding{context, blocks, receiver};
  Replier replier{context, blocks};
  RepairShare repair{Window(1, 2, context.lateness, {})};
  Services services{context, membership,         replier, blocks,
                    coding,  context.congestion, repair,  [] { return uint64_t{0}; }};
  Replica replica;

 private:
  void send(Member /*to*/, const Address& /*address*/, Envelope&& envelope) override {
    sent.push_back(std::move(envelope.message));
  }
  [[nodiscard]] LinkState link_to(Member /*peer*/) const override { return links; }
  void complete(CallId /*call*/, Outcome&& /*outcome*/) override {}
  void log(std::string_view /*line*/) override {}
  Outcome snapshot(RangeId /*range*/, std::string_view /*description*/) override { return {}; }
  [[nodiscard]] SpareMemory spare_memory() const override { return spare; }
  [[nodiscard]] Time now() const override { return context.now; }
  [[nodiscard]] bool is_up(Rank /*rank*/) const override { return true; }
  void send_routing(Rank /*to*/, RoutingMessage /*message*/) override {}
};

}  // namespace holdfast::core
