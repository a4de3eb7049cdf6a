#include "tools/launcher/nesting.h"

#include "config/launch_variables.h"
#include "tools/launcher/job_view.h"
#include "tools/system/say.h"

namespace holdfast::tools {
namespace {

bool is_same(const std::filesystem::path& one, const std::filesystem::path& other) {
  std::error_code missing;
  return equivalent(one, other, missing);
}

}  // namespace

std::map<std::string, std::string> changes_for_new_job(const std::filesystem::path& directory) {
  auto changes = core::changes_for_own_job(core::process_environment);
  const core::Environment variable = core::of_own_job(core::process_environment);
  const std::string outer = variable(core::kLaunchDirVariable);
  if (outer.empty() || is_same(outer, directory)) return changes;
  const bool outer_runs = view_of_job(outer) != nullptr;
  // The only rank of a job may leave it to this one to be that job's store.
  if (!outer_runs && variable("HOLDFAST_SIZE") == "1") return changes;
  changes.merge(core::changes_to_leave_launch(variable));
  if (!outer_runs) return changes;

  // A series has one store at a time.
  const std::string series = variable(core::kLaunchSeriesVariable);
  const auto restore =
      changes.try_emplace(core::kRestoreVariable, variable(core::kRestoreVariable));
  if (is_same(restore.first->second, series)) {
    say("holdfast: this job starts empty, as HOLDFAST_RESTORE is for the one in {:?}\n", outer);
    restore.first->second.clear();
  }
  if (is_same(variable("HOLDFAST_SNAPSHOT_DIR"), series)) {
    say("holdfast: this job does not save itself, as HOLDFAST_SNAPSHOT_DIR is for the one in "
        "{:?}\n",
        outer);
    changes.insert({{"HOLDFAST_SNAPSHOT_DIR", ""},
                    {"HOLDFAST_SNAPSHOT_EVERY", ""},
                    {"HOLDFAST_SNAPSHOT_KEEP", ""}});
  }
  return changes;
}

}  // namespace holdfast::tools
