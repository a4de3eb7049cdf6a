#pragma once

#include <future>
#include <map>

#include "node/bootstrap/rank_config.h"
#include "node/runtime/background_tasks.h"
#include "node/runtime/connection.h"

namespace holdfast::core {

// Reads and writes the notes in the job's directory for a rank, which must never block on it. The
// methods are those of Host. What fails is tried again when it is next asked for.
class RecordNotes {
 public:
  RecordNotes(const RankConfig& config, const Identity& identity, BackgroundTasks& tasks)
      : config_(config), identity_(identity), background_(tasks) {}

  bool put_on_record(const Thinning& thinning);
  bool put_on_record(const Lowering& lowering);
  void read_restarts();
  std::optional<std::vector<Restart>> restarts_read();

 private:
  const RankConfig& config_;
  const Identity& identity_;
  BackgroundTasks& background_;
  std::map<RangeId, std::future<Generation>> thinnings_;
  std::future<Lowering> lowering_;
  std::future<std::vector<Restart>> restarts_;
};

}  // namespace holdfast::core
