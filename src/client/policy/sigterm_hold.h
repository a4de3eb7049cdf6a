#pragma once

#include <sys/types.h>

#include <string>

// When a job is ended, `holdfast launch` saves the store, for which the ranks
// must outlive SIGTERM. Their task shows by two SecretSwitches that it holds that signal, and that
// it guards them, so that they cannot end themselves.
//
// The rule: in a hold, a program learns of the job's end, by the signal or by the seal's refusals,
// only if its rank is guarded. It does not matter who sends the signal.
namespace holdfast::core {

// Under `launch`, makes SIGTERM wait by that rule. One that would kill waits for the whole hold.
void defer_sigterm_under_launch() noexcept;

// For a process that has taken SIGTERM from `sender`. Returns at once unless it runs under
// `launch`.
void await_end_of_hold(pid_t sender);

// The Presence by which a rank tells the task with that key that it will end when the hold does.
std::string name_of_doomed_rank(const std::string& hold_key);

// Both return at once in any process but a rank of `launch`. The first is for a rank that is about
// to end, and the second for one whose program is about to hear of a failure.
void outlast_hold() noexcept;
void outlast_unguarded_save() noexcept;

void note_seal_for_good() noexcept;  // Of any store of this process. The second waits only then.

}  // namespace holdfast::core
