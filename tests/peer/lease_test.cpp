// The promise that a follower gives its primary by confirming a round, where reads are leased.
#include "replication/lease.h"

#include <gtest/gtest.h>

#include "peer/peer.h"

namespace holdfast::core {
namespace {

// The second holder of a key, whose own followers confirm all that it sends.
class Promising : public testing::TestWithParam<bool>, private Host {
 protected:
  void grant_lease() {
    const Append append{
        .term = {range_, state_.generation}, .round = 1, .first = 1, .leases = true};
    peer.receive(state_.holders[0], {{}, append});
  }

  void take_over() {
    const Decided decided{{1}, {.silent = {state_.holders[0]}}};
    peer.receive(state_.holders[2], {{1}, MembershipMessage(decided)});
  }

  void run_at(Duration time) {
    peer.set_time(Time{} + time);
    for (peer.flush(); !appends_.empty(); peer.flush()) {
      for (const auto& [follower, append] : std::exchange(appends_, {})) {
        peer.receive(follower, {{1}, Appended{.term = append.term, .round = append.round}});
      }
    }
  }

  bool has_answered = false;

 private:
  void send(Member to, const Address& /*address*/, Envelope&& envelope) override {
    if (const auto* append = std::get_if<Append>(&envelope.message)) {
      appends_.emplace_back(to, *append);
    }
  }
  void complete(CallId /*call*/, Outcome&& /*outcome*/) override { has_answered = true; }
  void log(std::string_view /*line*/) override {}
  Outcome snapshot(RangeId /*range*/, std::string_view /*description*/) override { return {}; }

  std::vector<std::pair<Member, Append>> appends_;
  ViewPtr view_ = View::launch(std::make_shared<Layout>(uniform_sites(4, 1, 1), 4),
                               std::vector<Address>(4), {2});
  RangeId range_ = view_->layout().range_of("key");
  RangeState state_ = view_->range(range_);

 protected:
  Peer peer{state_.holders[1], view_, {.reads = ReadMode::kLeased}, *this, {}, 1};
};

// The rank has read its clock at 0, and then stood still, so the round may have begun at 200 ms.
TEST_P(Promising, ItCountsFromAfterTheRoundWasRead) {
  constexpr Duration kPause = milliseconds(200);
  grant_lease();
  if (GetParam()) run_at(kPause);
  take_over();
  peer.submit(1, {Op::kGet, "key"});
  run_at(kPause);
  run_at(kPause + Lease::kLength);
  EXPECT_FALSE(has_answered);
  run_at(kPause + Lease::kPromise);
  EXPECT_TRUE(has_answered);
}

INSTANTIATE_TEST_SUITE_P(TheViewComesInTheSameTurnOrLater, Promising, testing::Bool());

}  // namespace
}  // namespace holdfast::core
