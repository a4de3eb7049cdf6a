#include <gtest/gtest.h>

#include "protocol/peer/peer.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr const char* kKey = "key";
constexpr Version kSaved = make_version({1}, 7);

// The primary of kKey in a job that is being restored. The test answers for its followers.
class Restoring : public testing::Test, private Host {
 protected:
  CallId start(Call call) {
    peer_.submit(++last_call_, std::move(call));
    peer_.flush();
    return last_call_;
  }

  Outcome finish(CallId call) {
    while (!appends_.empty()) {
      for (const auto& [follower, append] : std::exchange(appends_, {})) {
        const Appended answer{.term = append.term,
                              .round = append.round,
                              .matched = append.first - 1 + append.entries.size(),
                              .room_kib = 1024};
        peer_.receive(follower, {{}, answer});
      }
      peer_.flush();
    }
    return outcomes_.at(call);
  }

  CallId load() {
    const std::vector<Item> parcel{{kKey, kSaved, Value::copy_of("saved")}};
    return start({Op::kRestore, kKey, encode_value(parcel)});
  }

  void end_restore() {
    const Decided decided{{1}, {.loads = {{{0}}, {{1}}, {{2}}}}};
    peer_.receive(holders_.back(), {{1}, MembershipMessage(decided)});
    ASSERT_FALSE(peer_.view().restoring());
  }

 private:
  void send(Member to, const Address& /*address*/, Envelope&& envelope) override {
    if (const auto* append = std::get_if<Append>(&envelope.message)) {
      appends_.emplace_back(to, *append);
    }
  }
  void complete(CallId call, Outcome&& outcome) override { outcomes_[call] = std::move(outcome); }
  void log(std::string_view /*line*/) override {}
  Outcome snapshot(RangeId /*range*/, std::string_view /*description*/) override { return {}; }

  std::vector<std::pair<Member, Append>> appends_;
  std::map<CallId, Outcome> outcomes_;
  CallId last_call_ = 0;
  ViewPtr view_ = View::launch(std::make_shared<Layout>(uniform_sites(3, 1, 1), 3),
                               std::vector<Address>(3), {2}, /*restoring=*/true);
  Members holders_ = view_->range(view_->layout().range_of(kKey)).holders;
  Peer peer_{holders_.front(), view_, {}, *this, {}, 1};
};

// A share is loaded twice when its first loader was only paused.
TEST_F(Restoring, AParcelThatIsStillUncommittedHidesNoKeyFromUsers) {
  ASSERT_EQ(finish(load()).status, Status::kOk);
  load();
  end_restore();

  const Outcome claim = finish(start({Op::kPutIf, kKey, Value::copy_of("mine"), 0}));
  EXPECT_EQ(claim.status, Status::kConflict);
  EXPECT_EQ(claim.version, kSaved);
}

TEST_F(Restoring, ALateParcelBringsNoErasedKeyBack) {
  ASSERT_EQ(finish(load()).status, Status::kOk);
  end_restore();
  ASSERT_EQ(finish(start({Op::kErase, kKey})).status, Status::kOk);

  EXPECT_EQ(finish(load()).status, Status::kConflict);
  EXPECT_EQ(finish(start({Op::kGet, kKey})).status, Status::kNotFound);
}

}  // namespace
}  // namespace holdfast::core
