// Gets that walk past the holders' nodes. The StaleWalk tests each fail if one rule is removed.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/kademlia/node_groups.h"
#include "protocol/replication/replica.h"
#include "testing/sim/measures/meter.h"
#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

Job walking_job(uint32_t nodes, uint32_t copies, uint32_t link_budget = 64) {
  Job job = Script::job(nodes, copies);
  job.sites = uniform_sites(nodes, 3, 1);
  job.settings.link_budget = link_budget;
  return job;
}

// A job with a reader whose walks meet no holder of the key, but only the holders' mates.
class WalkScript : public Script {
 public:
  explicit WalkScript(const Job& job) : Script(job) {
    cluster.watch(sent);
    put("old");
  }

  [[nodiscard]] Rank stop_beside(Rank holder) const {
    const NodeGroups::Position position = groups_.position_of(holder);
    return groups_.rank_at({position.group, position.seat, plane_});
  }
  [[nodiscard]] Rank reader() const { return stop_beside(client()); }
  [[nodiscard]] uint64_t walks() { return total(cluster, &Stats::walks); }
  [[nodiscard]] const RangeState& range() const {
    return view().range(view().layout().range_of(kKey));
  }
  [[nodiscard]] Ranks holders() const {
    Ranks ranks;
    for (const Member member : range().holders) ranks.push_back(member.rank);
    return ranks;
  }

  // After this the reader's next get walks.
  void warm_up() {
    const uint64_t before = walks();
    for (int gets = 0; gets < 7 && walks() == before; ++gets) get(reader());
    ASSERT_GT(walks(), before);
  }
  std::string walk() {
    const size_t before = sent.walks;
    std::string value = get(reader());
    EXPECT_GT(sent.walks, before);
    return value;
  }
  Span time_of_get() {
    const Instant began = cluster.now();
    EXPECT_EQ(get(reader()), "old");
    return cluster.now() - began;
  }

  // The reader and the stops of its walks sleep through `events` with their clocks stopped, and
  // hear of no view afterwards. So do the `sleepers`. The `frozen` holders never wake.
  std::string walk_after_sleeping_through(const Ranks& frozen, const std::function<void()>& events,
                                          Ranks sleepers = {}) {
    sleepers.push_back(reader());
    for (const Rank holder : holders()) sleepers.push_back(stop_beside(holder));
    faults.obstruct(faults.all_but(sleepers), sleepers, {}, kForGood);
    faults.pause_with_clock_stopped(frozen, kForGood);
    for (const Rank rank : sleepers) cluster.process(rank).pause(/*clock_stops=*/true);
    events();
    for (const Rank rank : sleepers) cluster.process(rank).resume();
    return walk();
  }
  void overwrite() {
    const Rank writer = groups_.rank_at({groups_.position_of(reader()).group, 0, plane_ + 1});
    ASSERT_EQ(finish(start(writer, Op::kPut, "new")).status, Status::kOk);
  }

  struct Sent : sim::Observer {
    void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
      const Message& message = envelope.message;
      walks += std::holds_alternative<Walk>(message) ? 1 : 0;
      for_calls += std::holds_alternative<MembershipMessage>(message) ? 0 : 1;
      if (const auto* petition = std::get_if<Petition>(std::get_if<MembershipMessage>(&message))) {
        for (const Promotion& each : petition->requests.promotions) promoted.insert(each.range);
      }
    }
    size_t walks = 0;
    size_t for_calls = 0;
    std::set<RangeId> promoted;
  } sent;

 private:
  const NodeGroups& groups_ = cluster.layout().node_groups();
  uint32_t plane_ = groups_.position_of(primary()).plane + 1;
};

TEST(Walks, AGetInAJobWithHopsTakesTwoMessagesMoreThanThereAreHolders) {
  WalkScript job(walking_job(20, 5));
  job.warm_up();
  job.sent.for_calls = 0;
  EXPECT_EQ(job.walk(), "old");
  EXPECT_EQ(job.sent.for_calls, 7);
}

TEST(Walks, InAJobWithoutHopsABusyRanksGetTakesOneMessageMoreThanThereAreHolders) {
  WalkScript job(walking_job(20, 5, /*link_budget=*/384));
  for (int gets = 0; gets < 200; ++gets) job.get(job.reader());
  job.sent.for_calls = 0;
  EXPECT_EQ(job.walk(), "old");
  EXPECT_EQ(job.sent.for_calls, 6);
}

TEST(Walks, InAJobWithoutHopsSingleGetsWalkFromAHundredASecond) {
  for (const Span gap : {Span(5ms), Span(25ms)}) {
    WalkScript job(walking_job(20, 5, /*link_budget=*/384));
    for (int gets = 0; gets < 120; ++gets, job.pass(gap)) job.get(job.reader());
    EXPECT_EQ(job.walks() > 0, gap == 5ms);
  }
}

TEST(Walks, ABenchedNodeIsSkipped) {
  WalkScript job(walking_job(20, 5));
  const Layout& layout = job.cluster.layout();
  const uint32_t entry = layout.node_groups().position_of(job.reader()).seat;
  const Ranks holders = job.holders();
  const Rank late = *std::ranges::find_if(holders.begin() + 1, holders.end(), [&](Rank rank) {
    return layout.node_groups().position_of(rank).seat != entry;
  });
  job.warm_up();
  job.faults.apply(FaultKind::kPause, layout.ranks_of(layout.node_of(late)), 400ms);
  job.finish(job.start(job.primary(), Op::kPut, "old"));
  EXPECT_LT(job.time_of_get(), 2ms);
  EXPECT_EQ(job.count("walk_skipped_the_benched"), 1);
}

// The primary sleeps through the deputy's term, and its board still has the old value.
TEST(StaleWalk, NeedsTheSameBallotOnEveryBoard) {
  for (uint32_t seat = 0; seat < 5; ++seat) {
    WalkScript job(walking_job(20, 5));
    const NodeGroups& groups = job.cluster.layout().node_groups();
    const NodeGroups::Position own = groups.position_of(job.reader());
    const Rank reader = groups.rank_at({own.group, seat, own.plane});
    for (int gets = 0; gets < 4; ++gets) job.get(reader);
    job.faults.pause_with_clock_stopped({job.primary()}, 200ms);
    job.overwrite();
    const size_t walks = job.sent.walks;
    EXPECT_EQ(job.get(reader), "new");
    EXPECT_GT(job.sent.walks, walks);
  }
}

TEST(Walks, PausedHoldersHoldUpNoWalk) {
  WalkScript job(walking_job(20, 5));
  job.warm_up();
  job.faults.apply(FaultKind::kPause, job.holders(), 100ms);
  EXPECT_LT(job.time_of_get(), 1ms);
}

TEST(Walks, APausedStopHoldsUpOneGetAndThenItsGroupIsLeftAlone) {
  WalkScript job(walking_job(20, 5));
  job.warm_up();
  job.faults.apply(FaultKind::kPause, {job.stop_beside(job.holder(2))}, 3s);
  EXPECT_LT(job.time_of_get(), 110ms);
  for (int gets = 0; gets < 10; ++gets, job.pass(200ms)) job.get(job.reader());
  EXPECT_EQ(job.count("walk_given_up"), 1);
  job.pass(5s);
  job.warm_up();
}

TEST(Walks, AWalkThatDiesWithAStopIsSentAgainByTheView) {
  WalkScript job(walking_job(20, 5));
  job.warm_up();
  const Rank stop = job.stop_beside(job.holder(2));
  job.faults.apply(FaultKind::kPause, {stop}, kForGood);
  job.cluster.agenda().after(1ms, [&] { job.faults.apply(FaultKind::kKill, {stop}, kForGood); });
  EXPECT_LT(job.time_of_get(), 50ms);
}

TEST(Walks, RanksThatShareNoMemorySeldomTry) {
  Job plan = walking_job(20, 5);
  plan.model.board_bytes = 0;
  WalkScript job(plan);
  for (int gets = 0; gets < 30; ++gets, job.pass(200ms)) EXPECT_LT(job.time_of_get(), 2ms);
  EXPECT_EQ(job.walks(), 0);
  EXPECT_GE(job.count("walk_without_board"), 1);
  EXPECT_LE(job.count("walk_without_board"), 5);
}

TEST(Walks, KeysThatAllRanksReadTogetherTakeTheHops) {
  Job plan = walking_job(60, 5, /*link_budget=*/128);
  plan.sites = uniform_sites(60, 8, 6);
  WalkScript job(plan);
  const Ranks all = first_ranks(job.cluster.layout().size());
  const auto share_of_walks = [&](const auto& key_of) {
    const uint64_t before = job.walks();
    for (uint32_t step = 0; step < 12; ++step, job.pass(20ms)) {
      for (const Rank rank : all) {
        const Span jitter = harness::Random::mix(step * 1000 + rank.value) % 1000 * 1us;
        job.cluster.agenda().after(jitter, [&, rank, step] {
          job.start(rank, {Op::kGet, key_of(step, rank)});
        });
      }
    }
    return static_cast<double>(job.walks() - before) / static_cast<double>(12 * all.size());
  };
  EXPECT_LT(share_of_walks([](uint32_t step, Rank) { return fmt::format("step/{}", step); }), 0.05);
  EXPECT_LT(share_of_walks([](uint32_t, Rank) { return std::string("flag"); }), 0.05);
  EXPECT_GT(share_of_walks([](uint32_t step, Rank rank) {
              return fmt::format("task/{}", step * 1000 + rank.value);
            }),
            0.6);
}

TEST(StaleWalk, EveryKindOfWriteReachesTheBoardBeforeItIsAnswered) {
  WalkScript job(walking_job(20, 5));
  job.warm_up();
  job.put("new");
  EXPECT_EQ(job.walk(), "new");
  job.finish(job.start(job.client(), Op::kErase));
  EXPECT_EQ(job.walk(), harness::name_of(Status::kNotFound));
  const uint64_t asked = job.count("walk_asked_member");
  EXPECT_EQ(job.walk(), harness::name_of(Status::kNotFound));
  EXPECT_EQ(job.count("walk_asked_member"), asked);
  const std::string too_long(2000, 'x');
  job.put(too_long);
  EXPECT_EQ(job.walk(), too_long);
}

TEST(StaleWalk, TheHeadOfACodedBlockIsNotTakenForItsValue) {
  Job plan = walking_job(30, 5, /*link_budget=*/100);
  plan.codes_blocks = true;
  WalkScript job(plan);
  job.warm_up();
  const std::string block(1'000'000, 'x');
  job.put(block);
  EXPECT_TRUE(job.walk() == block);
  const Peer& primary = job.cluster.process(job.primary()).peer();
  const auto row = primary.table(job.cluster.layout().range_of(Script::kKey))->find(Script::kKey);
  EXPECT_TRUE(row && row->is_head());
  EXPECT_EQ(job.count("walk_needs_round"), 1);
}

TEST(StaleWalk, AnyOneHolderThatHasMovedOnStopsIt) {
  for (size_t survivor = 0; survivor < 3; ++survivor) {
    WalkScript job(walking_job(30, 3, /*link_budget=*/100));
    job.warm_up();
    Ranks frozen = job.holders();
    std::erase(frozen, job.holder(survivor));
    EXPECT_NE(job.walk_after_sleeping_through(frozen, [&] { job.overwrite(); }), "old");
  }
}

// Its range may have been reset, with no member left to adopt that view.
TEST(StaleWalk, ADeadHolderConfirmsNothing) {
  WalkScript job(walking_job(30, 3, /*link_budget=*/100));
  job.warm_up();
  const auto kill = [&] { job.faults.apply(FaultKind::kKill, {job.holder(2)}, kForGood); };
  EXPECT_NE(job.walk_after_sleeping_through({job.holder(0), job.holder(1)}, kill), "old");
}

std::string walk_after_learner_has_carried_on(bool primary_wakes) {
  Job plan = walking_job(32, 4);
  plan.settings.repair_delay = 200ms;
  WalkScript job(plan);
  job.faults.apply(FaultKind::kPause, {job.holder(3)}, kForGood);
  job.until([&] { return !job.is_listed(job.holder(3)); });
  job.pass(20ms);
  job.warm_up();
  job.until([&] { return job.sent.promoted.contains(job.view().layout().range_of(Script::kKey)); });
  Ranks frozen = job.holders();
  if (primary_wakes) std::erase(frozen, job.primary());
  const auto overwrite = [&] { job.overwrite(); };
  return job.walk_after_sleeping_through(frozen, overwrite,
                                         primary_wakes ? Ranks{job.primary()} : Ranks{});
}

TEST(StaleWalk, ALearnerThatCarriesOnAloneStopsIt) {
  EXPECT_NE(walk_after_learner_has_carried_on(/*primary_wakes=*/false), "old");
  EXPECT_NE(walk_after_learner_has_carried_on(/*primary_wakes=*/true), "old");
}

TEST(StaleWalk, ANewPrimaryAnswersNoneUntilItsInheritedTailHasCommitted) {
  WalkScript job(walking_job(20, 5));
  job.warm_up();
  job.put("new");
  const Ranks holders = job.holders();
  job.faults.obstruct(holders, holders, 50ms, kForGood);
  job.faults.apply(FaultKind::kKill, {job.primary()}, kForGood);
  job.until([&] { return !job.is_listed(job.primary()); });
  job.pass(5ms);
  EXPECT_EQ(job.walk(), "new");
  EXPECT_EQ(job.count("walk_needs_round"), 1);
}

// The tail takes several messages, so it commits in parts. Its first entry has been overwritten.
TEST(StaleWalk, ANewPrimaryPublishesNoPartOfItsInheritedTail) {
  Job plan = walking_job(20, 5);
  plan.model.node_bytes_per_second = 1e8;
  WalkScript job(plan);
  const Layout& layout = job.cluster.layout();
  const auto append = [&](const std::string& key, const std::string& value) {
    for (const Rank holder : job.holders()) {
      const Peer& peer = job.cluster.process(holder).peer();
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): no window admits such a round.
      auto* replica = const_cast<Replica*>(peer.replica(layout.range_of(Script::kKey)));
      Entry entry;
      entry.generation = job.range().generation;
      entry.id = {job.view().member(job.outsider()), replica->last() + 1};
      entry.effect = Effect::kStore;
      entry.key = key;
      entry.value = Value::copy_of(value);
      entry.result.version = make_version(entry.generation, replica->last() + 1);
      replica->append(std::move(entry));
    }
  };
  append("inherited", "old");
  for (int entries = 0; entries < 30; ++entries) append("padding", std::string(20'000, 'x'));
  append("inherited", "new");
  job.faults.apply(FaultKind::kKill, {job.primary()}, kForGood);

  Process& heir = job.cluster.process(job.holder(1));
  std::optional<Outcome> shown;
  job.until([&] {
    shown = heir.own_board()->find({layout.range_of(Script::kKey), job.range().generation},
                                   "inherited");
    const auto row = heir.peer().table(layout.range_of(Script::kKey))->find("inherited");
    return shown || (row && row->value().bytes() == "new");
  });
  EXPECT_FALSE(shown && shown->value.bytes() == "old");
}

TEST(StaleWalk, AFillerDoesNotTakeAKeyThatItLacksForOneThatDoesNotExist) {
  Job plan = walking_job(9, 5);
  plan.model.node_bytes_per_second = 4e6;
  WalkScript job(plan);
  const Layout& layout = job.cluster.layout();
  for (int number = 0, blocks = 0; blocks < 40; ++number) {
    const std::string key = fmt::format("block/{}", number);
    if (layout.range_of(key) != layout.range_of(Script::kKey)) continue;
    job.finish(job.start(job.client(), {Op::kPut, key, Value::copy_of(std::string(100'000, 'x'))}));
    ++blocks;
  }
  Ranks followers = job.holders();
  std::erase(followers, job.primary());
  job.faults.apply(FaultKind::kPause, followers, kForGood);
  job.until([&] { return !job.range().fillers.empty(); });
  job.faults.apply(FaultKind::kPause, {job.primary()}, kForGood);
  job.until([&] { return job.serves() && job.range().holders.empty(); });
  job.pass(20ms);
  // A like key, of a range that has holders.
  for (int number = 0; job.walks() == 0; ++number) {
    const std::string key = fmt::format("{}{}", Script::kKey, number);
    if (job.view().serves_all(job.view().layout().range_of(key))) {
      job.finish(job.start(job.reader(), {Op::kGet, key}));
    }
    ASSERT_LT(number, 100);
  }
  EXPECT_EQ(job.walk(), harness::name_of(Status::kUnavailable));
}

}  // namespace
}  // namespace holdfast::sim
