#include "command/launcher/stand_ins.h"

#include <fmt/format.h>

#include "client/config/launch_variables.h"

namespace holdfast::tools {
namespace {

// A stand-in waits until the other stranded ranks have been ended, or it would join them. This is
// reached only if a node is lost meanwhile.
constexpr std::chrono::seconds kWaitForStranded{10};

}  // namespace

bool StandIns::take_over(uint32_t rank, Launch restart, std::optional<Descriptor> output) {
  if (!all_.contains(rank)) {
    const std::string life = notes_.life_that_left(rank);
    if (life.empty()) return false;
    restart.command = {own_program(), "serve"};
    restart.environment[core::kStandInVariable] = life;
    if (output) restart.output = output->get();
    all_[rank].output = std::move(output);
    all_[rank].launch = std::move(restart);
  }
  schedule(rank, all_[rank]);
  all_[rank].dead_launch = notes_.launch();
  return true;
}

void StandIns::schedule(uint32_t rank, StandIn& stand_in) const {
  stand_in.process.reset();
  stand_in.start_by = Clock::now() + kWaitForStranded;
  notes_.note_restarting(rank);
}

void StandIns::tend() {
  for (auto& [rank, stand_in] : all_) {
    if (stand_in.start_by && (Clock::now() >= *stand_in.start_by || !notes_.has_stranded_ranks())) {
      stand_in.process.emplace(stand_in.launch);
      stand_in.start_by.reset();
    }
    const std::optional<int> code = stand_in.process ? stand_in.process->exit_code() : std::nullopt;
    if (!code) continue;
    stand_in.process.reset();
    stand_in.is_leave_saved |= code == 0;
    if (code != 0 && code != kExitLeaveNotSaved && notes_.may_restart(rank) &&
        stand_in.budget.spend(*code, notes_.is_held_up(rank))) {
      schedule(rank, stand_in);
    }
  }
}

std::optional<int> StandIns::settle(uint32_t rank, int code) {
  const auto found = all_.find(rank);
  if (found == all_.end()) return code;
  const StandIn& stand_in = found->second;
  const bool is_leave_saved = stand_in.is_leave_saved;
  // Until the store has resumed, the rank's own restart can take the stand-in's place.
  const bool is_needed = is_leave_saved || stand_in.dead_launch != notes_.launch();
  if (is_needed && (stand_in.process || stand_in.start_by)) return std::nullopt;
  all_.erase(found);
  if (is_leave_saved || code != 0) return code;
  say_(fmt::format(
      "rank {} counts as failed, as it had left a store that died, and its writes may be lost",
      rank));
  return 1;
}

}  // namespace holdfast::tools
