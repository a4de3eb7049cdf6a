#include "testing/sim/ensemble/ensemble_trial.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <cstring>
#include <list>

#include "client/recipes/barrier.h"
#include "client/recipes/checkpoints.h"
#include "client/recipes/hidden_keys.h"
#include "client/recipes/ledger.h"
#include "client/recipes/upload_sweep.h"
#include "testing/sim/ensemble/model_lives.h"
#include "testing/sim/ensemble/program_checks.h"
#include "testing/sim/faults/injector.h"

namespace holdfast::sim {
namespace {

constexpr int kKeptSteps = 2;
constexpr int kCycles = 4;
constexpr Span kFaultsEnd = 12s;

class Ensemble : Observer {
 public:
  Ensemble(uint64_t seed, std::map<std::string_view, uint64_t>& counts)
      : dice_(seed),
        counts_(counts),
        cluster_({.sites = uniform_sites(dice_.between(7, 12), dice_.between(1, 3), 1),
                  .copies = 4,
                  .model = {.latency = dice_.magnitude(20us, 2ms)}},
                 seed),
        faults_(cluster_, history_, seed) {
    cluster_.watch(*this);
  }

  void run() {
    for (Span at = dice_.magnitude(1ms, 1s); at < kFaultsEnd; at += dice_.magnitude(50ms, 3s)) {
      cluster_.agenda().after(at, [this] { strike(); });
    }
    const auto have_ended = [&] {
      launch_programs();
      return std::ranges::all_of(programs_, &Program::has_ended);
    };
    while (cluster_.now() < kFaultsEnd + 10s || !have_ended()) {
      require(cluster_.now() < 5min, "ensemble", "it never ends");
      launch_programs();
      cluster_.agenda().run_for(20ms);
    }
    // On the slowest links one program alone would take over a minute to read the results.
    std::vector<Program*> auditors{
        &start(cluster_.process({0}), [this](Program& self) { audit(self); })};
    for (int number = 0; number < kCycles; ++number) {
      auditors.push_back(&start(cluster_.process({0}),
                                [this, number](Program& self) { audit_ledger(self, number); }));
    }
    const auto is_done = [&] { return std::ranges::all_of(auditors, &Program::has_ended); };
    require(cluster_.agenda().run_until(is_done, 1min), "ensemble", "its audit never ends");
  }

 private:
  struct Cycle {
    std::map<int64_t, uint64_t> winners;  // By task, the claim that was told so.
    std::optional<std::vector<Rank>> arrived;
    std::set<Rank> entered;
    bool is_retiring = false;
    Instant retired = Instant::max();
  };
  struct Part {
    Instant opened;  // When its writer did.
    bool is_of_restart = false;
    Instant saved = Instant::max();
  };

  void on_view(const Process& process) override {
    for (const Rank rank : process.peer().view().suspended()) ever_down_.insert(rank);
  }

  // At most two nodes ever lose their memory, so no key is lost.
  void strike() {
    const NodeId node{static_cast<uint32_t>(dice_.below(cluster_.layout().node_count()))};
    const Ranks victims = faults_.ranks_of({&node, 1});
    const bool dies = deaths_ < 2 && dice_.chance(0.3);
    deaths_ += dies ? 1 : 0;
    const FaultKind kind = dice_.chance(0.5) ? (dies ? FaultKind::kKill : FaultKind::kPause)
                           : dies            ? FaultKind::kPowerLoss
                                             : FaultKind::kPartition;
    faults_.apply(kind, victims, dice_.magnitude(100ms, 5s));
  }

  Program& start(Process& process, std::function<void(Program&)> body) {
    return programs_.emplace_back(cluster_, process, crews_, dice_.chance(0.5) ? 0s : 60s,
                                  dice_.next(), std::move(body));
  }

  void launch_programs() {
    for (Process& process : cluster_.processes()) {
      if (process.live() && launched_.insert(process.index()).second) {
        start(process, [this](Program& self) { work(self); });
      }
    }
  }

  void work(Program& self) {
    const Instant opened = cluster_.now();
    const auto saved = surely([&] { return open_checkpoints(self); });
    if (self.process().member().incarnation.value > 0) ++life_;
    ModelLife joined = join_life(*saved);
    for (int cycle = 0; cycle < kCycles; ++cycle) {
      work_off_ledger(self, cycle);
      if (self.dice().chance(0.25)) use_array(self);
      save(self, *saved, joined, cycle, opened);
      pass_barrier(self, cycle);
      if (self.dice().chance(0.3)) check_checkpoint(*saved);
    }
  }

  [[nodiscard]] std::unique_ptr<Ledger> open_ledger(Program& self, int cycle) const {
    return surely(
        [&] { return std::make_unique<Ledger>(self, fmt::format("l{}", cycle), tasks_, lease_); });
  }

  // Only two crashes may fail a task.
  std::optional<TaskClaim> next_task(Ledger& ledger) {
    while (true) {
      try {
        return surely([&] { return ledger.claim(); });
      } catch (const TaskFailed&) {
        require(deaths_ == 2, "ledger", "an innocent task failed");
        counts_["task_put_back"] += surely([&] { return ledger.pages().retry_failed(); });
      }
    }
  }

  void work_off_ledger(Program& self, int number) {
    Cycle& cycle = cycles_[number];
    const std::unique_ptr<Ledger> ledger = open_ledger(self, number);
    for (Instant asked = cluster_.now(); const auto claim = next_task(*ledger);
         asked = cluster_.now()) {
      require(asked <= cycle.retired, "ledger", "a task was claimed after retiring");
      self.sleep(std::chrono::ceil<Duration>(self.dice().magnitude(100us, 6s / (tasks_ + 1))));
      if (self.dice().chance(0.1)) surely([&] { return ledger->renew(*claim); });
      if (self.dice().chance(0.02)) continue;  // It is left to its lease.
      const std::string result = result_of(claim->id);
      const Instant began = cluster_.now();
      if (!surely([&] { return ledger->finish(*claim, result); })) {
        ++counts_["finish_lost"];
        continue;
      }
      require(began <= cycle.retired, "ledger", "a task was finished after retiring");
      require(cycle.winners.emplace(claim->task, claim->id).second, "ledger",
              fmt::format("task {} was finished twice", claim->task));
      ++counts_["task_finished"];
    }
    const uint64_t finished = surely([&] { return ledger->pages().progress(); });
    require(std::cmp_equal(finished, tasks_), "ledger",
            fmt::format("it ended with {} of {} tasks finished", finished, tasks_));
    if (number % 2 == 0 || !self.dice().chance(0.3)) return;
    cycle.is_retiring = true;
    surely([&] { ledger->pages().retire(); });
    cycle.retired = std::min(cycle.retired, cluster_.now());
    ++counts_["ledger_retired"];
  }

  // Half of them are too long for a page.
  static std::string result_of(uint64_t claim) {
    return fmt::format("{:{}}", claim, claim % 4 == 1 ? 100 : 1);
  }

  void pass_barrier(Program& self, int number) {
    Cycle& cycle = cycles_[number];
    cycle.entered.insert(self.process().rank());
    const std::vector<Rank> arrived =
        surely([&] { return barrier(self, fmt::format("b{}", number), kNever); }).value();
    if (!cycle.arrived) cycle.arrived = arrived;
    require(arrived == cycle.arrived, "barrier", "two ranks got different lists");
    for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
      const bool is_listed = std::ranges::binary_search(arrived, rank);
      require((is_listed ? cycle.entered : ever_down_).contains(rank), "barrier",
              fmt::format("rank {} is wrongly {}", rank.value, is_listed ? "in" : "left out"));
      counts_["barrier_without_a_rank"] += is_listed ? 0 : 1;
    }
  }

  // With no patience it also closes the uploads of writers that are alive.
  static void sweep_uploads(Program& self, Duration patience) {
    std::vector<UploadKey> found;
    for (const char* prefix : {"a", "dying/"}) {
      for (std::string& key : surely([&] { return self.keys_with(prefix); })) {
        found.push_back({std::move(key)});
      }
    }
    surely([&] { UploadSweep(self, patience).run(found, *self.crew()); });
  }

  void use_array(Program& self) {
    if (self.dice().chance(0.2)) sweep_uploads(self, patience_);
    if (self.dice().chance(0.6)) {
      const bool is_large = self.dice().chance(0.6);
      const std::vector<uint64_t> elements(is_large ? ArrayHead::kMostInlineBytes / 8 + 1 : 10,
                                           self.random());
      array_stamps_.insert(elements[0]);
      if (is_large && self.dice().chance(0.1)) die_in_upload(self, elements);
      const Version version = surely([&] { return put(self, elements); });
      array_version_ = std::max(array_version_, version);
      ++counts_[is_large ? "array_in_chunks" : "array_in_one"];
    }
    const Version at_least = array_version_;
    const Stamped read =
        read_stamped([&](const ArrayRead& how) { return get_array(self, "a", how); });
    require(read.version >= at_least, "array", "an old one was read");
    require(read.version == 0 || array_stamps_.contains(read.stamp), "array", "nobody wrote it");
    array_version_ = std::max(array_version_, read.version);
  }

  // The node is killed when the program sends its last chunk, of a key that nobody else writes.
  void die_in_upload(Program& self, const std::vector<uint64_t>& elements) {
    const std::string key = fmt::format("dying/{}/", elements[0]);
    self.on_call = [this, key, rank = self.process().rank(), chunks = 0](const Call& call) mutable {
      if (call.op != Op::kPut || ++chunks != 3 || deaths_ == 2) return;
      ++deaths_;
      orphaned_.push_back(key);
      ++counts_["death_in_upload"];
      cluster_.agenda().after({}, [this, node = cluster_.layout().node_of(rank)] {
        faults_.apply(FaultKind::kKill, faults_.ranks_of({&node, 1}), 2s);
      });
    };
    surely([&] { return put(self, elements, key); });
    self.on_call = {};
  }

  static Version put(Program& self, const std::vector<uint64_t>& elements,
                     const std::string& key = "a") {
    return put_array(self, key, {"u8", false, {elements.size()}},
                     reinterpret_cast<const char*>(elements.data()));
  }

  [[nodiscard]] std::unique_ptr<Checkpoints> open_checkpoints(Program& self) const {
    return std::make_unique<Checkpoints>(self, "c", cluster_.layout().size(), kKeptSteps);
  }

  // Each restarted rank begins a life, which the others join once a put is refused.
  ModelLife join_life(Checkpoints& saved) const {
    const int64_t life = life_;
    try {
      return surely([&] { return saved.resume(life); });
    } catch (const CallFailed& failed) {
      if (failed.outcome.status != Status::kConflict) throw;
      require(life != life_, "checkpoint", "the newest life was refused");
      return join_life(saved);
    }
  }

  static int64_t count_whole_above(const Checkpoints& saved, int step) {
    const auto record = saved.series().read();
    return std::ranges::count_if(record->steps, [&](const SavedStep& each) {
      return each.is_whole && each.id.number > step;
    });
  }

  void save(Program& self, Checkpoints& saved, ModelLife& joined, int step, Instant opened) {
    const uint64_t stamp = self.random();
    Part& part = parts_[stamp] = {opened, self.process().member().incarnation.value > 0};
    try {
      surely([&] {
        saved.put(step, self.process().rank().value, {"u8", false, {1}},
                  reinterpret_cast<const char*>(&stamp));
      });
      part.saved = cluster_.now();
    } catch (const std::invalid_argument& refusal) {
      if (!absl::StrContains(refusal.what(), "at_most")) throw;
      require(joined.began_above(step) ||
                  surely([&] { return count_whole_above(saved, step); }) >= kKeptSteps,
              "checkpoint", "a step that would be kept was refused");
      ++counts_["checkpoint_too_old"];
    } catch (const CallFailed& failed) {
      if (failed.outcome.status != Status::kConflict) throw;
      require(life_ > 0, "checkpoint", "a healthy model was refused");
      ++counts_["checkpoint_refused"];
      joined = join_life(saved);
    }
  }

  void check_checkpoint(Checkpoints& saved) {
    const std::optional<int64_t> before = latest_step_;
    const std::optional<int64_t> step = surely([&] { return saved.latest(); });
    require(step >= before, "checkpoint", "the latest step went back");
    latest_step_ = std::max(latest_step_, step);
    if (!step) return;
    Instant first_saved = Instant::max();
    Instant last_restart{};
    for (uint32_t index = 0; index < cluster_.layout().size(); ++index) {
      const Stamped read =
          read_stamped([&](const ArrayRead& how) { return saved.get(*step, index, how); });
      if (read.version == 0) {
        require(surely([&] { return saved.latest(); }) > step, "checkpoint", "it lacks a part");
        return;
      }
      const Part& part = parts_.at(read.stamp);
      first_saved = std::min(first_saved, part.saved);
      if (part.is_of_restart) last_restart = std::max(last_restart, part.opened);
    }
    require(first_saved >= last_restart, "checkpoint", "it has parts from both sides of a restart");
    ++counts_["checkpoint_read"];
  }

  void audit_ledger(Program& self, int number) {
    if (cycles_[number].is_retiring) return;
    const std::unique_ptr<Ledger> ledger = open_ledger(self, number);
    const auto& winners = cycles_[number].winners;
    require(deaths_ > 0 || std::ssize(winners) == tasks_, "ledger", "a task has no winner");
    for (const auto& [task, claim] : winners) {
      const auto result = surely([&, task = task] { return ledger->pages().result(task); });
      require(result && result->bytes() == result_of(claim), "ledger", "a result is wrong");
    }
  }

  void audit(Program& self) {
    check_checkpoint(*open_checkpoints(self));
    sweep_uploads(self, 0s);
    const Stamped last =
        read_stamped([&](const ArrayRead& how) { return get_array(self, "a", how); });
    require(last.version >= array_version_, "array", "it was collected");
    const auto count_keys = [&](const std::string& prefix) {
      return surely([&] { return self.keys_with(prefix); }).size();
    };
    for (const std::string& key : orphaned_) {
      require(count_keys(key) == 0, "array", "a dead writer's chunks are left");
    }
    surely([&] { return put(self, {1}); });
    const size_t left = count_keys(hidden_key("a", ""));
    require(left == 0, "array", fmt::format("{} of its keys were not freed", left));
  }

  Dice dice_;
  std::map<std::string_view, uint64_t>& counts_;
  const int64_t tasks_ = dice_.between(0, dice_.chance(0.3) ? 1500 : 60);
  const Duration lease_ = std::chrono::ceil<Duration>(dice_.magnitude(5ms, 3s));
  const Duration patience_ = dice_.chance(0.3) ? 0s : 60s;
  harness::History history_;
  Cluster cluster_;
  Injector faults_;
  uint32_t deaths_ = 0;
  std::vector<std::string> orphaned_;  // The arrays whose writers were killed.
  std::set<Rank> ever_down_;
  std::array<Cycle, kCycles> cycles_;
  std::set<uint64_t> array_stamps_;
  Version array_version_ = 0;  // The highest that any call has returned.
  std::map<uint64_t, Part> parts_;
  std::optional<int64_t> latest_step_;
  int64_t life_ = 0;
  std::set<uint32_t> launched_;
  Program::CrewByEpoch crews_;
  std::list<Program> programs_;
};

}  // namespace

void try_ensemble(uint64_t seed, std::map<std::string_view, uint64_t>& counts) {
  Ensemble(seed, counts).run();
  try_model_lives(seed, counts);
}

}  // namespace holdfast::sim
