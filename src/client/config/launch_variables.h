#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/types.h"
#include "client/config/launcher.h"

// What `holdfast launch` and `holdfast run` tell their ranks, beside the user's settings.
namespace holdfast::core {

// From `launch`: where it saves a job that does not save itself; the file in which to note where
// the job saves; and the snapshot from which a requeued job's first store resumes, whatever else
// names one. That replaces HOLDFAST_RESTORE too, so the user's value of that is kept.
inline constexpr const char* kLaunchSeriesVariable = "HOLDFAST_LAUNCH_SERIES";
inline constexpr const char* kLaunchNotesVariable = "HOLDFAST_LAUNCH_NOTES";
inline constexpr const char* kLaunchResumeVariable = "HOLDFAST_LAUNCH_RESUME";
inline constexpr const char* kUsersRestoreVariable = "HOLDFAST_LAUNCH_USERS_RESTORE";
// Set if that snapshot is of the store in `launch`'s own directory: which directory that was then.
inline constexpr const char* kResumedDirVariable = "HOLDFAST_LAUNCH_RESUMED_DIR";
// What snapshots record of their owner; see StoreOwner. `run` sets only the second.
inline constexpr const char* kLaunchStageVariable = "HOLDFAST_LAUNCH_STAGE";
inline constexpr const char* kLaunchTurnVariable = "HOLDFAST_LAUNCH_TURN";
// The process IDs of the rank's task and of that one's parent, which signals it, and the key of its
// hold. With the suffix, that is the key of its guard. See policy/sigterm_hold.h.
inline constexpr const char* kLaunchTaskVariable = "HOLDFAST_LAUNCH_TASK";
inline constexpr const char* kLaunchHoldVariable = "HOLDFAST_LAUNCH_HOLD";
inline constexpr const char* kLaunchParentVariable = "HOLDFAST_LAUNCH_PARENT";
inline constexpr const char* kGuardKeySuffix = "/guard";
// For a member of an ensemble: its MemberStart and its store's directory, as
// MEMBER:START:LAUNCH:DIRECTORY.
inline constexpr const char* kLaunchLifeVariable = "HOLDFAST_LAUNCH_LIFE";

// From `run` too, beside the series if there is one: the launch that was on record before the ranks
// started, their directory, and the Slurm job in which all these count.
inline constexpr const char* kEarlierLaunchVariable = "HOLDFAST_LAUNCH_EARLIER";
inline constexpr const char* kLaunchDirVariable = "HOLDFAST_LAUNCH_DIR";
inline constexpr const char* kLaunchJobVariable = "HOLDFAST_LAUNCH_JOB";
// The socket at which the launcher hears of the ranks' stores; see directory/store_reports.h.
inline constexpr const char* kLaunchInboxVariable = "HOLDFAST_LAUNCH_INBOX";
// For a `holdfast serve` that stands in for a process which has left: the name of that life.
inline constexpr const char* kStandInVariable = "HOLDFAST_LAUNCH_STAND_IN";
// From `launch` without Slurm, in place of the batch system's ID: the BatchJob, as RUN:ID.
inline constexpr const char* kLaunchRunVariable = "HOLDFAST_LAUNCH_RUN";

inline constexpr const char* kRestoreVariable = "HOLDFAST_RESTORE";

// However they are spelt. Neither need exist yet.
bool is_same_place(const std::filesystem::path& one, const std::filesystem::path& other);

// A member belongs to the one store that it was started for. A later store in the same directory
// has other data, and members of its own.
struct MemberStart {
  GuestLife life;
  uint64_t launch = 0;  // Of that store.
};

// Nothing unless this process is part of a member that was started for a store in `directory`.
std::optional<MemberStart> start_of_member(const std::string& directory,
                                           const Environment& environment);

// The StoreOwner::turn of the launcher that has started this process for a store in `directory`.
// Empty if none has.
std::string turn_in(const std::string& directory, const Environment& environment);

// The changes that take back what a launcher has told this process.
std::map<std::string, std::string> changes_to_leave_launch(const Environment& environment);

// Those, if it was told in another Slurm job, of which a rank has submitted this one. They also
// claim the variables for this job. There are none if a wrapper has hidden the job.
std::map<std::string, std::string> changes_for_own_job(const Environment& environment);

// The environment with those changes.
Environment of_own_job(Environment environment);

}  // namespace holdfast::core
