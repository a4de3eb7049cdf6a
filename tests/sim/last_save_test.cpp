// Jobs that save themselves, whose ranks close or leave at random moments while some of them fail.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

class Ending {
 public:
  explicit Ending(uint64_t seed) : dice_(seed), cluster_(draw_job(), dice_.next()) {}

  // "saved", or else how the job stands. Empty if it had no means to save.
  std::string run() {
    cluster_.agenda().run_for(1s);
    const double leaving = dice_.one_of({0.3, 0.7, 1.0});
    for (Process& process : cluster_.processes()) {
      const Op op = dice_.chance(leaving) ? Op::kLeave : Op::kClose;
      cluster_.agenda().after(dice_.one_of<Span>({0s, 1s, dice_.up_to(1s)}), [=, this, &process] {
        if (!process.live()) return;
        process.call({.op = op, .timeout = 24h}, [this, &process](const auto& outcome) {
          if (outcome) cluster_.kill(process);
        });
      });
    }
    cluster_.agenda().run_for(900ms + dice_.up_to(200ms));
    for (uint32_t victims = dice_.between(1, 2); victims > 0; --victims) strike();

    const Instant limit = cluster_.now() + 100s;
    while (cluster_.now() < limit && !cluster_.ended() && !live().empty()) {
      cluster_.agenda().run_for(100ms);
      for (Process* process : live()) recover_through(*process);
      if (can_cut()) return "saved";
    }
    return has_means() ? "no snapshot, in view " + describe_lists() : "";
  }

 private:
  Job draw_job() {
    Job job{.sites = uniform_sites(dice_.between(3, 12), dice_.between(1, 2), dice_.between(1, 2))};
    job.model.one_machine = dice_.chance(0.5);
    job.plan.series.directory = "/saved";
    return job;
  }

  std::vector<Process*> live() {
    std::vector<Process*> found;
    for (Process& process : cluster_.processes()) {
      if (process.live()) found.push_back(&process);
    }
    return found;
  }

  void strike() {
    if (live().empty()) return;
    Process& victim = *dice_.pick(live());
    victims_.insert(victim.rank());
    dice_.chance(0.7) ? cluster_.kill(victim) : cluster_.power_off(victim);
  }

  Status call(Process& process, const Call& what) {
    auto status = std::make_shared<std::optional<Status>>();
    clients_.call(process, what, [status](const std::optional<Outcome>& outcome) {
      *status = outcome ? outcome->status : Status::kClosed;
    });
    cluster_.agenda().run_until([&] { return status->has_value(); }, 5s);
    return status->value_or(Status::kTimeout);
  }

  // As policy/autosaver does.
  void recover_through(Process& process) {
    if (!process.live() || process.peer().dead_to_declare().empty()) return;
    Recovery recovery{.dead = process.peer().dead_to_declare(), .thinnings = cluster_.thinnings()};
    std::erase_if(recovery.dead, [&](Rank rank) { return cluster_.process(rank).live(); });
    const Status status = call(process, {.op = Op::kRecover, .value = encode_value(recovery)});
    may_be_old_ = status == Status::kCancelled;
    if (status == Status::kOk) return;
    call(process, {.op = Op::kSaved, .value = encode_value(SaveReport{{}, "no recovery"})});
  }

  bool can_cut() {
    if (!cluster_.view().awaits_last_save() || live().empty()) return false;
    Process& saver = *live().front();
    for (uint32_t range = 0; range < cluster_.layout().size(); ++range) {
      if (!saver.live() || call(saver, {.op = Op::kCheckCut, .key = "/saved", .target = range}) !=
                               Status::kConflict) {
        return false;
      }
    }
    return true;
  }

  // Every range has a holder left, and so has most of the council, or the others are known dead.
  bool has_means() {
    const View& view = cluster_.view();
    const auto failed = [&](Member who) { return victims_.contains(who.rank); };
    for (RangeId id; id.value < view.layout().size(); id = id.next()) {
      if (std::ranges::all_of(view.range(id).holders, failed)) return false;
    }
    const size_t lost_seats = std::ranges::count_if(view.council(), failed);
    return 2 * lost_seats < view.council().size() || (cluster_.ended() && !may_be_old_);
  }

  std::string describe_lists() {
    const View& view = cluster_.view();
    return fmt::format("{} with council {} and range 0 on {}", view.epoch().value,
                       describe(Members(view.council().begin(), view.council().end())),
                       describe(view.range({0}).holders));
  }

  Dice dice_;
  Cluster cluster_;
  Invariants invariants_{cluster_};
  harness::History history_;
  Clients clients_{cluster_, history_, {}, 1};
  std::set<Rank> victims_;
  bool may_be_old_ = false;
};

TEST(LastSave, NeedsOnlyOneHolderOfEachRange) {
  constexpr uint64_t kSeeds = 300;
  uint64_t saved = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    std::string result;
    EXPECT_NO_THROW(result = Ending(seed).run());
    saved += result == "saved" ? 1 : 0;
    EXPECT_TRUE(result == "saved" || result.empty()) << result;
  }
  fmt::print("{} of {} jobs could be saved\n", saved, kSeeds);
  EXPECT_GT(saved, kSeeds / 2);
}

}  // namespace
}  // namespace holdfast::sim
