// Plays the calls of several lives of a small model in every order, on the real recipe. A process
// that is killed or paused is one whose next call comes late or never, so every order covers those.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "tests/recipes/model_process.h"

namespace holdfast::core {
namespace {

// What a process reads of the step that it has looked at.
enum class Reads : uint8_t { kOwnParts, kNothing, kHalo, kAll };

struct Cast {
  // For each life, who writes each part. A process that is in two lives survives the restart.
  std::vector<std::vector<uint32_t>> lives;
  int steps = 1;  // That each life puts.
  int polls = 0;  // Of one more process, through a new handle each time.
  bool are_ranks = false;
  bool has_start = true;    // Whether the first life begins with a whole step of its own.
  bool reopens = false;     // Whether a survivor resumes through a new handle.
  bool names_lives = true;  // Otherwise a model of one part starts with `latest`.
  bool has_barrier = true;
  bool are_killed = false;   // Else a process that is replaced may go on.
  bool turns_order = false;  // Every other life puts its parts in reverse.
  Reads reads = Reads::kOwnParts;
  std::optional<Reads> writers_poll;  // After each step.
  bool poller_keeps_handle = false;
  bool has_standbys = false;  // The processes of later lives poll before the first begins.
};

class Play {
 public:
  explicit Play(const Cast& cast)
      : cast_(cast),
        parts_(cast.lives[0].size()),
        reader_(job_, parts_, {}, 0),
        poller_(job_, parts_),
        polls_left_(cast.polls) {
    for (const auto& writers : cast.lives) add_life(writers);
    for (uint32_t actor = 0; cast.has_standbys && actor < actors_.size(); ++actor) {
      if (std::ranges::count(cast.lives[0], actor) > 0) continue;
      for (int poll = 0; poll < 3; ++poll) actors_[actor].latest();
    }
    if (!cast.has_start) return;
    for (Role& role : roles_) {
      if (role.life == 1) look(role);
    }
    for (Role& role : roles_) {
      for (size_t part = 0; role.life == 1 && part < role.parts.size(); ++part) put(role);
      role.limit += role.life == 1 ? 1 : 0;
    }
  }

  // The roles that may make a call now. One more stands for the poller.
  [[nodiscard]] std::vector<size_t> choices() const {
    std::vector<size_t> able;
    for (size_t index = 0; index < roles_.size(); ++index) {
      if (can_act(roles_[index])) able.push_back(index);
    }
    if (polls_left_ > 0) able.push_back(roles_.size());
    return able;
  }

  void act(size_t choice) {
    if (choice == roles_.size()) {
      --polls_left_;
      story += " poll";
      poller_.latest();
      if (!cast_.poller_keeps_handle) poller_.free_handle();
    } else if (Role& role = roles_[choice]; role.has_looked) {
      put(role);
    } else {
      look(role);
    }
    check();
  }

  // Lets the next call of a role be interrupted by `meanwhile`, or fail.
  FakeProcess& process_of(size_t choice) {
    return choice == roles_.size() ? poller_.process : actors_[roles_[choice].actor].process;
  }
  [[nodiscard]] bool is_dead(size_t choice) const { return dead_.contains(roles_[choice].actor); }
  [[nodiscard]] bool is_put(size_t choice) const {
    return choice < roles_.size() && roles_[choice].has_looked;
  }

  // New processes that follow the manual get on, whatever has happened.
  void check_progress() {
    std::deque<ModelProcess> fresh;
    int64_t base = 0;
    for (uint32_t part = 0; part < parts_; ++part) {
      ModelProcess& process = fresh.emplace_back(job_, parts_);
      base = cast_.names_lives ? process.resume(99) : process.latest();
    }
    for (int64_t step = base + 1; step <= base + 2; ++step) {
      for (uint32_t part = parts_; part-- > 0;) {
        require(fresh[part].put(step, part, {99, base}) == Status::kOk, "a new life is refused");
      }
      require(reader_.lives_in(step) == std::vector<int64_t>(parts_, 99),
              "a new life saves nothing");
    }
    // A put that is killed may just have stored a part for a save that had been erased.
    const size_t stored = job_.keys_with("part/").size();
    require(stored - size_t{2} * parts_ <= killed_puts_, "parts are left over");
  }

  std::string story;
  std::string fault;
  int whole_steps = 0;

 private:
  struct Role {
    uint32_t life = 0;
    uint32_t actor = 0;
    std::vector<uint32_t> parts;
    bool has_looked = false;
    bool is_refused = false;
    int64_t base = 0;
    int64_t polled = 0;  // The latest step, when it last asked after a put.
    size_t puts = 0;
    int limit = 0;  // Steps beyond the cast's.
  };

  void add_life(const std::vector<uint32_t>& writers) {
    const uint32_t life = roles_.empty() ? 1 : roles_.back().life + 1;
    for (const uint32_t actor : std::set(writers.begin(), writers.end())) {
      while (actors_.size() <= actor) add_actor();
      Role& role = roles_.emplace_back(Role{life, actor});
      for (uint32_t part = 0; part < parts_; ++part) {
        if (writers[part] == actor) role.parts.push_back(part);
      }
      if (cast_.turns_order && life % 2 == 0) std::ranges::reverse(role.parts);
    }
  }

  void add_actor() {
    const Rank rank{static_cast<uint32_t>(actors_.size())};
    actors_.emplace_back(job_, parts_,
                         cast_.are_ranks ? std::optional(Member{rank}) : std::nullopt);
  }

  [[nodiscard]] bool can_act(const Role& role) const {
    if (actors_busy_.contains(role.actor) || dead_.contains(role.actor)) return false;
    const auto is_next = [&](const Role& other) {
      return other.actor == role.actor && other.life > role.life && other.has_looked;
    };
    if (std::ranges::any_of(roles_, is_next)) return false;
    // A life that has yet to look when the next one does never gets past its barrier.
    if (!role.has_looked) return cast_.names_lives || role.life >= last_to_look_;
    const auto holds_up = [&](const Role& other) {
      return cast_.has_barrier && other.life == role.life && !other.has_looked;
    };
    return !role.is_refused && role.puts < (cast_.steps + role.limit) * role.parts.size() &&
           std::ranges::none_of(roles_, holds_up);
  }

  // The cause of a restart: a rank was silent for a while, or the replaced processes were killed.
  void begin_life(uint32_t life) {
    last_to_look_ = life;
    if (life > 1 && !cast_.are_killed) {
      job_.change_view({.silent = {Member{}}});
      job_.change_view({.resumed = {Member{}}});
    }
    for (const Role& role : roles_) {
      const bool goes_on = std::ranges::any_of(roles_, [&](const Role& other) {
        return other.actor == role.actor && other.life >= life;
      });
      if (!cast_.are_killed || goes_on) continue;
      if (!dead_.insert(role.actor).second) continue;
      actors_[role.actor].process.die();
      killed_puts_ += actors_busy_.count(role.actor);
    }
  }

  void read(const Role& role, int64_t step, Reads reads) {
    std::set<uint32_t> parts;
    if (reads != Reads::kNothing) parts.insert(role.parts.begin(), role.parts.end());
    if (reads == Reads::kHalo) parts.insert((*parts.rbegin() + 1) % parts_);
    for (uint32_t part = 0; reads == Reads::kAll && part < parts_; ++part) parts.insert(part);
    for (const uint32_t part : parts) actors_[role.actor].get(step, part);
  }

  void look(Role& role) {
    if (role.life > last_to_look_) begin_life(role.life);
    ModelProcess& actor = actors_[role.actor];
    if (cast_.reopens) actor.free_handle();
    role.is_refused = status_of([&] {
                        role.base = cast_.names_lives ? actor.resume(role.life) : actor.latest();
                      }) != Status::kOk;
    role.has_looked = true;
    story += fmt::format(" {}.{}:look={}", role.life, role.actor, role.base);
    require(role.is_refused == (role.life < last_to_look_), "the wrong life may resume");
    if (role.is_refused) return;
    read(role, role.base, cast_.reads);
    const bool agrees = bases_.try_emplace(role.life, role.base).first->second == role.base;
    require(agrees || !cast_.names_lives, "one life is given two steps");
  }

  // A writer that has read its parts of the latest step back has done all that a survivor does.
  [[nodiscard]] bool may_resume() const {
    return !cast_.names_lives && cast_.writers_poll.value_or(Reads::kNothing) != Reads::kNothing;
  }

  void put(Role& role) {
    const auto step = role.base + 1 + static_cast<int64_t>(role.puts / role.parts.size());
    const uint32_t part = role.parts[role.puts % role.parts.size()];
    const bool is_replaced = role.life < (cast_.names_lives ? last_to_look_ : newest_saver_);
    story += fmt::format(" {}.{}:put({},{})", role.life, role.actor, step, part);
    actors_busy_.insert(role.actor);
    Status status = Status::kUnknown;
    while (status == Status::kUnknown || status == Status::kUnavailable) {
      if (dead_.contains(role.actor)) return;
      try {
        status = actors_[role.actor].put(step, part, {role.life, role.base});
      } catch (const std::invalid_argument&) {
        require(may_resume() && step < role.polled, "a step is refused that does not go back");
        status = Status::kConflict;
      }
    }
    actors_[role.actor].process.before_call = nullptr;
    if (++role.puts % role.parts.size() == 0 && cast_.writers_poll && status == Status::kOk) {
      role.polled = actors_[role.actor].latest();
      read(role, role.polled, *cast_.writers_poll);
    }
    actors_busy_.erase(role.actor);
    role.is_refused = status == Status::kConflict;
    story += role.is_refused ? "=refused;" : ";";
    require(role.is_refused || (status == Status::kOk && (!is_replaced || may_resume())),
            "a replaced writer goes on");
    require(!role.is_refused || !cast_.names_lives || role.life < last_to_look_,
            "the newest life is refused");
    require(!role.is_refused || cast_.lives.size() > 1, "a model with one life is refused");
  }

  // No writer need put again, so one of a step's own puts must say if it is not saved.
  void check_saved(int64_t latest) {
    if (!cast_.names_lives && (!cast_.has_barrier || may_resume())) return;
    size_t steps = SIZE_MAX;
    int64_t base = 0;
    for (const Role& role : roles_) {
      if (role.life != last_to_look_) continue;
      if (!role.has_looked || role.is_refused || actors_busy_.contains(role.actor)) return;
      steps = std::min(steps, role.puts / role.parts.size());
      base = std::max(base, role.base);
    }
    if (steps == 0 || steps == SIZE_MAX) return;
    require(latest >= base + static_cast<int64_t>(steps),
            "all puts succeed, and the step is not saved");
  }

  void check() {
    const int64_t latest = reader_.latest();
    require(latest >= latest_, "the latest step went back");
    latest_ = latest;
    check_saved(latest);
    for (int64_t step = 1; step <= latest; ++step) {
      const std::optional<Provenance> first = reader_.get(step, 0);
      require(first || step != latest, "the latest step cannot be read");
      for (uint32_t part = 1; part < parts_; ++part) {
        require(reader_.get(step, part) == first, "a step is mixed");
      }
      if (!first) continue;
      whole_steps += first->life > newest_saver_ ? 1 : 0;
      newest_saver_ = std::max(newest_saver_, first->life);
    }
  }

  void require(bool holds, std::string_view otherwise) {
    if (!holds && fault.empty()) fault = fmt::format("{}:{}", otherwise, story);
  }

  const Cast& cast_;
  uint32_t parts_;
  FakeJob job_;
  std::deque<ModelProcess> actors_;
  std::set<uint32_t> actors_busy_;
  std::set<uint32_t> dead_;
  size_t killed_puts_ = 0;
  std::map<uint32_t, int64_t> bases_;  // By life.
  std::vector<Role> roles_;
  ModelProcess reader_;
  ModelProcess poller_;
  int polls_left_;
  uint32_t last_to_look_ = 0;
  int64_t newest_saver_ = 0;
  int64_t latest_ = 0;
};

// Returns how many orders there are.
size_t play_every_order(const Cast& cast) {
  std::vector<size_t> path;  // Which of the choices is taken, at each point.
  for (size_t orders = 1;; ++orders) {
    Play play(cast);
    std::vector<size_t> widths;
    for (std::vector<size_t> able; !(able = play.choices()).empty();) {
      if (path.size() == widths.size()) path.push_back(0);
      play.act(able[path[widths.size()]]);
      widths.push_back(able.size());
    }
    play.check_progress();
    EXPECT_EQ(play.fault, "");
    while (!path.empty() && path.back() + 1 == widths[path.size() - 1]) path.pop_back();
    if (path.empty() || !play.fault.empty()) return orders;
    ++path.back();
  }
}

TEST(CheckpointLives, OneLifeIsNeverDisturbedByAPoller) {
  for (const bool has_start : {false, true}) {
    EXPECT_GT(play_every_order({.lives = {{0, 1}}, .steps = 2, .polls = 4, .has_start = has_start}),
              400);
  }
}

TEST(CheckpointLives, TwoLivesNeverMix) {
  for (const bool are_ranks : {false, true}) {
    for (const bool has_start : {false, true}) {
      for (const Cast& shape : {Cast{{{0}, {1}}, 2, 2}, Cast{{{0, 1}, {2, 3}}, 1, 1},
                                Cast{{{0, 0, 1}, {2, 2, 3}}, 1, 0}}) {
        Cast cast{shape.lives, shape.steps, shape.polls, are_ranks, has_start};
        EXPECT_GT(play_every_order(cast), 50);
        if (shape.lives[0].size() > 1) continue;
        cast.names_lives = false;
        EXPECT_GT(play_every_order(cast), 50);
      }
    }
  }
}

TEST(CheckpointLives, SurvivorsResumeWithTheirHandlesOrWithNewOnes) {
  for (const bool are_ranks : {false, true}) {
    for (const bool has_start : {false, true}) {
      for (const bool reopens : {false, true}) {
        EXPECT_GT(play_every_order({{{0, 1}, {0, 2}}, 1, 1, are_ranks, has_start, reopens}), 50);
      }
    }
  }
}

TEST(CheckpointLives, StandbysThatHavePolledMayBeSuccessors) {
  for (const bool reopens : {false, true}) {
    for (Cast cast :
         {Cast{{{0, 1}, {0, 2}}, 2}, Cast{{{0, 1}, {2, 3}}, 2}, Cast{{{0, 1, 2}, {0, 1, 3}}, 1}}) {
      cast.has_standbys = true;
      cast.reopens = reopens;
      EXPECT_GT(play_every_order(cast), 50);
    }
  }
}

TEST(CheckpointLives, NamedLivesNeedNoBarrierAndNoOrder) {
  for (const Cast& shape : {Cast{{{0, 1}, {2, 3}}, 1, 1}, Cast{{{0, 1}, {0, 2}}, 1, 1},
                            Cast{{{0, 0}, {1, 1}, {2, 2}}, 1, 0}}) {
    for (const bool has_start : {false, true}) {
      Cast cast = shape;
      cast.has_start = has_start;
      cast.turns_order = true;
      cast.has_barrier = false;
      cast.reads = Reads::kNothing;
      EXPECT_GT(play_every_order(cast), 50);
    }
  }
}

void act_at_random(Play& play, std::mt19937& dice, int depth) {
  const std::vector<size_t> able = play.choices();
  if (able.empty()) return;
  // Earlier lives go first more often, or few would get past their barriers.
  const size_t choice = able[std::min(dice() % able.size(), dice() % able.size())];
  FakeProcess& process = play.process_of(choice);
  if (play.is_put(choice)) {
    process.before_call = [&, depth, choice](const Call&) {
      while (depth < 2 && dice() % 12 == 0) act_at_random(play, dice, depth + 1);
      if (play.is_dead(choice)) return FakeProcess::Fault::kUnavailable;
      return dice() % 16 == 0 ? static_cast<FakeProcess::Fault>(dice() % 4)
                              : FakeProcess::Fault::kNone;
    };
  }
  play.act(choice);
}

// Larger models, whose puts are also interrupted between their plain calls, and fail there.
// `depart` changes a cast that follows the recipe.
void play_random_orders(const std::function<void(Cast&, std::mt19937&)>& depart,
                        size_t first_shapes = 9) {
  const std::vector<std::vector<std::vector<uint32_t>>> shapes{{{0}, {1}, {2}},
                                                               {{0, 1}, {2, 3}, {4, 5}},
                                                               {{0, 1, 2}, {3, 4, 5}},
                                                               {{0, 1, 2}, {0, 1, 3}, {0, 4, 3}},
                                                               {{0, 1, 2}, {3, 1, 4}, {5, 1, 4}},
                                                               {{0, 0, 1, 1}, {2, 2, 3, 3}},
                                                               {{0, 0, 1, 1}, {0, 0, 2, 2}},
                                                               {{0, 1}, {2, 1}, {2, 3}},
                                                               {{0, 0}, {1, 1}, {2, 2}}};
  // For a longer search, run with --gtest_repeat and --gtest_shuffle.
  const uint32_t first =
      testing::GTEST_FLAG(shuffle) ? 4000 * testing::UnitTest::GetInstance()->random_seed() : 0;
  int whole_steps = 0;
  for (uint32_t seed = first; seed < first + 4000; ++seed) {
    std::mt19937 dice(seed);
    const auto coin = [&] { return dice() % 2 == 0; };
    Cast cast{shapes[seed % first_shapes], 2, static_cast<int>(dice() % 4), coin(), coin(), coin()};
    depart(cast, dice);
    Play play(cast);
    while (!play.choices().empty()) act_at_random(play, dice, 0);
    play.check_progress();
    ASSERT_EQ(play.fault, "") << "seed " << seed;
    whole_steps += play.whole_steps;
  }
  EXPECT_GT(whole_steps, 2000);
}

void vary_reads(Cast& cast, std::mt19937& dice) {
  cast.reads = static_cast<Reads>(dice() % 4);
  cast.poller_keeps_handle = dice() % 2 == 0;
}

void vary_polls(Cast& cast, std::mt19937& dice) {
  if (dice() % 2 == 0) cast.writers_poll = static_cast<Reads>(dice() % 4);
}

TEST(CheckpointLives, RandomOrdersOfThreeLivesNeverMix) {
  play_random_orders([](Cast& /*cast*/, std::mt19937& /*dice*/) {}, 7);
  play_random_orders([](Cast& cast, std::mt19937& dice) { cast.are_killed = dice() % 2 == 0; });
}

TEST(CheckpointLives, NamedLivesKeepEveryPromiseWhateverTheProgramDoes) {
  play_random_orders([](Cast& cast, std::mt19937& dice) {
    cast.has_barrier = dice() % 2 == 0;
    cast.are_killed = dice() % 2 == 0;
    cast.turns_order = dice() % 2 == 0;
    vary_reads(cast, dice);
    vary_polls(cast, dice);
  });
}

TEST(CheckpointLives, AModelOfOnePartNeedNotResume) {
  play_random_orders(
      [](Cast& cast, std::mt19937& dice) {
        cast.names_lives = false;
        cast.are_killed = dice() % 2 == 0;
        vary_reads(cast, dice);
        vary_polls(cast, dice);
      },
      1);
}

}  // namespace
}  // namespace holdfast::core
