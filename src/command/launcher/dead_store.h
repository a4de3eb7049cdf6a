#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "base/types.h"

namespace holdfast::tools {

// A store resumes from its snapshot only once every rank is a restart that waits. But a restart may
// have rejoined before the last rank died, and keep alive a store that has lost its data. And a
// rank may have ended for good before the others died. This tells the launcher to start such ranks
// again (JobNotes::is_stranded). So it does for one that has left the store and runs on, which gets
// a stand-in. While any other process runs on, this tells the launcher not to
// give the rest up (is_held_up). If the restarts lack only a council, this recovers the store.
class DeadStoreWatch {
 public:
  struct Ranks {
    uint32_t size = 0;
    std::map<uint32_t, int> ended;  // Exited and not restarted, with a code as a shell gives it.
    std::set<uint32_t> gone;        // They have no node, so cannot be.
    std::set<uint32_t> silent;      // Their node may never report their end.
    bool has_old_ranks = false;     // A lost node may still run some that were restarted elsewhere.
  };

  // It may take seconds while ranks are being restarted. True if it has given a store up.
  bool review(const std::filesystem::path& directory, const Ranks& ranks);

  static constexpr const char* kNews =
      "all ranks have died, and those that rejoined meanwhile cannot carry the store; restarting "
      "them too, and any that had ended";

 private:
  bool look(const std::filesystem::path& directory, const Ranks& ranks);

  std::chrono::steady_clock::time_point next_look_;
  std::optional<std::pair<uint64_t, core::Epoch>> stuck_in_;  // The launch and its view.
  std::set<uint32_t> ended_wave_;  // The restarted ranks, if the last look found no more dying.
  uint64_t revived_in_ =
      0;  // Ended ranks get one more start in a launch, or they might never stop.
};

}  // namespace holdfast::tools
