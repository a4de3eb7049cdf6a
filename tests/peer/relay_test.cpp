#include <gmock/gmock.h>

#include "protocol/peer/peer.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;
using testing::Ne;

// One hop of a job with long routes. Its sender already has view 1.
class LaggingHop : public testing::TestWithParam<Op>, private Host {
 protected:
  // Returns the hop that was chosen, for a target that is reached through one.
  Rank forward_early() {
    for (target_ = {2};; target_ = target_.next()) {
      hops.clear();
      const Request request{.path = {kSender, target_.value},
                            .target = target_,
                            .op = GetParam(),
                            .key = std::to_string(target_.value)};
      peer_.receive(kSender, {{1}, request});
      if (hops.at(0) != target_ && hops.at(0) != kSender.rank) return hops.at(0);
    }
  }

  void hear_of(const Change& change) {
    peer_.receive(kSender, {{1}, MembershipMessage(Decided{{1}, change})});
    peer_.flush();
  }

  void read(uint64_t number, Duration time_left) {
    target_ = {40};
    Request request{.path = {kSender, number}, .target = target_, .op = Op::kGet, .key = "key"};
    request.time_left = TimeLeft::until(Time{} + time_left, {});
    peer_.receive(kSender, {{}, request});
  }
  void run_to(Duration time) {
    peer_.set_time(Time{} + time);
    peer_.flush();
  }

  std::vector<Rank> hops;

 private:
  static constexpr Member kSender{{1}};

  void send(Member to, const Address& /*address*/, Envelope&& envelope) override {
    const auto* request = std::get_if<Request>(&envelope.message);
    if (request != nullptr && request->target == target_) hops.push_back(to.rank);
  }
  void complete(CallId /*call*/, Outcome&& /*outcome*/) override {}
  void log(std::string_view /*line*/) override {}
  Outcome snapshot(RangeId /*range*/, std::string_view /*description*/) override { return {}; }

  static ViewPtr launch() {
    const auto layout = std::make_shared<const Layout>(uniform_sites(64, 1, 8), 0);
    return View::launch(layout, std::vector<Address>(layout->size()));
  }

  Rank target_;
  Peer peer_{{}, launch(), {.link_budget = 8}, *this, {}, 1};
};

TEST_P(LaggingHop, ForwardsAgainIfTheViewSuspendsTheHopThatItChose) {
  const Rank first = forward_early();
  hear_of({.silent = {{first}}});
  EXPECT_THAT(hops, ElementsAre(first, Ne(first)));
}

TEST_P(LaggingHop, ForwardsOnceIfTheViewSuspendsAnother) {
  const Rank first = forward_early();
  hear_of({.silent = {{Rank{first.value == 63 ? 62U : 63U}}}});
  EXPECT_THAT(hops, ElementsAre(first));
}

using MergingHop = LaggingHop;

TEST_F(MergingHop, HoldsNoReadBehindOneThatHasExpired) {
  read(1, milliseconds(5));
  read(2, seconds(1));
  run_to(milliseconds(1));
  EXPECT_EQ(hops.size(), 1U);
  run_to(milliseconds(10));
  EXPECT_EQ(hops.size(), 2U);
}

INSTANTIATE_TEST_SUITE_P(ReadsAndWrites, LaggingHop, testing::Values(Op::kGet, Op::kPut));

}  // namespace
}  // namespace holdfast::core
