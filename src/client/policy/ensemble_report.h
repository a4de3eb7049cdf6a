#pragma once

#include <array>
#include <filesystem>

#include "client/policy/health.h"

// How the members of `holdfast launch` fare. Its supervisor rewrites this file in every round.
// docs/members.md describes the fields.
namespace holdfast::core {

inline constexpr const char* kEnsembleReportFile = "members.json";

enum class MemberState : uint8_t { kRunning, kRestarting, kDone, kGivenUp };
inline constexpr std::array kMemberStateNames{"running", "restarting", "done", "given up"};

MemberState state_of_member(const HealthReport& member);

// Null if there is none. It needs no access to the job. Throws std::runtime_error.
HealthReport read_ensemble_report(const std::filesystem::path& directory);
// Likewise, and null if it is not of the store that is on record there.
HealthReport ensemble_of_job(const std::string& directory);
// Adds that as the section "ensemble", if there is one.
void add_ensemble(HealthReport& health, const std::string& directory);

}  // namespace holdfast::core
