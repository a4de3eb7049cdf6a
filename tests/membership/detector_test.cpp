#include <gmock/gmock.h>

#include "troupe.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// 16 nodes of 2 ranks in 4 domains, with routes of several hops.
class Detector : public testing::Test {
 protected:
  Duration settle(const std::vector<Rank>& suspended) { return job.settle(suspended, 5s); }
  Rank first_seat() { return job.view().council().front().rank; }

  WarmTroupe job{16, 2, 4, 8};
};

TEST(DetectorTargets, HoldWhicheverNodeOrDomainFails) {
  for (uint32_t node = 0; node < 16; ++node) {
    for (const auto& [state, whole_domain, limit] :
         {std::tuple(State::kKilled, false, 40ms), std::tuple(State::kKilled, true, 40ms),
          std::tuple(State::kSilent, false, 350ms), std::tuple(State::kSilent, true, 350ms)}) {
      Troupe job(16, 4, 4, 8);
      job.stagger();
      job.run(1s + node * 7ms);
      const auto victims = whole_domain ? job.domain_of({node * 4}) : job.node_of({node * 4});
      job.set(victims, state);
      EXPECT_LT(job.settle(victims, 2s), limit)
          << "node " << node << (whole_domain ? "'s domain" : "")
          << testing::PrintToString(job.log);
      EXPECT_LE(job.log.size(), 2U) << testing::PrintToString(job.log);
      EXPECT_EQ(job.ever_suspended.size(), victims.size());
    }
  }
}

TEST(DetectorTargets, IdleCostDoesNotGrowWithTheJob) {
  for (const uint32_t nodes : {8U, 64U}) {
    Troupe job(nodes, 4, nodes / 4);
    job.stagger();
    job.run(10s);
    const auto wake_ups = [&] {
      size_t total = 0;
      for (uint32_t rank = 0; rank < nodes * 4; ++rank) total += job.actor({rank}).wake_ups;
      return total;
    };
    const size_t before = wake_ups();
    job.run(1s);
    EXPECT_LE(wake_ups() - before, 11 * nodes * 4);
    EXPECT_EQ(job.view().epoch(), Epoch{0});
  }
}

TEST_F(Detector, NamesALostDomainInTheLog) {
  job.set(job.domain_of({0}), State::kSilent);
  job.run(2s);
  EXPECT_THAT(job.log, testing::Contains(HasSubstr("silence: domain chassis0 (4 nodes)")).Times(1));
}

class PatientDetector : public Detector {
 protected:
  PatientDetector() {
    for (Rank rank; rank.value < job.layout().size(); rank = rank.next()) {
      job.actor(rank).context.can_go_round = [](Member) { return true; };
    }
  }
};

TEST_F(PatientDetector, OutwaitsAFreezeOfHalfASecondButNoLongerOne) {
  const std::vector<Rank> node = job.node_of({10});
  job.set(node, State::kPaused);
  job.run(500ms);
  job.set(node, State::kRunning);
  job.run(30s);
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  job.set(node, State::kSilent);
  EXPECT_LT(settle(node), 680ms);
}

TEST_F(PatientDetector, IsAsQuickAsEverIfARangeWaits) {
  const std::vector<Rank> node = job.node_of({10});
  const Time since = job.actor({20}).context.now;
  job.set(node, State::kSilent);
  job.run(110ms);
  job.actor({20}).membership.on_stalled_by(job.view().member({10}), since);
  EXPECT_LT(110ms + settle(node), 350ms);
}

TEST_F(PatientDetector, IsAsQuickAsEverWithAWholeDomain) {
  job.set(job.domain_of({10}), State::kSilent);
  EXPECT_LT(settle(job.domain_of({10})), 350ms);
}

TEST_F(Detector, FindsRanksWhoseWatchersDiedWithThem) {
  const Ring& ring = job.view().ring();
  const std::vector victims{ring.after({9}, 0), ring.after({9}, 1), ring.after({9}, 2)};
  job.set(victims, State::kSilent);
  EXPECT_LT(settle(victims), 600ms);
}

TEST(DetectorTargets, HoldJustAfterAPausedNodeHasReturned) {
  for (uint32_t node = 0; node < 10; ++node) {
    WarmTroupe job(10, 3, 2);
    job.set(job.node_of({3}), State::kPaused);
    job.run(1s);
    job.set(job.node_of({3}), State::kRunning);
    job.run(500ms);
    ASSERT_TRUE(job.all_agree_on({}));
    job.set(job.node_of({3 * node}), State::kSilent);
    EXPECT_LT(job.settle(job.node_of({3 * node}), 5s), 400ms) << "node " << node;
  }
}

TEST_F(Detector, ForgivesAShortStall) {
  for (int phase = 0; phase < 20; ++phase) {
    job.set(job.node_of({6}), State::kPaused);
    job.run(190ms);
    job.set(job.node_of({6}), State::kRunning);
    job.run(1005ms);
  }
  EXPECT_THAT(job.ever_suspended, IsEmpty());
}

TEST_F(Detector, MissesABusyRankSoonerAndForgivesItAsMuch) {
  const auto work = [&](Duration duration) {
    for (Duration done{}; done < duration; done += 5ms) {
      job.actor({6}).inbox.push_back({{{20}}, {{6}}, {{}, MembershipMessage(Nudge{})}});
      job.run(5ms);
    }
  };
  work(2s);
  job.run(3s);
  EXPECT_EQ(job.count("witnesses_asked"), 0U);
  for (int phase = 0; phase < 10; ++phase) {
    work(2005ms);
    job.set({{6}}, State::kPaused);
    job.run(190ms);
    job.set({{6}}, State::kRunning);
  }
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  work(2s);
  job.set({{6}}, State::kSilent);
  EXPECT_LT(settle({{6}}), 285ms);
}

TEST_F(Detector, AWakingRankReturnsAndAccusesNobody) {
  const auto sleepers = job.node_of(first_seat());
  for (const State pause : {State::kPaused, State::kFrozen}) {
    job.set(sleepers, pause);
    job.run(25s);
    ASSERT_TRUE(job.all_agree_on(sleepers));
    job.set(sleepers, State::kRunning);
    EXPECT_LT(settle({}), 300ms);
    job.run(25s);
    EXPECT_EQ(job.ever_suspended.size(), sleepers.size());
  }
}

TEST_F(Detector, AJobWideFreezeWithAStaggeredThawSuspendsNobody) {
  job.set(job.ranks_where([](Rank) { return true; }), State::kPaused);
  job.run(10s);
  for (uint32_t rank = 0; rank < job.layout().size(); ++rank) {
    job.set({{rank}}, State::kRunning);
    job.run(15ms);
  }
  job.run(3s);
  EXPECT_THAT(job.ever_suspended, IsEmpty());
}

TEST_F(Detector, AccusationsFromTheLosingSideOfAPartitionAreIgnored) {
  std::vector<Rank> minority = job.domain_of({0});
  std::ranges::copy(job.node_of({8}), std::back_inserter(minority));
  job.hold([&](const Letter& letter) {
    return std::ranges::count(minority, letter.from.rank) !=
           std::ranges::count(minority, letter.to.rank);
  });
  job.run(40s);
  ASSERT_TRUE(job.all_agree_on(minority));
  job.fate = nullptr;
  job.release_held();
  EXPECT_LT(settle({}), 1s);
  job.run(2s);
  EXPECT_EQ(job.ever_suspended.size(), minority.size());
}

TEST(CutOff, ADomainGoesQuietAndComesBack) {
  WarmTroupe job(64, 4, 8, 64);
  const std::vector<Rank> cut = job.domain_of({0});
  const auto is_cut = [&](Member who) { return std::ranges::count(cut, who.rank) > 0; };
  const auto crosses = [&](const Letter& each) { return is_cut(each.from) != is_cut(each.to); };
  job.drop(crosses);
  job.run(2s);
  const std::vector<Member> seats = job.actor({0}).context.view->council();
  std::map<Member, size_t> sent;
  job.drop([&](const Letter& letter) {
    if (is_cut(letter.from) && std::ranges::count(seats, letter.from) == 0) {
      EXPECT_FALSE(letter.is<AskWitness>());
      if (crosses(letter) && !letter.is<Heartbeat>()) ++sent[letter.from];
    }
    return crosses(letter);
  });
  job.run(10s);
  size_t total = 0;
  for (const auto& [who, count] : sent) total += count;
  EXPECT_LT(total, 30 * cut.size());
  job.fate = nullptr;
  EXPECT_LT(job.settle({}, 5s), 1s);
  EXPECT_EQ(job.ever_suspended.size(), cut.size());
}

TEST_F(Detector, AWitnessWhoseProbeCannotLeaveReportsNoSilence) {
  const Rank suspect{7};
  job.link_state = [&](Member /*from*/, Member to) {
    return to.rank == suspect ? LinkState::kNone : LinkState::kOpen;
  };
  job.drop([&](const Letter& letter) { return letter.from.rank == suspect; });
  job.run(2s);
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  job.link_state = [&](Member /*from*/, Member to) {
    return to.rank == suspect ? LinkState::kDialing : LinkState::kOpen;
  };
  EXPECT_LT(settle({suspect}), 300ms);
}

TEST_F(Detector, ADeafRankIsSuspendedAndNobodyElse) {
  job.drop([](const Letter& letter) { return letter.to.rank == Rank{7}; });
  EXPECT_LT(settle({{7}}), 1500ms);
  job.run(5s);
  EXPECT_THAT(job.ever_suspended, ElementsAre(Rank{7}));
  job.fate = nullptr;
  EXPECT_LT(settle({}), 1s);
}

TEST_F(Detector, ACutLinkCostsOneEndOnlyIfItBlocksARange) {
  const Rank primary{3};
  const Rank follower = job.view().ring().before(primary, 1);
  job.drop([&](const Letter& letter) {
    return letter.from.rank == follower && letter.to.rank == primary;
  });
  job.run(5s);
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  for (int turn = 0; turn < 10 && job.ever_suspended.empty(); ++turn) {
    job.actor(primary).membership.complain({follower});
    job.run(100ms);
  }
  job.run(10s);
  EXPECT_THAT(job.ever_suspended, testing::ElementsAreArray(job.node_of(follower)));
  EXPECT_FALSE(job.view().is_up(follower));
  job.fate = nullptr;
  EXPECT_LT(settle({}), 1s);
}

TEST_F(Detector, AComplaintAboutARankThatAnswersCostsNothing) {
  for (int turn = 0; turn < 50; ++turn) {
    job.actor({3}).membership.complain({{20}});
    job.run(100ms);
  }
  EXPECT_THAT(job.ever_suspended, IsEmpty());
}

TEST_F(Detector, AFlappingRankStaysOutLongerEachTime) {
  std::vector<Duration> waits;
  for (int turn = 0; turn < 4; ++turn) {
    job.set({{11}}, State::kPaused);
    settle({{11}});
    job.set({{11}}, State::kRunning);
    waits.push_back(settle({}));
  }
  EXPECT_LT(waits[0], 300ms);
  EXPECT_GT(waits[3], 2s);
  EXPECT_TRUE(std::ranges::is_sorted(waits));
}

TEST_F(Detector, ANodeThatKeepsStallingGetsPatienceAndNoOtherDoes) {
  const std::vector<Rank> starved = job.node_of({6});
  const auto stall = [&](Duration length) {
    job.set(starved, State::kPaused);
    job.run(length);
    job.set(starved, State::kRunning);
    job.run(length);
  };
  stall(190ms);
  for (const Duration length : {350ms, 500ms, 100ms, 500ms, 600ms, 50ms, 600ms}) stall(length);
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  job.set({{20}}, State::kSilent);
  EXPECT_LT(settle({{20}}), 350ms);
  job.run(5s);
  job.set(starved, State::kSilent);
  EXPECT_LT(settle({starved[0], starved[1], {20}}), 350ms);
}

TEST_F(Detector, LearnsPatienceFromSlowAnswersAndUnlearnsIt) {
  for (uint32_t turn = 0; turn < 8; ++turn) {
    job.hold([](const Letter& letter) { return letter.from.rank == Rank{10}; });
    job.run(turn == 0 ? 200ms : turn == 1 ? 420ms : 620ms);  // One lost packet for TCP, then two.
    job.fate = nullptr;
    job.release_held();
    job.run(400ms);
  }
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  job.run(10s);
  job.set({{10}}, State::kSilent);
  EXPECT_LT(settle({{10}}), 350ms);
}

TEST(NodeEvidence, ARankThatItsSiblingsSeeRunningOutlastsLostPackets) {
  WarmTroupe job(16, 4, 4);
  const auto leaves_node = [&](const Letter& letter) {
    return letter.from.rank == Rank{9} &&
           job.layout().node_of(letter.to.rank) != job.layout().node_of({9});
  };
  job.hold(leaves_node);
  job.run(1400ms);  // Three timeouts of TCP's in a row.
  job.fate = nullptr;
  job.release_held();
  job.run(10s);
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  job.drop(leaves_node);
  EXPECT_LT(job.settle({{9}}, 5s), 2500ms);
}

TEST(NodeEvidence, ANodeIsMissedAsSoonThoughOneNodeThatWatchesItFindsNoWitness) {
  WarmTroupe job(64, 8, 16);
  const std::vector<Rank> node = job.node_of({40});
  const Rank watcher = watchers_of(job.view(), node.front()).front().rank;
  const std::vector<Rank> deaf = job.node_of(watcher);
  job.drop([&](const Letter& letter) {
    return letter.is<AskWitness>() && std::ranges::count(deaf, letter.from.rank) > 0;
  });
  job.set(node, State::kSilent);
  EXPECT_LT(job.settle(node, 2s), 350ms);
}

TEST(NodeEvidence, ANodeThatAnswersNobodyIsSparedWhileAWitnessGetsItsBytes) {
  WarmTroupe job(16, 4, 4);
  const std::vector<Rank> node = job.node_of({8});
  const auto is_on_node = [&](Member who) { return std::ranges::count(node, who.rank) > 0; };
  std::set<Member> watchers;
  for (const Rank rank : node) watchers.insert(watchers_of(job.view(), rank).front());
  job.streams = [&](Member from, Member to) {
    return from.rank == node.back() && !watchers.contains(to);
  };
  job.hold([&](const Letter& letter) { return is_on_node(letter.from) && !is_on_node(letter.to); });
  job.run(1200ms);
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  job.streams = nullptr;
  EXPECT_LT(job.settle(node, 2s), 800ms);
}

TEST(NodeEvidence, ASiblingThatIsStarvedItselfCondemnsNobody) {
  WarmTroupe job(16, 4, 4);
  std::vector<Rank> siblings = job.node_of({9});
  std::erase(siblings, Rank{9});
  const auto starve_siblings = [&](int turns) {
    for (int turn = 0; turn < turns; ++turn) {
      job.run(330ms);
      job.set(siblings, State::kPaused);
      job.run(180ms);
      job.set(siblings, State::kRunning);
    }
  };
  starve_siblings(4);
  job.set({{9}}, State::kPaused);
  starve_siblings(3);
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  EXPECT_LT(job.settle({{9}}, 2s), 1s);
}

TEST(NodeEvidence, ASilentNodeGoesInOneViewAndAPausedRankAlone) {
  Troupe job(16, 8, 4);
  job.stagger();
  job.run(1s);
  job.set({{3}}, State::kPaused);
  EXPECT_LT(job.settle({{3}}, 2s), 350ms);
  job.set({{3}}, State::kRunning);
  job.settle({}, 2s);
  job.run(5s);
  job.log.clear();
  job.set(job.node_of({40}), State::kSilent);
  EXPECT_LT(job.settle(job.node_of({40}), 2s), 300ms);
  EXPECT_EQ(job.log.size(), 1U) << testing::PrintToString(job.log);
}

TEST_F(Detector, PacketsLostAllOverTheJobSuspendNobody) {
  for (uint32_t turn = 0; turn < 16; ++turn) {
    const Rank victim{turn * 10 % 32};
    job.hold([&](const Letter& letter) {
      return letter.from.rank == victim &&
             job.layout().node_of(letter.to.rank) != job.layout().node_of(victim);
    });
    job.run(620ms);  // Two lost packets in a row, for TCP.
    job.fate = nullptr;
    job.release_held();
    job.run(400ms);
  }
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  job.run(2s);
  job.set({{1}}, State::kSilent);
  EXPECT_LT(settle({{1}}), 350ms);
}

// Each node in turn answers no probe for 900 ms, and just one of its heartbeats' links works.
TEST(NodeEvidence, ANodeThatAnyWatcherHearsIsNotSilent) {
  WarmTroupe job(16, 4, 4);
  for (uint32_t turn = 0; turn < 16; ++turn) {
    const std::vector<Rank> node = job.node_of({turn * 20 % 64});
    const auto is_on_node = [&](Member who) { return std::ranges::count(node, who.rank) > 0; };
    job.hold([&](const Letter& letter) {
      const bool passes = letter.from.rank == node[turn % 4] && letter.is<Heartbeat>();
      return is_on_node(letter.from) && !is_on_node(letter.to) && !passes;
    });
    job.run(900ms);
    job.fate = nullptr;
    job.release_held();
    job.run(400ms);
  }
  EXPECT_THAT(job.ever_suspended, IsEmpty());
  job.run(2s);
  job.set(job.node_of({20}), State::kSilent);
  EXPECT_LT(job.settle(job.node_of({20}), 2s), 350ms);
}

TEST_F(Detector, ANodeThatKeepsPausingStaysOutUntilItStops) {
  const std::vector<Rank> node = job.node_of({6});
  for (int turn = 0; turn < 5; ++turn) {
    job.set(node, State::kPaused);
    job.run(350ms);
    EXPECT_TRUE(job.all_agree_on(node)) << turn;
    job.run(2150ms);
    job.set(node, State::kRunning);
    job.run(10s);
  }
  EXPECT_EQ(job.count("self_suspended"), 2 * node.size());
  EXPECT_LT(job.settle({}), 11s);
  job.run(1s);
  job.set(node, State::kSilent);
  EXPECT_LT(settle(node), 350ms);
}

TEST_F(Detector, EachOfASeriesOfFailuresIsFoundAsSoonAsTheFirst) {
  for (uint32_t turn = 0; turn < 10; ++turn) {
    const std::vector<Rank> node = job.node_of({turn * 6 % 32});
    job.set(node, State::kPaused);
    EXPECT_LT(settle(node), 350ms) << turn;
    job.set(node, State::kRunning);
    settle({});
    job.run(500ms);
  }
  job.set({{31}}, State::kKilled);
  EXPECT_LT(settle({{31}}), 40ms);
}

TEST_F(Detector, OneDomainThatPausesBrieflyTeachesNoPatience) {
  job.set(job.domain_of({0}), State::kPaused);
  job.run(1s);
  job.set(job.domain_of({0}), State::kRunning);
  settle({});
  job.run(8s);
  job.set({{20}}, State::kSilent);
  EXPECT_LT(settle({{20}}), 350ms);
}

TEST_F(Detector, ASilentRankThatThenDiesIsKnownDead) {
  job.set({{11}}, State::kPaused);
  settle({{11}});
  job.set({{11}}, State::kKilled);
  job.run(1500ms);
  EXPECT_EQ(job.view().state({11}).standing, Standing::kDead);
}

// The first `killed` ranks of a node have closed their sockets, and the rest are in `state`.
class DyingNode : public testing::Test {
 protected:
  void strike(size_t killed, State state) {
    job.set({node.begin(), node.begin() + killed}, State::kKilled);
    job.set({node.begin() + killed, node.end()}, state);
  }

  WarmTroupe job{16, 8, 4};
  std::vector<Rank> node = job.node_of({40});
};

TEST_F(DyingNode, IsSuspendedBeforeItsSlowestRankHasClosedItsSockets) {
  strike(2, State::kPaused);
  EXPECT_LT(job.settle(node, 2s), 40ms);
  job.set(node, State::kKilled);
  job.run(2s);
  for (const Rank rank : node) EXPECT_TRUE(job.view().is_dead(job.view().member(rank)));
}

TEST_F(DyingNode, KeepsItsOtherRanksIfOneOfThemAnswers) {
  strike(2, State::kPaused);
  job.set({node.back()}, State::kRunning);
  job.run(100ms);
  EXPECT_THAT(job.ever_suspended, ElementsAre(node[0], node[1]));
}

TEST_F(DyingNode, IsNotInferredFromOneCrash) {
  strike(1, State::kPaused);
  job.run(150ms);
  job.set({node.begin() + 1, node.end()}, State::kRunning);
  job.run(1s);
  EXPECT_THAT(job.ever_suspended, ElementsAre(node[0]));
}

TEST(Launch, WaitsForALateRankButNotForEver) {
  Troupe job(16, 2, 4);
  job.set({{4}, {5}, {20}}, State::kFrozen);
  job.run(6s);
  job.set({{4}, {5}}, State::kRunning);
  job.run(6s);
  EXPECT_THAT(job.ever_suspended, ElementsAre(Rank{20}));
}

// Each survivor's only witness on a third node is the other dead rank.
TEST(Witnesses, TwoDeadRanksAreFoundThoughEachIsTheOthersBestWitness) {
  Troupe job({{"a", ""}, {"b", ""}, {"b", ""}, {"c", ""}});
  job.run(1s);
  job.set({{0}}, State::kKilled);
  job.run(1s);  // Its seat goes to node b, which then has a majority.
  ASSERT_EQ(job.restart({0}, {1}), Status::kOk);
  job.set({{0}, {3}}, State::kKilled);
  EXPECT_LT(job.settle({{0}, {3}}), 10s) << testing::PrintToString(job.log);
}

}  // namespace
}  // namespace holdfast::core
