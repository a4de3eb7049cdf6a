#pragma once

#include "node/runtime/listener.h"

namespace holdfast::core {

// A rank's event loop, credentials and listening socket. Start-up sets them up, and the running
// rank takes them over.
struct Networking {
  Reactor reactor;
  Identity identity;
  std::optional<Listener> listener;
  std::optional<Address> rendezvous;  // Where rank 0 listens, if the job has one.
};

}  // namespace holdfast::core
