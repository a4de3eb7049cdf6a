#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <deque>
#include <random>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>

#include "tests/models/member_set.h"

// Searches the states of a small model of a protocol for one that breaks a promise.
namespace holdfast::core::models {

struct Step {
  const char* name = "";
  Set members = 0;
};

template <class World>
class Model {
 public:
  using Reach = absl::FunctionRef<void(Step, const World&)>;

  virtual ~Model() = default;
  [[nodiscard]] virtual World start() const = 0;
  // Calls `reach` with each state that one step leads to.
  virtual void expand(const World& world, Reach reach) const = 0;
  // The promise that the state breaks, or null.
  [[nodiscard]] virtual const char* fault_of(const World& world) const = 0;
};

struct Finding {
  size_t states = 0;
  std::string counterexample;  // Empty if there is none.
};

// The ways to search.
struct EveryState {};
struct RandomRuns {
  int count = 0;
};
struct Story {  // Only the states that the steps of a counterexample lead to.
  std::string_view steps;
};
using Method = std::variant<EveryState, RandomRuns, Story>;

inline std::string text_of(Step step) {
  std::string text = step.name;
  for_each_member(step.members, [&](int member) { text += fmt::format(" {}", member); });
  return text + "; ";
}

template <class World>
size_t fingerprint_of(const World& world) {
  static_assert(std::has_unique_object_representations_v<World>);
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(&world), sizeof world});
}

// Visits every state, nearest first, so a counterexample is a shortest one. It remembers states by
// 64 bits: among ten million, two collide with a chance of 1 in 370,000.
template <class World>
Finding visit_all(const Model<World>& model) {
  struct Arrival {
    size_t from = 0;
    Step step;
  };
  std::deque<World> open{model.start()};
  std::deque<Arrival> arrivals(1);
  absl::flat_hash_set<size_t> seen{fingerprint_of(open.front())};
  for (size_t at = 0; !open.empty(); ++at, open.pop_front()) {
    if (const char* fault = model.fault_of(open.front())) {
      std::string story = fault;
      for (size_t index = at; index > 0; index = arrivals[index].from) {
        story.insert(0, text_of(arrivals[index].step));
      }
      return {arrivals.size(), story};
    }
    model.expand(open.front(), [&](Step step, const World& next) {
      if (!seen.insert(fingerprint_of(next)).second) return;
      open.push_back(next);
      arrivals.push_back({at, step});
    });
  }
  return {arrivals.size(), ""};
}

// Takes random runs, for models with too many states. It draws a kind of step first, so that kinds
// with many variants do not crowd out the others.
template <class World>
Finding wander(const Model<World>& model, int runs) {
  constexpr int kStepsInARun = 60;
  std::mt19937_64 random(1);
  Finding finding;
  for (int run = 0; run < runs; ++run) {
    World world = model.start();
    std::string story;
    for (int taken = 0; taken < kStepsInARun; ++taken, ++finding.states) {
      const size_t salt = random();
      const size_t before = fingerprint_of(world);
      std::pair<size_t, size_t> best_draw{};
      Step chosen;
      World after = world;
      model.expand(world, [&](Step step, const World& next) {
        const std::pair draw{(std::hash<std::string_view>()(step.name) ^ salt) * (salt | 1),
                             random()};
        if (draw <= best_draw || fingerprint_of(next) == before) return;
        std::tie(best_draw, chosen, after) = std::tie(draw, step, next);
      });
      if (fingerprint_of(after) == before) break;
      world = after;
      story += text_of(chosen);
      if (const char* fault = model.fault_of(world)) return {finding.states, story + fault};
    }
  }
  return finding;
}

// A step's text may fit several steps, and each of those is followed.
template <class World>
void retell(const Model<World>& model, const World& world, std::string_view steps,
            Finding& finding) {
  ++finding.states;
  if (const char* fault = model.fault_of(world)) finding.counterexample = fault;
  model.expand(world, [&](Step step, const World& next) {
    const std::string text = text_of(step);
    if (steps.starts_with(text)) retell(model, next, steps.substr(text.size()), finding);
  });
}

template <class World>
Finding search(const Model<World>& model, Method method) {
  if (const auto* runs = std::get_if<RandomRuns>(&method)) return wander(model, runs->count);
  if (std::holds_alternative<EveryState>(method)) return visit_all(model);
  Finding finding;
  retell(model, model.start(), std::get<Story>(method).steps, finding);
  return finding;
}

}  // namespace holdfast::core::models
