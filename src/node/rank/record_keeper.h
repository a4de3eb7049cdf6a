#pragma once

#include <memory>

#include "node/bootstrap/rank_config.h"
#include "node/directory/directory.h"
#include "node/runtime/background_tasks.h"
#include "node/runtime/connection.h"
#include "node/runtime/presence.h"

namespace holdfast::core {

// Keeps the job's record current, so that guests and restarts find ranks that still live. The
// first rank that is up writes it: in the job, or on each node if they share no directory.
class RecordKeeper {
 public:
  RecordKeeper(const RankConfig& config, const Identity& identity, BackgroundTasks& tasks);

  // Call once for each view.
  void review(const View& view);
  // Call about once a second while the job runs. Repeats a write that has failed, and replaces a
  // record that has been deleted or damaged. Another job's stays; see directory/rivals.h.
  void maintain(const ViewPtr& view);
  // Call before stopping, if the job has ended. Ranks and guests that were left behind depend on
  // the record saying so, and its keeper may have died or missed the last view.
  void confirm_end(const View& view);
  void leave_host() {
    has_left_host_ = true;
    presence_.reset();
  }

 private:
  class Writer;

  [[nodiscard]] bool is_first(const View& view, bool in_whole_job) const;
  [[nodiscard]] bool is_keeper(const View& view) const;
  void post(JobRecord record, const View& view);

  const RankConfig& config_;
  const Identity& identity_;
  BackgroundTasks& background_;
  std::optional<JobRecord> posted_;  // While this rank is the keeper.
  std::shared_ptr<Writer> writer_;
  const std::string job_name_;  // Finding it may block on the file system.
  // Makes a launch on this host wait for the record, if the whole directory has been emptied.
  std::optional<Presence> presence_;
  bool has_left_host_ = false;
};

}  // namespace holdfast::core
