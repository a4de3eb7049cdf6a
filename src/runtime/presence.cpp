#include "runtime/presence.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>

namespace holdfast::core {
namespace {

// Applies bind or connect to a socket in the abstract namespace, which leaves no file behind.
int with_name(const Descriptor& socket, const std::string& name, decltype(connect) action) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return action(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

Descriptor local_socket() {
  return Descriptor([] { return socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); });
}

}  // namespace

Presence::Presence(const std::string& name) : socket_(local_socket()) {
  with_name(socket_, name, bind);
}

bool Presence::exists(const std::string& name) {
  const Descriptor probe = local_socket();
  return with_name(probe, name, connect) == 0 || errno != ECONNREFUSED;
}

}  // namespace holdfast::core
