#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "node/bootstrap/rank_config.h"
#include "node/directory/directory.h"
#include "node/directory/launch_id.h"
#include "node/runtime/endpoint.h"

namespace holdfast::core {

// This process's rank. If it shuts down without Op::kClose first, the others see a crash.
class LocalRank : public Endpoint {
 public:
  // Runs `look` while the rank stands still. It must be quick, and must not call the rank.
  virtual void inspect(const std::function<void(const Peer&)>& look) = 0;
  // Limits how long shutdown waits for the job's directory.
  virtual void stop_within(Duration time) = 0;
  [[nodiscard]] virtual std::vector<Rank> down_ranks() = 0;
  [[nodiscard]] virtual std::shared_ptr<const Layout> layout() const = 0;
  [[nodiscard]] virtual Member self() const = 0;
  [[nodiscard]] virtual LaunchId launch() const = 0;
  // Has what the job's directory has on record. It reads files, in the caller's thread.
  [[nodiscard]] virtual Recovery recovery_of(std::vector<Rank> dead) const = 0;
  [[nodiscard]] virtual JobRecord record() = 0;  // As of this rank's view.
  // Whether this process replaced a dead rank of a running job.
  [[nodiscard]] bool rejoined() const { return self().incarnation.value > 0; }
};

// By this, other processes of the machine know a rank of that launch. The Python package does too.
std::string name_of_rank_thread(LaunchId launch);

// Starts a rank of a new job together with the others, or rejoins the job that runs in
// config.dir. Throws StartError.
std::unique_ptr<LocalRank> open_rank(RankConfig config);

}  // namespace holdfast::core
