#include "runtime/presence.h"

#include <poll.h>

#include "runtime/local_socket.h"

namespace holdfast::core {

Presence::Presence(const std::string& name) : socket_(listen_locally(name)) {}

bool PresenceWatch::exists() const {
  if (pollfd end{.fd = link_.get()}; end.fd >= 0 && poll(&end, 1, 0) <= 0) return true;
  link_ = connect_locally(name_);
  return static_cast<bool>(link_);
}

}  // namespace holdfast::core
