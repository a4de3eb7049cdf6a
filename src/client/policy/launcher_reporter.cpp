#include "client/policy/launcher_reporter.h"

#include <unistd.h>

#include <tuple>

#include "client/config/launch_variables.h"
#include "node/directory/directory.h"
#include "node/runtime/kin.h"
#include "node/runtime/local_socket.h"

namespace holdfast::core {

LauncherReporter::LauncherReporter(const RankOptions& options)
    : is_first_rank_(options.config.rank == 0),
      size_of_job_(process_environment("HOLDFAST_SIZE") ==
                           std::to_string(options.config.programs_size())
                       ? options.config.programs_size()
                       : 0),
      directory_(options.itself.dir),
      inbox_(of_own_job(process_environment)(kLaunchInboxVariable)),
      launchers_directory_(of_own_job(process_environment)(kLaunchDirVariable)),
      turn_of_launch_(options.owner && !options.owner->stage.empty() ? options.owner->turn : "") {}

StoreReport LauncherReporter::report_on(const View& view, StoreReport::Stage stage) const {
  return {.launch = view.plan().lineage.launch,
          .stage = stage,
          .directory = directory_,
          .saving = save_state_of(view),
          .replaces = view.plan().replaces,
          .size_of_job = size_of_job_};
}

// A wrapper may hide either the variable or the ancestors. Launchers further up get it too, as a
// job that they have started may be the store in their directory.
bool LauncherReporter::send(StoreReport report) const {
  report.is_direct = true;
  bool has_reached = !inbox_.empty() && send_report(inbox_, report);
  for (const pid_t id : ancestors()) {
    if (has_reached) report.size_of_job = 0;
    has_reached |= send_report(inbox_name_of(id), report, id);
  }
  return has_reached;
}

// Nothing shows whose rank this is, so it is for every launcher that may be its own.
bool LauncherReporter::leave_in_folders(StoreReport report, bool is_witness) const {
  bool has_left = false;
  const auto leave_in = [&](const std::string& directory) {
    if (directory.empty()) return;
    for (const ReportFolder& folder : ReportFolder::all_in(directory)) {
      has_left |= folder.add(report);
    }
    if (!has_left && is_witness) ReportFolder::of_unheard(directory).keep_while_unsaved(report);
  };
  leave_in(launchers_directory_);
  report.size_of_job = 0;
  if (!is_same_place(directory_, launchers_directory_)) leave_in(directory_);
  return has_left;
}

void LauncherReporter::tell(StoreReport report, bool has_launched, bool is_seated) const {
  const bool has_reached = send(report);
  const bool has_closed = report.stage == StoreReport::Stage::kClosed;
  if (has_reached) {
    const bool speaks_for_all = report.stage == StoreReport::Stage::kProposed || has_launched ||
                                (is_first_rank_ && !has_closed);
    if (!speaks_for_all || turn_of_launch_.empty() || directory_.empty()) return;
    // The other nodes of `launch` must know whose record this is before any rank there can end.
    report.is_direct = true;
    const ReportFolder folder(directory_, turn_of_launch_);
    if (is_same_place(directory_, launchers_directory_) || folder.exists()) folder.add(report);
    return;
  }
  const std::lock_guard lock(unheard_->mutex);
  // Whoever has launched the store may die before it says so, and the council then speaks for it.
  unheard_->is_witness |= is_first_rank_ || has_launched || is_seated;
  unheard_->open_store.reset();
  if (report.stage == StoreReport::Stage::kOpen) unheard_->open_store = report;
  if (!leave_in_folders(std::move(report), unheard_->is_witness) && !has_closed &&
      !inbox_.empty() && std::ranges::count(users_with_name(inbox_), geteuid()) > 0) {
    throw StartError(
        "this rank cannot tell its launcher of the store, which could then end unsaved without an "
        "error; check that the launcher is not stopped, and that files and sockets can be opened");
  }
}

// Only the launcher that has started this rank judges its exit.
void LauncherReporter::tell(const CloseReport& report) const {
  if (!inbox_.empty() && send_report(inbox_, report)) return;
  for (const pid_t id : ancestors()) {
    if (send_report(inbox_name_of(id), report, id)) return;
  }
}

void LauncherReporter::leave_again() const {
  const std::lock_guard lock(unheard_->mutex);
  if (!unheard_->open_store) return;
  unheard_->is_witness = true;
  std::ignore = leave_in_folders(*unheard_->open_store, /*is_witness=*/true);
}

}  // namespace holdfast::core
