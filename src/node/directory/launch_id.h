#pragma once

#include "node/runtime/handshake.h"

// Each launch of a job has a secret of its own, even if the job meets at a rendezvous whose secret
// it has used before. So no connection, record or note of one launch can pass for another's.
namespace holdfast::core {

// A random number that names one launch. It is not secret, and says nothing of their order.
using LaunchId = Id<struct LaunchTag, uint64_t>;

// The secret of a launch whose ranks have met with the secret `meeting`.
Secret launch_secret(const Secret& meeting, LaunchId launch);
LaunchId launch_of(const Secret& secret);

inline bool is_launch_of(const Secret& secret, const Secret& meeting) {
  return secret == launch_secret(meeting, launch_of(secret));
}

}  // namespace holdfast::core
