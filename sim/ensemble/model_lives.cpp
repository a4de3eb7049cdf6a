#include "sim/ensemble/model_lives.h"

#include <fmt/format.h>

#include <list>

#include "recipes/checkpoints.h"
#include "sim/ensemble/program_checks.h"
#include "sim/faults/injector.h"

namespace holdfast::sim {
namespace {

class ModelLives {
 public:
  ModelLives(uint64_t seed, std::map<std::string_view, uint64_t>& counts, bool names_lives)
      : dice_(~seed),
        counts_(counts),
        names_lives_(names_lives),
        cluster_({.sites = uniform_sites(kNodes, 1, 1),
                  .copies = 4,
                  .model = {.latency = dice_.magnitude(20us, 2ms)}},
                 seed),
        faults_(cluster_, history_, seed) {}

  void run() {
    start(0, [this](Program& self) { poll(self); });
    for (int life = 0; life < kLivesUnderFaults; ++life) {
      start_life();
      cluster_.agenda().run_for(dice_.magnitude(1ms, 1s));
      if (dice_.chance(0.6)) strike();
    }
    cluster_.agenda().run_for(10s);
    const Life& last = start_life();
    const auto has_saved = [&] { return last.finished == processes_; };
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
    uint32_t resumed = 0;  // Of its processes.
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
                                  [body](Program& self) {
                                    self.acts_as_guest = true;
                                    body(self);
                                  });
  }

  const Life& start_life() {
    Life& life = lives_.emplace_back(Life{lives_.size() + 1});
    for (uint32_t number = 0; number < processes_; ++number) {
      auto rank = static_cast<uint32_t>(dice_.below(kNodes));
      if (!cluster_.process({rank}).live()) rank = 0;
      start(rank, [this, &life, number](Program& self) { work(self, life, number); });
    }
    return life;
  }

  // The manual's two recipes. A life that is replaced before its barrier opens never gets past it.
  void work(Program& self, Life& life, uint32_t number) {
    const auto saved =
        surely([&] { return std::make_unique<Checkpoints>(self, "model", parts(), 2); });
    try {
      const int64_t base = surely([&] {
                             return names_lives_ ? saved->resume(static_cast<int64_t>(life.number))
                                                 : saved->latest();
                           }).value_or(0);
      if (names_lives_) {
        require(std::exchange(life.base, base).value_or(base) == base, "lives",
                "one is given two steps");
        ++counts_["life_named"];
      } else if (!passes_barrier(self, life)) {
        return;
      }
      // Processes that resumed from different steps write different bits too.
      const uint64_t stamp = life.number + (static_cast<uint64_t>(base) << 32);
      for (int64_t step = base + 1; step <= base + kStepsOfALife; ++step) {
        self.sleep(std::chrono::ceil<Duration>(self.dice().magnitude(1ms, 500ms)));
        for (uint32_t own = 0; own < parts_each_; ++own) {
          surely([&] {
            saved->put(step, number * parts_each_ + own, {"u8", false, {1}},
                       reinterpret_cast<const char*>(&stamp));
          });
        }
      }
      ++life.finished;
    } catch (const CallFailed& failed) {
      if (failed.outcome.status != Status::kConflict) throw;
      require(!names_lives_ || &life != &lives_.back(), "lives", "the newest is refused");
      ++counts_["life_refused"];
    }
  }

  bool passes_barrier(Program& self, Life& life) {
    if (&life != &lives_.back()) return false;
    for (++life.resumed; life.resumed < processes_; self.sleep(5ms)) {
      if (&life != &lives_.back()) return false;
    }
    return true;
  }

  // It opens as a writer would, and so is not known to be a reader.
  void poll(Program& self) {
    const auto saved =
        surely([&] { return std::make_unique<Checkpoints>(self, "model", parts(), 2); });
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
  const bool names_lives_;
  const uint32_t processes_ = dice_.between(1, 3);
  const uint32_t parts_each_ = dice_.between(1, 2);
  harness::History history_;
  Cluster cluster_;
  Injector faults_;
  uint32_t deaths_ = 0;
  bool is_over_ = false;
  std::list<Life> lives_;
  Program::CrewByEpoch crews_;
  std::list<Program> programs_;
};

}  // namespace

void try_model_lives(uint64_t seed, std::map<std::string_view, uint64_t>& counts) {
  for (const bool names_lives : {false, true}) ModelLives(seed, counts, names_lives).run();
}

}  // namespace holdfast::sim
