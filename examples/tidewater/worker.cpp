#include "worker.h"

#include <chrono>
#include <stdexcept>
#include <string>
#include <thread>

namespace tidewater {
namespace {

using namespace std::chrono_literals;

// During a step its tasks read one state of a member and write the next, so two are kept.
holdfast::Checkpoints states_of(holdfast::Store& store, int member, int keep = 2) {
  return store.checkpoints("member/" + std::to_string(member), 1, keep).value();
}

// False if the ensemble has moved on, as it does while a rank is paused.
bool advance(holdfast::Store& store, const Ensemble& ensemble, Task task) {
  std::optional<Flood> state = load_state(store, task.member, task.step);
  const std::optional<Flood> partner =
      load_state(store, ensemble.partner_of(task.member), task.step);
  if (!state || !partner) return false;
  Ensemble::advance(task.member, task.step, *state, *partner);
  // Every rank that computes this state gets the same bits, so a late put does no harm. It replaces
  // the rank that is saving the member just then, which saves it again.
  const holdfast::ArrayView block(state->block());
  while (true) {
    const holdfast::Result saved = states_of(store, task.member).put(task.step + 1, 0, block);
    if (saved.status() == holdfast::Status::kConflict) continue;
    // A step below the latest is refused.
    if (saved.status() == holdfast::Status::kInvalidArgument &&
        states_of(store, task.member, 0).latest().number() > task.step + 1) {
      return false;
    }
    saved.check();
    return true;
  }
}

}  // namespace

void work(holdfast::Store& store, const Settings& settings) {
  const int rank = store.rank();
  for (int step = 0; step < settings.ensemble.steps; ++step) {
    const auto began = std::chrono::steady_clock::now();
    for (holdfast::Claim& claim : ledger_of(store, settings, step)) {
      const Task task{step, static_cast<int>(claim.index())};
      settings.report({Event::Kind::kClaimed, task, rank});
      std::this_thread::sleep_until(began + settings.step_time);
      const bool is_saved = advance(store, settings.ensemble, task);
      if (!is_saved && claim.renew().value()) {
        throw std::runtime_error("a block that step " + std::to_string(step) + " needs is missing");
      }
      const bool has_won = is_saved && claim.finish(std::to_string(rank)).value();
      settings.report({has_won ? Event::Kind::kFinished : Event::Kind::kFenced, task, rank});
    }
  }
}

holdfast::Ledger ledger_of(holdfast::Store& store, const Settings& settings, int step) {
  const holdfast::Seconds lease = 10s + 2 * settings.step_time;
  return store.ledger("step/" + std::to_string(step), settings.ensemble.members, lease).value();
}

std::optional<Flood> load_state(holdfast::Store& store, int member, int step) {
  if (step == 0) return Ensemble::initial_state(member);
  auto block = states_of(store, member, 0).get<double>(step, 0);
  if (block.status() == holdfast::Status::kNotFound) return std::nullopt;
  return Flood(block.value().elements());
}

}  // namespace tidewater
