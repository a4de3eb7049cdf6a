#include "testing/sim/ensemble/model_lives.h"

#include <fmt/format.h>

#include <list>
#include <set>
#include <span>

#include "client/recipes/checkpoints.h"
#include "testing/sim/ensemble/program_checks.h"
#include "testing/sim/faults/injector.h"

namespace holdfast::sim {
namespace {

// A model that starts again and again under faults: as guests that number their lives, or as all
// ranks, which meet in resume_all. If it `goes_back`, half of its starts give `at_most`.
class ModelLives {
 public:
  ModelLives(uint64_t seed, std::map<std::string_view, uint64_t>& counts, bool are_guests,
             bool goes_back)
      : dice_(~seed),
        counts_(counts),
        are_guests_(are_guests),
        goes_back_(goes_back),
        cluster_({.sites = uniform_sites(kNodes, 1, 1),
                  .copies = 4,
                  .model = {.latency = dice_.magnitude(20us, 2ms)}},
                 seed),
        faults_(cluster_, history_, seed) {}

  void run() {
    start(0, [this](Program& self) { poll(self); });
    if (!are_guests_) start_ranks();
    for (int life = 0; life < kLivesUnderFaults; ++life) {
      start_life();
      cluster_.agenda().run_for(dice_.magnitude(1ms, 1s));
      if (dice_.chance(0.6)) strike();
    }
    cluster_.agenda().run_for(10s);
    const Life& last = start_life();
    const auto has_saved = [&] { return last.finished >= last.processes; };
    require(cluster_.agenda().run_until(has_saved, 1min), "lives", "the last cannot save");
    is_over_ = true;
    Program& auditor = start(0, [&](Program& self) {
      Checkpoints saved(self, "model", parts(), 0);
      require(read_latest(saved) == last.number, "lives", "the last one's step is not the latest");
    });
    require(cluster_.agenda().run_until([&] { return auditor.has_ended(); }, 1min), "lives",
            "the audit never ends");
  }

 private:
  static constexpr uint32_t kNodes = 8;
  static constexpr int kLivesUnderFaults = 5;
  static constexpr int kStepsOfALife = 3;

  struct Life {
    uint64_t number = 0;
    size_t processes = 0;
    uint32_t finished = 0;
    std::optional<int64_t> base;
    int64_t at_most = kHighestStep;
  };
  // A resume has said that it discarded the higher steps of the lives with these stamps.
  struct Cut {
    int64_t at_most = kHighestStep;
    std::set<uint64_t> stamps;
  };

  static uint64_t life_of(uint64_t stamp) { return stamp % (uint64_t{1} << 32); }

  [[nodiscard]] uint32_t parts() const { return processes_ * parts_each_; }

  // Rank 0 is spared, as the reader runs there. At most two nodes lose their memory.
  void strike() {
    const NodeId node{static_cast<uint32_t>(dice_.between(1, kNodes - 1))};
    const bool dies = deaths_ < 2 && dice_.chance(0.3);
    deaths_ += dies ? 1 : 0;
    const FaultKind silence = dice_.chance(0.5) ? FaultKind::kPause : FaultKind::kPartition;
    faults_.apply(dies ? FaultKind::kKill : silence, faults_.ranks_of({&node, 1}),
                  dice_.magnitude(100ms, 3s));
  }

  Program& start(uint32_t rank, const std::function<void(Program&)>& body) {
    return programs_.emplace_back(cluster_, cluster_.process({rank}), crews_,
                                  dice_.chance(0.5) ? 0s : 60s, dice_.next(),
                                  [this, body](Program& self) {
                                    self.acts_as_guest = are_guests_;
                                    body(self);
                                  });
  }

  // A rank that was killed is restarted, and then runs the model too.
  void start_ranks() {
    for (uint32_t rank = 0; rank < kNodes; ++rank) {
      const Process& process = cluster_.process({rank});
      if (!process.live() || !started_.insert(process.index()).second) continue;
      start(rank, [this](Program& self) { work_as_rank(self); });
    }
    cluster_.agenda().after(100ms, [this] { start_ranks(); });
  }

  const Life& start_life() {
    Life& life = lives_.emplace_back(Life{lives_.size() + 1, processes_});
    if (goes_back_ && dice_.chance(0.5)) {
      life.at_most = last_put_ - static_cast<int64_t>(dice_.below(4));
    }
    for (uint32_t number = 0; are_guests_ && number < processes_; ++number) {
      auto rank = static_cast<uint32_t>(dice_.below(kNodes));
      if (!cluster_.process({rank}).live()) rank = 0;
      start(rank, [this, &life, number](Program& self) { work(self, life, number); });
    }
    return life;
  }

  std::unique_ptr<Checkpoints> open(Program& self) const {
    return surely([&] { return std::make_unique<Checkpoints>(self, "model", parts(), 2); });
  }

  void work(Program& self, Life& life, uint32_t number) {
    const auto saved = open(self);
    try {
      Cut cut{life.at_most, stamps_};
      std::erase_if(cut.stamps, [&](uint64_t stamp) { return life_of(stamp) >= life.number; });
      const ModelLife joined =
          surely([&] { return saved->resume(static_cast<int64_t>(life.number), cut.at_most); });
      note(cut, joined);
      ++counts_["life_named"];
      save_steps(self, *saved, life, joined, number);
    } catch (const CallFailed& failed) {
      if (failed.outcome.status != Status::kConflict) throw;
      require(&life != &lives_.back(), "lives", "the newest is refused");
      ++counts_["life_refused"];
    }
  }

  // Only rank 0 is told of a new start, and goes back. The others follow once their life has ended.
  void work_as_rank(Program& self) {
    const auto saved = open(self);
    const Rank rank = self.process().rank();
    while (!is_over_) {
      Life* asked = &lives_.back();
      const Cut cut{rank.value == 0 ? std::exchange(asked->at_most, kHighestStep) : kHighestStep,
                    stamps_};
      try {
        const ModelLife joined =
            surely([&] { return saved->resume_all(kNever, cut.at_most).value(); });
        note(cut, joined);
        const std::vector<Rank> ranks = saved->ranks();
        auto& [life, met] =
            meetings_.try_emplace(joined.id, Life{lives_.size(), ranks.size()}, ranks)
                .first->second;
        const size_t place = std::ranges::find(ranks, rank) - ranks.begin();
        require(ranks == met && place < ranks.size(), "lives", "one has two lists of ranks");
        ++counts_["life_of_all_ranks"];
        save_steps(self, *saved, life, joined, place);
        if (life.finished == life.processes && life.number == lives_.size()) lives_.back() = life;
        while (!is_over_ && (rank.value != 0 || asked == &lives_.back()) &&
               surely([&] { return saved->series().read(); })->life.id == joined.id) {
          self.sleep(200ms);
        }
      } catch (const CallFailed& failed) {
        if (failed.outcome.status != Status::kConflict) throw;
        ++counts_["life_refused"];
      }
    }
  }

  void note(const Cut& cut, const ModelLife& joined) {
    if (cut.at_most == kHighestStep) return;
    require(!joined.began_above(cut.at_most), "lives", "one begins above its at_most");
    cuts_.push_back(cut);
    ++counts_["life_went_back"];
  }

  void save_steps(Program& self, Checkpoints& saved, Life& life, const ModelLife& joined,
                  size_t place) {
    const int64_t base = joined.base.number;
    require(std::exchange(life.base, base).value_or(base) == base, "lives",
            "one is given two steps");
    const uint64_t stamp = life.number + (joined.id << 32);
    stamps_.insert(stamp);
    for (int64_t step = base + 1; step <= base + kStepsOfALife; ++step) {
      self.sleep(std::chrono::ceil<Duration>(self.dice().magnitude(1ms, 500ms)));
      for (size_t part = place; part < parts(); part += life.processes) {
        surely([&] {
          saved.put(step, static_cast<int64_t>(part), {"u8", false, {1}},
                    reinterpret_cast<const char*>(&stamp));
        });
      }
      last_put_ = step;
    }
    ++life.finished;
  }

  void poll(Program& self) {
    const auto saved = open(self);
    for (; !is_over_; self.sleep(50ms)) read_latest(*saved);
  }

  // Returns the life that saved the latest step, or 0. Part 0 is read again last, which shows if
  // the step was replaced meanwhile. Its version alone does not, as each save has keys of its own.
  uint64_t read_latest(Checkpoints& saved) {
    const size_t earlier_cuts = cuts_.size();
    const std::optional<int64_t> step = surely([&] { return saved.latest(); });
    std::vector<Stamped> found;
    for (uint32_t part = 0; step && part <= parts(); ++part) {
      found.push_back(read_stamped(
          [&](const ArrayRead& how) { return saved.get(*step, part % parts(), how); }));
    }
    if (!step || found.back().version == 0 || found.back() != found.front()) return 0;
    for (const Stamped& part : found) {
      require(part.stamp == found.front().stamp, "lives", fmt::format("step {} is mixed", *step));
    }
    for (const Cut& cut : std::span(cuts_).first(earlier_cuts)) {
      require(*step <= cut.at_most || !cut.stamps.contains(found.front().stamp), "lives",
              fmt::format("step {} was discarded, and is read", *step));
    }
    ++counts_["life_step_read"];
    return life_of(found.front().stamp);
  }

  Dice dice_;
  std::map<std::string_view, uint64_t>& counts_;
  const bool are_guests_;
  const bool goes_back_;
  const uint32_t processes_ = dice_.between(1, 3);
  const uint32_t parts_each_ = dice_.chance(0.2) ? 13 : dice_.between(1, 2);
  harness::History history_;
  Cluster cluster_;
  Injector faults_;
  uint32_t deaths_ = 0;
  bool is_over_ = false;
  int64_t last_put_ = 0;
  std::set<uint64_t> stamps_;
  std::vector<Cut> cuts_;
  std::set<uint32_t> started_;
  std::list<Life> lives_;
  std::map<uint64_t, std::pair<Life, std::vector<Rank>>> meetings_;  // By the life's ID.
  Program::CrewByEpoch crews_;
  std::list<Program> programs_;
};

}  // namespace

void try_model_lives(uint64_t seed, std::map<std::string_view, uint64_t>& counts) {
  for (const bool are_guests : {false, true}) {
    ModelLives(seed, counts, are_guests, /*goes_back=*/false).run();
  }
  ModelLives(seed, counts, /*are_guests=*/seed % 2 == 0, /*goes_back=*/true).run();
}

}  // namespace holdfast::sim
