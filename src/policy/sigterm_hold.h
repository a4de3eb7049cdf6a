#pragma once

#include <sys/types.h>

// When Slurm ends a job with its batch node, `holdfast launch` saves the store, for which the ranks
// must outlive SIGTERM. Some sites have Slurm send that to the ranks themselves, and a wrapper may
// pass it on. So under `launch` a rank defers it for as long as its task holds it,
// which that shows by a SecretSwitch.
namespace holdfast::core {

// Under `launch`, if SIGTERM would kill this process, installs a handler that lets it do so only
// after await_end_of_hold. A handler that the program installs later takes its place.
void defer_sigterm_under_launch() noexcept;

// For a process that has got SIGTERM from `sender`. Returns at once unless it runs under `launch`.
void await_end_of_hold(pid_t sender);

// For a rank whose program is about to end it, or may do so. Waits while its task holds SIGTERM, as
// the save needs its copies. Returns at once in any other process.
void outlast_hold() noexcept;

}  // namespace holdfast::core
