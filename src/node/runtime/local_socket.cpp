#include "node/runtime/local_socket.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <limits>

#include "node/runtime/process_state.h"
#include "node/runtime/socket_table.h"

namespace holdfast::core {
namespace {

constexpr size_t kLocalNameBytes = 100;

// A NUL, and the name padded with more of them. The rest of a socket's path is its suffix.
std::string padded_path(const std::string& name) {
  std::string path = '\0' + name;
  path.resize(1 + kLocalNameBytes);
  return path;
}

// A new socket to which bind or connect has been applied.
ExposedSocket socket_at(const std::string& path, decltype(connect) action, int type = SOCK_STREAM) {
  ExposedSocket local([&] { return socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path);
  if (action(local.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    local.close();
  }
  return local;
}

// A token, with room for one descriptor.
struct DescriptorMessage {
  Signature token{};
  iovec data{token.data(), token.size()};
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

ExposedSocket listen_locally(const std::string& name, const std::string& suffix) {
  ExposedSocket listener = socket_at(padded_path(name) + suffix, bind);
  if (listener) listen(listener.get(), SOMAXCONN);
  return listener;
}

ExposedSocket connect_locally(const std::string& name) {
  ExposedSocket link = socket_at(padded_path(name), connect);
  if (!is_own_user_at(link)) link.close();
  return link;
}

ExposedSocket mark_locally(const std::string& name) {
  ExposedSocket mark = socket_at(padded_path(name), bind, SOCK_DGRAM);
  if (mark) shutdown(mark.get(), SHUT_RD);
  return mark;
}

bool is_marked_locally(const std::string& name) {
  return static_cast<bool>(socket_at(padded_path(name), connect, SOCK_DGRAM));
}

std::vector<uid_t> users_with_name(const std::string& name) {
  return owners_of_local_listeners(padded_path(name));
}

// A user namespace shows all users that it does not map under one ID, which is then no proof.
bool tells_users_apart() {
  uid_t unmapped = 65534;
  proc_file("/proc/sys/kernel/overflowuid") >> unmapped;
  if (geteuid() != unmapped) return true;
  uint64_t inside = 0;
  uint64_t outside = 0;
  uint64_t mapped = 0;
  proc_file("/proc/self/uid_map") >> inside >> outside >> mapped;
  return mapped == std::numeric_limits<uid_t>::max();
}

bool is_own_user_at(const Descriptor& socket) {
  const std::optional<ucred> other = credentials_at(socket);
  return other && other->uid == geteuid();
}

pid_t process_at(const Descriptor& socket) { return credentials_at(socket).value_or(ucred{}).pid; }

void send_locally(const Descriptor& socket, const Signature& token, const Descriptor& passed) {
  DescriptorMessage message{token};
  if (!passed) message.header.msg_controllen = 0;
  auto* const control = reinterpret_cast<cmsghdr*>(message.control.data());
  control->cmsg_len = CMSG_LEN(sizeof(int));
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  const int number = passed.get();
  std::memcpy(CMSG_DATA(control), &number, sizeof number);
  sendmsg(socket.get(), &message.header, MSG_NOSIGNAL);
}

std::optional<LocalMessage> receive_locally(const Descriptor& socket, const Signature& token) {
  Signature sent{};
  if (recv(socket.get(), sent.data(), sent.size(), MSG_PEEK) < 0 && errno == EAGAIN)
    return std::nullopt;
  if (!same_signature(sent, token)) return LocalMessage{};
  DescriptorMessage message;
  Descriptor passed([&] {
    const ssize_t bytes = recvmsg(socket.get(), &message.header, MSG_CMSG_CLOEXEC);
    const cmsghdr* const control = bytes > 0 ? CMSG_FIRSTHDR(&message.header) : nullptr;
    int number = -1;
    if (control != nullptr && control->cmsg_type == SCM_RIGHTS) {
      std::memcpy(&number, CMSG_DATA(control), sizeof number);
    }
    return number;
  });
  return LocalMessage{true, std::move(passed)};
}

}  // namespace holdfast::core
