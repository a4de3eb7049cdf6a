#pragma once

#include <map>
#include <string>

#include "config/launcher.h"

// What `holdfast launch` and `holdfast run` tell their ranks, beside the user's settings.
namespace holdfast::core {

// From `launch`: where it saves a job that does not save itself; the file in which to note where
// the job saves; and the snapshot from which a requeued job's first store resumes, whatever else
// names one. That replaces HOLDFAST_RESTORE too, so the user's value of that is kept.
inline constexpr const char* kLaunchSeriesVariable = "HOLDFAST_LAUNCH_SERIES";
inline constexpr const char* kLaunchNotesVariable = "HOLDFAST_LAUNCH_NOTES";
inline constexpr const char* kLaunchResumeVariable = "HOLDFAST_LAUNCH_RESUME";
inline constexpr const char* kUsersRestoreVariable = "HOLDFAST_LAUNCH_USERS_RESTORE";

// From `run` too, beside the series if there is one: the launch that was on record before the ranks
// started, and the Slurm job in which all these count.
inline constexpr const char* kEarlierLaunchVariable = "HOLDFAST_LAUNCH_EARLIER";
inline constexpr const char* kLaunchJobVariable = "HOLDFAST_LAUNCH_JOB";

inline constexpr const char* kRestoreVariable = "HOLDFAST_RESTORE";

// A job that a rank submits inherits all of them. These are the changes that take them back, and
// that claim the variables for this job. A process whose job a wrapper has hidden gets none.
std::map<std::string, std::string> changes_for_own_job(const Environment& environment);

// The environment with those changes.
Environment of_own_job(Environment environment);

}  // namespace holdfast::core
