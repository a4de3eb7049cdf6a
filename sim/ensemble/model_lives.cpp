#include "sim/ensemble/model_lives.h"

#include <fmt/format.h>

#include <list>
#include <set>

#include "recipes/checkpoints.h"
#include "sim/ensemble/program_checks.h"
#include "sim/faults/injector.h"

namespace holdfast::sim {
namespace {

// A model that starts again and again under faults: as guests that number their lives, or as all
// ranks, which meet in resume_all.
class ModelLives {
 public:
  ModelLives(uint64_t seed, std::map<std::string_view, uint64_t>& counts, bool are_guests)
      : dice_(~seed),
        counts_(counts),
        are_guests_(are_guests),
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
  };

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
      const ModelLife joined =
          surely([&] { return saved->resume(static_cast<int64_t>(life.number)); });
      ++counts_["life_named"];
      save_steps(self, *saved, life, joined, number);
    } catch (const CallFailed& failed) {
      if (failed.outcome.status != Status::kConflict) throw;
      require(&life != &lives_.back(), "lives", "the newest is refused");
      ++counts_["life_refused"];
    }
  }

  // Only rank 0 is told of a new start. The others follow once their life has ended.
  void work_as_rank(Program& self) {
    const auto saved = open(self);
    const Rank rank = self.process().rank();
    while (!is_over_) {
      Life* asked = &lives_.back();
      try {
        const ModelLife joined = surely([&] { return saved->resume_all(kNever).value(); });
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

  void save_steps(Program& self, Checkpoints& saved, Life& life, const ModelLife& joined,
                  size_t place) const {
    const int64_t base = joined.base.number;
    require(std::exchange(life.base, base).value_or(base) == base, "lives",
            "one is given two steps");
    const uint64_t stamp = life.number + (joined.id << 32);
    for (int64_t step = base + 1; step <= base + kStepsOfALife; ++step) {
      self.sleep(std::chrono::ceil<Duration>(self.dice().magnitude(1ms, 500ms)));
      for (size_t part = place; part < parts(); part += life.processes) {
        surely([&] {
          saved.put(step, static_cast<int64_t>(part), {"u8", false, {1}},
                    reinterpret_cast<const char*>(&stamp));
        });
      }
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
    ++counts_["life_step_read"];
    return found.front().stamp % (uint64_t{1} << 32);
  }

  Dice dice_;
  std::map<std::string_view, uint64_t>& counts_;
  const bool are_guests_;
  const uint32_t processes_ = dice_.between(1, 3);
  const uint32_t parts_each_ = dice_.chance(0.2) ? 13 : dice_.between(1, 2);
  harness::History history_;
  Cluster cluster_;
  Injector faults_;
  uint32_t deaths_ = 0;
  bool is_over_ = false;
  std::set<uint32_t> started_;
  std::list<Life> lives_;
  std::map<uint64_t, std::pair<Life, std::vector<Rank>>> meetings_;  // By the life's ID.
  Program::CrewByEpoch crews_;
  std::list<Program> programs_;
};

}  // namespace

void try_model_lives(uint64_t seed, std::map<std::string_view, uint64_t>& counts) {
  for (const bool are_guests : {false, true}) ModelLives(seed, counts, are_guests).run();
}

}  // namespace holdfast::sim
