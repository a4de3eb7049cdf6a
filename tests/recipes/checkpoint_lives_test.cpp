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

struct Cast {
  // For each life, who writes each part. A process that is in two lives survives the restart.
  std::vector<std::vector<uint32_t>> lives;
  int steps = 1;  // That each life puts.
  int polls = 0;  // Of one more process, through a new handle each time.
  bool are_ranks = false;
  bool has_start = true;  // Whether the first life begins with a whole step of its own.
  bool reopens = false;   // Whether a survivor resumes through a new handle.
};

class Play {
 public:
  explicit Play(const Cast& cast)
      : cast_(cast),
        parts_(cast.lives[0].size()),
        reader_(job_, parts_, {}, 0),
        poller_(job_, parts_),
        polls_left_(cast.polls) {
    for (const auto& writers : cast.lives) {
      const uint32_t life = roles_.empty() ? 1 : roles_.back().life + 1;
      for (const uint32_t actor : std::set(writers.begin(), writers.end())) {
        while (actors_.size() <= actor) add_actor();
        Role& role = roles_.emplace_back(Role{life, actor});
        for (uint32_t part = 0; part < parts_; ++part) {
          if (writers[part] == actor) role.parts.push_back(part);
        }
      }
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
      poller_.free_handle();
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
  [[nodiscard]] bool is_put(size_t choice) const {
    return choice < roles_.size() && roles_[choice].has_looked;
  }

  // New processes that follow the manual get on, whatever has happened.
  void check_progress() {
    // A life whose processes resumed from an older step may cost the next one a refusal.
    if (std::ranges::any_of(roles_, [&](const Role& role) {
          return role.puts > 0 && role.base < latest_ && role.life > newest_saver_;
        })) {
      ModelProcess first(job_, parts_);
      const int64_t from = first.latest();
      for (uint32_t part = parts_; part-- > 0;) {
        const Status status = first.put(from + 1, part, {98, from});
        require(status == Status::kOk || status == Status::kConflict, "a new life fails");
      }
      const std::vector<int64_t> lives = reader_.lives_in(from + 1);
      require(std::ranges::count(lives, 98) % parts_ == 0, "a refused life is mixed in");
    }
    std::deque<ModelProcess> fresh;
    int64_t base = 0;
    for (uint32_t part = 0; part < parts_; ++part) base = fresh.emplace_back(job_, parts_).latest();
    for (int64_t step = base + 1; step <= base + 2; ++step) {
      for (uint32_t part = parts_; part-- > 0;) {
        require(fresh[part].put(step, part, {99, base}) == Status::kOk, "a new life is refused");
      }
      require(reader_.lives_in(step) == std::vector<int64_t>(parts_, 99),
              "a new life saves nothing");
    }
    require(job_.keys_with("part/").size() == size_t{2} * parts_, "parts are left over");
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
    size_t puts = 0;
    int limit = 0;  // Steps beyond the cast's.
  };

  void add_actor() {
    const Rank rank{static_cast<uint32_t>(actors_.size())};
    actors_.emplace_back(job_, parts_,
                         cast_.are_ranks ? std::optional(Member{rank}) : std::nullopt);
  }

  [[nodiscard]] bool can_act(const Role& role) const {
    if (actors_busy_.contains(role.actor)) return false;
    // A life that has yet to look when the next one does never gets past its barrier.
    if (!role.has_looked) return role.life >= last_to_look_;
    const auto holds_up = [&](const Role& other) {
      return (other.life == role.life && !other.has_looked) ||
             (other.actor == role.actor && other.life > role.life && other.has_looked);
    };
    return !role.is_refused && role.puts < (cast_.steps + role.limit) * role.parts.size() &&
           std::ranges::none_of(roles_, holds_up);
  }

  void look(Role& role) {
    // The restart's cause: a rank was silent for a while.
    if (std::exchange(last_to_look_, role.life) != role.life && role.life > 1) {
      job_.change_view({.silent = {Member{}}});
      job_.change_view({.resumed = {Member{}}});
    }
    ModelProcess& actor = actors_[role.actor];
    if (cast_.reopens) actor.free_handle();
    role.base = actor.latest();
    for (const uint32_t part : role.parts) actor.get(role.base, part);
    role.has_looked = true;
    story += fmt::format(" {}.{}:look={}", role.life, role.actor, role.base);
  }

  void put(Role& role) {
    const auto step = role.base + 1 + static_cast<int64_t>(role.puts / role.parts.size());
    const uint32_t part = role.parts[role.puts % role.parts.size()];
    const bool is_replaced = role.life < newest_saver_;
    story += fmt::format(" {}.{}:put({},{})", role.life, role.actor, step, part);
    actors_busy_.insert(role.actor);
    Status status = Status::kUnknown;
    while (status == Status::kUnknown || status == Status::kUnavailable) {
      status = actors_[role.actor].put(step, part, {role.life, role.base});
    }
    actors_busy_.erase(role.actor);
    ++role.puts;
    role.is_refused = status == Status::kConflict;
    story += role.is_refused ? "=refused;" : ";";
    require(role.is_refused || (status == Status::kOk && !is_replaced),
            "a replaced writer goes on");
    require(!role.is_refused || cast_.lives.size() > 1, "a model with one life is refused");
  }

  void check() {
    const int64_t latest = reader_.latest();
    require(latest >= latest_, "the latest step went back");
    latest_ = latest;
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
        EXPECT_GT(play_every_order({shape.lives, shape.steps, shape.polls, are_ranks, has_start}),
                  50);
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

// Larger models, whose puts are also interrupted between their plain calls, and fail there.
TEST(CheckpointLives, RandomOrdersOfThreeLivesNeverMix) {
  const std::vector<std::vector<std::vector<uint32_t>>> shapes{{{0}, {1}, {2}},
                                                               {{0, 1}, {2, 3}, {4, 5}},
                                                               {{0, 1, 2}, {3, 4, 5}},
                                                               {{0, 1, 2}, {0, 1, 3}, {0, 4, 3}},
                                                               {{0, 1, 2}, {3, 1, 4}, {5, 1, 4}},
                                                               {{0, 0, 1, 1}, {2, 2, 3, 3}},
                                                               {{0, 0, 1, 1}, {0, 0, 2, 2}}};
  // For a longer search, run with --gtest_repeat and --gtest_shuffle.
  const uint32_t first =
      testing::GTEST_FLAG(shuffle) ? 4000 * testing::UnitTest::GetInstance()->random_seed() : 0;
  int whole_steps = 0;
  for (uint32_t seed = first; seed < first + 4000; ++seed) {
    std::mt19937 dice(seed);
    const auto coin = [&] { return dice() % 2 == 0; };
    const Cast cast{
        shapes[seed % shapes.size()], 2, static_cast<int>(dice() % 4), coin(), coin(), coin()};
    Play play(cast);
    std::function<void(int)> act_once = [&](int depth) {
      const std::vector<size_t> able = play.choices();
      if (able.empty()) return;
      // Earlier lives go first more often, or few would get past their barriers.
      const size_t choice = able[std::min(dice() % able.size(), dice() % able.size())];
      FakeProcess& process = play.process_of(choice);
      if (play.is_put(choice)) {
        process.before_call = [&, depth](const Call&) {
          while (depth < 2 && dice() % 12 == 0) act_once(depth + 1);
          return dice() % 16 == 0 ? static_cast<FakeProcess::Fault>(dice() % 4)
                                  : FakeProcess::Fault::kNone;
        };
      }
      play.act(choice);
      process.before_call = nullptr;
    };
    while (!play.choices().empty()) act_once(0);
    play.check_progress();
    ASSERT_EQ(play.fault, "") << "seed " << seed;
    whole_steps += play.whole_steps;
  }
  EXPECT_GT(whole_steps, 2000);
}

}  // namespace
}  // namespace holdfast::core
