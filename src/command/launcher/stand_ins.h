#pragma once

#include <functional>
#include <map>
#include <optional>

#include "command/launcher/job_notes.h"
#include "command/launcher/respawn.h"
#include "command/system/files.h"
#include "command/system/process.h"

namespace holdfast::tools {

// A stand-in's exit code if it did its work, but the store's snapshot is from before the leave.
inline constexpr int kExitLeaveNotSaved = 3;

// A store resumes only with all its ranks. But one that had left the dead store may still run, and
// must not be cut short. So a stand-in opens the new store in its place, and leaves at once.
class StandIns {
 public:
  StandIns(JobNotes notes, std::function<void(std::string_view)> say)
      : notes_(std::move(notes)), say_(std::move(say)) {}

  // For a stranded rank whose process runs, and whose restart would be `restart`. False if that
  // process has not left the store, and so must be restarted itself.
  bool take_over(uint32_t rank, Launch restart, std::optional<Descriptor> output = {});
  void tend();  // Call it often.
  void clear() { all_.clear(); }

  // What the exit code of a rank's own process counts as. Nothing while its stand-in has yet to
  // tell. It is a failure if the store has lost that rank's last writes, so the rank runs again.
  std::optional<int> settle(uint32_t rank, int code);

 private:
  using Clock = std::chrono::steady_clock;
  struct StandIn {
    Launch launch;
    std::optional<Descriptor> output;
    std::optional<Process> process;
    std::optional<Clock::time_point> start_by;
    RespawnBudget budget;
    uint64_t dead_launch = 0;  // Of the store that it is to replace.
    bool is_leave_saved = false;
  };

  void schedule(uint32_t rank, StandIn& stand_in) const;

  JobNotes notes_;
  std::function<void(std::string_view)> say_;
  std::map<uint32_t, StandIn> all_;
};

}  // namespace holdfast::tools
