#include "client/config/launch_variables.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace holdfast::core {

bool is_same_place(const std::filesystem::path& one, const std::filesystem::path& other) {
  std::error_code ignored;
  const auto plain = [&](const std::filesystem::path& path) {
    return (absolute(path, ignored) / "").lexically_normal();
  };
  return one.empty() == other.empty() &&
         (plain(one) == plain(other) || equivalent(one, other, ignored));
}

std::optional<MemberStart> start_of_member(const std::string& directory,
                                           const Environment& environment) {
  const std::vector<std::string> fields =
      absl::StrSplit(of_own_job(environment)(kLaunchLifeVariable), absl::MaxSplits(':', 3));
  MemberStart start;
  if (fields.size() != 4 || !absl::SimpleAtoi(fields[0], &start.life.member) ||
      !absl::SimpleAtoi(fields[1], &start.life.start) ||
      !absl::SimpleAtoi(fields[2], &start.launch) || !is_same_place(fields[3], directory)) {
    return std::nullopt;
  }
  return start;
}

std::string turn_in(const std::string& directory, const Environment& environment) {
  const Environment own = of_own_job(environment);
  return is_same_place(own(kLaunchDirVariable), directory) ? own(kLaunchTurnVariable) : "";
}

std::map<std::string, std::string> changes_to_leave_launch(const Environment& environment) {
  std::map<std::string, std::string> changes;
  for (const char* name :
       {kLaunchSeriesVariable, kLaunchNotesVariable, kLaunchResumeVariable, kUsersRestoreVariable,
        kEarlierLaunchVariable, kLaunchDirVariable, kLaunchTaskVariable, kLaunchHoldVariable,
        kLaunchStageVariable, kLaunchTurnVariable, kResumedDirVariable, kLaunchLifeVariable,
        kLaunchInboxVariable, kLaunchParentVariable}) {
    changes[name] = "";
  }
  const std::string resume = environment(kLaunchResumeVariable);
  if (!resume.empty() && environment(kRestoreVariable) == resume) {
    changes[kRestoreVariable] = environment(kUsersRestoreVariable);
  }
  return changes;
}

std::map<std::string, std::string> changes_for_own_job(const Environment& environment) {
  const std::string job = environment("SLURM_JOB_ID");
  if (job.empty()) return {};
  std::map<std::string, std::string> changes{{kLaunchJobVariable, job}};
  const std::string owner = environment(kLaunchJobVariable);
  if (!owner.empty() && owner != job) changes.merge(changes_to_leave_launch(environment));
  return changes;
}

Environment of_own_job(Environment environment) {
  auto changes = changes_for_own_job(environment);
  return [changes = std::move(changes), environment = std::move(environment)](const char* name) {
    const auto changed = changes.find(name);
    return changed != changes.end() ? changed->second : environment(name);
  };
}

}  // namespace holdfast::core
