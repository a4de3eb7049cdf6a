#pragma once

#include "command/batch/dispatch.h"

// The part of dispatch() that judges members by their own conduct, and not by their nodes.
namespace holdfast::tools {

inline constexpr uint32_t kCodeOfHungMember = 124;  // As `timeout` gives.

// Takes in the member's news. Call it once in each round until the member has ended.
void follow_progress(Roster& roster, uint32_t member, const Evidence& evidence);

// For a member that has failed. Returns whether its nodes or the store are not sound, so that a
// restart must wait. That failure then does not count against it.
bool awaits_recovery(Roster& roster, uint32_t member, const Evidence& evidence);

// Restarts the member or gives it up, and returns the line that says so.
std::string fail_member(Roster& roster, uint32_t member, uint32_t code);
// The same if it is hung. Otherwise it returns nothing.
std::optional<std::string> fail_if_hung(Roster& roster, uint32_t member, const Evidence& evidence);

// Whether all are done or given up, and those that had to be killed are gone, or their nodes.
bool have_members_ended(const Roster& roster, const Evidence& evidence);

// Ends the members that only wait, once another has been given up and none makes progress.
std::optional<std::string> end_vain_waits(Roster& roster, const Evidence& evidence);

}  // namespace holdfast::tools
