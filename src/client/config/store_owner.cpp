#include "client/config/store_owner.h"

#include "client/config/launch_variables.h"
#include "node/directory/launcher_marks.h"
#include "snapshot/format.h"

namespace holdfast::core {

std::optional<StoreOwner> find_store_owner(const Environment& environment, const BatchJob& job,
                                           const std::filesystem::path& directory) {
  if (std::string turn = environment(kLaunchTurnVariable); !turn.empty()) {
    return StoreOwner{environment(kLaunchStageVariable), std::move(turn)};
  }
  const std::optional<RunningLaunch> launch = LauncherMarks(directory).running_launch();
  if (!launch) return std::nullopt;
  // A launch that was killed has left its mark behind.
  if (!job.id.empty() && (job.id != launch->job.id || job.supersedes(launch->job))) {
    return std::nullopt;
  }
  return StoreOwner{.stage = launch->stage,
                    .turn = launch->turn,
                    .is_presumed = job.id.empty() && environment("HOLDFAST_RESTARTS").empty()};
}

bool was_saved_from(const std::filesystem::path& snapshot, const std::filesystem::path& directory) {
  const std::optional<Tenant> tenant = read_tenant(snapshot);
  return tenant && is_same_place(tenant->directory, directory);
}

}  // namespace holdfast::core
