#include "runtime/presence.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

namespace holdfast::core {
namespace {

// Applies bind or connect to a socket in the abstract namespace, which leaves no file behind.
int with_name(const Descriptor& socket, const std::string& name, decltype(connect) action) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return action(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

Descriptor local_socket() {
  return Descriptor([] { return socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
}

}  // namespace

Presence::Presence(const std::string& name)
    : socket_(local_socket()), is_held_(with_name(socket_, name, bind) == 0) {
  if (is_held_) listen(socket_.get(), SOMAXCONN);
}

bool PresenceWatch::exists() const {
  if (pollfd end{.fd = link_.get()}; end.fd >= 0 && poll(&end, 1, 0) <= 0) return true;
  link_ = local_socket();
  ucred holder{};
  socklen_t size = sizeof holder;
  const bool is_ours = with_name(link_, name_, connect) == 0 &&
                       getsockopt(link_.get(), SOL_SOCKET, SO_PEERCRED, &holder, &size) == 0 &&
                       holder.uid == geteuid();
  if (!is_ours) link_ = {};
  return is_ours;
}

}  // namespace holdfast::core
