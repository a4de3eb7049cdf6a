#include "runtime/local_socket.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace holdfast::core {
namespace {

// A new socket to which bind or connect has been applied.
Descriptor socket_with_name(const std::string& name, decltype(connect) action) {
  Descriptor local([] { return socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  if (action(local.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    local.reset();
  }
  return local;
}

// One byte, with room for one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

std::optional<ucred> credentials_at(const Descriptor& socket) {
  ucred other{};
  socklen_t size = sizeof other;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &other, &size) != 0) return std::nullopt;
  return other;
}

}  // namespace

Descriptor listen_locally(const std::string& name) {
  Descriptor listener = socket_with_name(name, bind);
  if (listener) listen(listener.get(), SOMAXCONN);
  return listener;
}

Descriptor connect_locally(const std::string& name) {
  Descriptor link = socket_with_name(name, connect);
  if (link && !is_of_own_user(link)) link.reset();
  return link;
}

Descriptor accept_locally(const Descriptor& listener) {
  return Descriptor(
      [&] { return accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); });
}

bool is_of_own_user(const Descriptor& socket) {
  const std::optional<ucred> other = credentials_at(socket);
  return other && other->uid == geteuid();
}

pid_t process_at(const Descriptor& socket) { return credentials_at(socket).value_or(ucred{}).pid; }

void send_descriptor(const Descriptor& socket, const Descriptor& passed) {
  DescriptorMessage message;
  auto* const control = reinterpret_cast<cmsghdr*>(message.control.data());
  control->cmsg_len = CMSG_LEN(sizeof(int));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  const int number = passed.get();
  std::memcpy(CMSG_DATA(control), &number, sizeof number);
  sendmsg(socket.get(), &message.header, MSG_NOSIGNAL);
}

std::optional<Descriptor> receive_descriptor(const Descriptor& socket) {
  bool must_wait = false;
  Descriptor passed([&] {
    DescriptorMessage message;
    const ssize_t bytes = recvmsg(socket.get(), &message.header, MSG_CMSG_CLOEXEC);
    must_wait = bytes < 0 && errno == EAGAIN;
    const cmsghdr* const control = bytes > 0 ? CMSG_FIRSTHDR(&message.header) : nullptr;
    int number = -1;
    if (control != nullptr && control->cmsg_type == SCM_RIGHTS) {
      std::memcpy(&number, CMSG_DATA(control), sizeof number);
    }
    return number;
  });
  if (must_wait) return std::nullopt;
  return passed;
}

}  // namespace holdfast::core
