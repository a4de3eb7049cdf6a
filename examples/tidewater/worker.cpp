#include "worker.h"

#include <algorithm>
#include <cmath>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>

namespace tidewater {

using holdfast::Call;
using namespace std::chrono_literals;

Worker::Worker(holdfast::Store& store, const PatientStore& calls, Settings settings)
    : store_(store), calls_(calls), ledger_(calls), settings_(std::move(settings)) {}

void Worker::run() {
  const int members = settings_.ensemble.members;
  for (;; std::this_thread::sleep_for(20ms)) {
    const Step before = std::exchange(step_, current_step(calls_));
    const int step = step_.number;
    if (step >= settings_.ensemble.steps) return;
    if (before.number != step) {
      done_.assign(members, false);
      step_began_ = std::chrono::steady_clock::now();
    }
    const std::vector<int> down = store_.down_ranks().value();
    for (int member = 0; member < members; ++member) {
      if (owner_of(member, down) == store_.rank() && !done_[member]) attempt({step, member});
    }
    int member = 0;
    if (leads()) {
      while (member < members && is_done({step, member})) ++member;
    }
    // A rank that has called close is up, but does no work. Each shift doubles the time allowed, so
    // a step that is only slow ends too.
    const holdfast::Seconds allowed = (10s + 2 * settings_.step_time) * std::exp2(step_.shift);
    if (member == members) {
      replace_step(step + 1, 0);
    } else if (std::chrono::steady_clock::now() - step_began_ > allowed) {
      replace_step(step, step_.shift + 1);
    }
  }
}

// A conflict means that another rank got there first.
void Worker::replace_step(int number, int shift) {
  const std::string value =
      std::to_string(number) + " " + std::to_string(store_.rank()) + " " + std::to_string(shift);
  (void)calls_.run(Call::put_if(kStepKey, value, step_.version));
}

// A member stays at home while that rank is up, and the others share out those that cannot. Ranks
// may disagree about who is down for a moment; the ledger makes that harmless.
int Worker::owner_of(int member, const std::vector<int>& down) const {
  member += step_.shift;
  const int home = member % store_.size();
  const int up = store_.size() - static_cast<int>(down.size());
  if (up == 0 || !std::ranges::binary_search(down, home)) return home;
  int owner = member % up;
  for (const int rank : down) owner += rank <= owner ? 1 : 0;
  return owner;
}

void Worker::attempt(Task task) {
  const int rank = store_.rank();
  const Entry entry = ledger_.read(task);
  done_[task.member] = entry.done;
  const auto claim = entry.done ? std::nullopt : ledger_.claim(task, entry, rank);
  if (!claim) return;
  // The entries of a past step may have been erased, and then look new. Only a look after the claim
  // is safe, as this rank may be paused at any point before it.
  if (current_step(calls_).number != task.step) {
    ledger_.withdraw(task, *claim);
    return;
  }
  if (entry.version != 0) {
    settings_.report({Event::Kind::kTookOver, task, rank});
    (void)calls_.run(Call::erase(Ledger::block_key(task, entry.version)));
  }

  if (!compute_and_save(task, *claim) || !ledger_.finish(task, *claim, rank)) {
    settings_.report({Event::Kind::kFenced, task, rank});
    (void)calls_.run(Call::erase(Ledger::block_key(task, *claim)));
    return;
  }
  done_[task.member] = true;
  settings_.report({Event::Kind::kFinished, task, rank});
  // The last block that no task of this step reads.
  if (task.step >= 2) {
    (void)calls_.run(Call::erase(ledger_.block_key({task.step - 2, task.member})));
  }
}

bool Worker::compute_and_save(Task task, std::uint64_t claim) {
  std::optional<Flood> state = load_state(calls_, task.member, task.step);
  const std::optional<Flood> partner =
      load_state(calls_, settings_.ensemble.partner_of(task.member), task.step);
  if (!state || !partner) {
    if (current_step(calls_).number != task.step) return false;
    throw std::runtime_error("a block that step " + std::to_string(task.step) +
                             " needs is missing; restore a snapshot during which no task finished");
  }
  Ensemble::advance(task.member, task.step, *state, *partner);
  std::this_thread::sleep_until(step_began_ + settings_.step_time);
  calls_.run(Call::put(Ledger::block_key(task, claim), state->block())).check();
  return true;
}

bool Worker::is_done(Task task) {
  if (!done_[task.member]) done_[task.member] = ledger_.read(task).done;
  return done_[task.member];
}

Step current_step(const PatientStore& calls) {
  const holdfast::Result item = calls.run(Call::get(kStepKey));
  if (!item) return {};
  Step step{.version = item.version()};
  int writer = 0;
  std::istringstream(std::string(item.value())) >> step.number >> writer >> step.shift;
  return step;
}

std::optional<Flood> load_state(const PatientStore& calls, int member, int step) {
  if (step == 0) return Ensemble::initial_state(member);
  const holdfast::Result block = calls.run(Call::get(Ledger(calls).block_key({step - 1, member})));
  if (!block) return std::nullopt;
  return Flood(block.value());
}

}  // namespace tidewater
