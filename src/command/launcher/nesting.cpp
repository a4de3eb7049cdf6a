#include "command/launcher/nesting.h"

#include <set>

#include "client/config/launch_variables.h"
#include "client/config/options.h"
#include "client/config/store_owner.h"
#include "command/launcher/job_view.h"
#include "command/system/process_tree.h"
#include "command/system/say.h"
#include "node/directory/launcher_marks.h"
#include "snapshot/writer.h"

namespace holdfast::tools {
namespace {

using Changes = std::map<std::string, std::string>;

bool is_same(const std::filesystem::path& one, const std::filesystem::path& other) {
  return !one.empty() && core::is_same_place(one, other);
}

// A series has one store at a time, and this one has the store in `outer`.
void leave_series(const std::string& series, const std::string& outer,
                  const core::Environment& variable, Changes& changes) {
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
}

// Where the stores may be that this process's ancestors have open. Other launchers do not tell, and
// a rank may have changed HOLDFAST_DIR for this process, or set it after its own start.
std::set<std::string> directories_of_ancestors(const core::Environment& variable) {
  std::set<std::string> directories;
  for (const pid_t id : ancestors()) {
    if (!has_thread(id, kThreadOfRank)) continue;
    directories.insert({variable_of(id, "HOLDFAST_DIR"), variable("HOLDFAST_DIR")});
  }
  directories.erase("");
  return directories;
}

void leave_series_of_ancestors(const std::filesystem::path& directory,
                               const core::Environment& variable, Changes& changes) {
  const std::string series = variable("HOLDFAST_SNAPSHOT_DIR");
  if (series.empty()) return;
  for (const std::string& outer : directories_of_ancestors(variable)) {
    const core::ViewPtr view = is_same(outer, directory) ? nullptr : view_of_job(outer);
    // A guest may start the next job while the last one ends.
    if (!view || view->is_sealed() || view->closing()) continue;
    if (is_same(series, view->plan().series.directory)) {
      return leave_series(series, outer, variable, changes);
    }
  }
}

}  // namespace

Changes changes_for_new_job(const std::filesystem::path& directory) {
  Changes changes = core::changes_for_own_job(core::process_environment);
  const core::Environment variable = core::of_own_job(core::process_environment);
  const std::string outer = variable(core::kLaunchDirVariable);
  if (outer.empty()) leave_series_of_ancestors(directory, variable, changes);
  if (outer.empty() || is_same(outer, directory)) return changes;
  const core::ViewPtr view = view_of_job(outer);
  // The only rank of a job may leave it to this one to be that job's store.
  if (!view && variable("HOLDFAST_SIZE") == "1") return changes;
  changes.merge(core::changes_to_leave_launch(variable));
  if (!view) return changes;

  // A wrapper or the program may have chosen another series than the launcher knows.
  const std::string told = variable(core::kLaunchSeriesVariable);
  const std::string& used = view->plan().series.directory;
  leave_series(told, outer, variable, changes);
  if (!is_same(used, told)) leave_series(used, outer, variable, changes);
  return changes;
}

void become_owner(const std::filesystem::path& directory, Changes& changes) {
  const core::Environment variable = [&](const char* name) {
    return changes.contains(name) ? changes.at(name) : core::process_environment(name);
  };
  if (core::find_store_owner(variable, core::system_job_of(variable), directory)) return;
  core::LauncherMarks(directory).forget_running();
  changes[core::kLaunchTurnVariable] = "run-" + core::unique_suffix();
}

}  // namespace holdfast::tools
