#include "node/runtime/socket_table.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
// These must follow the C library's headers.
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>

#include <cstring>
#include <filesystem>

#include "base/checksum.h"
#include "node/runtime/process_state.h"
#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

// UDIAG_SHOW_UID and UNIX_DIAG_UID, which older headers lack.
constexpr uint32_t kShowOwner = 0x40;
constexpr uint16_t kOwnerAttribute = 7;

template <class T>
T struct_at(std::string_view bytes) {
  T value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

// Takes a netlink message or attribute of `length` bytes off `rest`, and gives what follows its
// head.
std::string_view take_payload(std::string_view& rest, size_t head, size_t length) {
  length = std::max(length, head);
  const std::string_view payload = rest.substr(head, length - head);
  rest.remove_prefix(std::min<size_t>(NLMSG_ALIGN(length), rest.size()));
  return payload;
}

// One entry for each socket, as sock_diag(7) has it. The kernel answers within these calls.
template <class Request>
std::vector<std::string> sockets_like(const Request& request, uint16_t flags) {
  const Descriptor kernel([] {
    return socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  });
  const struct {
    nlmsghdr head;
    Request request;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, static_cast<uint16_t>(NLM_F_REQUEST | flags)},
             request};
  send(kernel.get(), &question, sizeof question, 0);
  std::vector<std::string> sockets;
  std::string page(size_t{8} << 10, '\0');
  for (ssize_t bytes = 0; (bytes = recv(kernel.get(), page.data(), page.size(), 0)) > 0;) {
    for (std::string_view rest(page.data(), bytes); rest.size() >= sizeof(nlmsghdr);) {
      const auto head = struct_at<nlmsghdr>(rest);
      const std::string_view payload = take_payload(rest, sizeof head, head.nlmsg_len);
      if (head.nlmsg_type == SOCK_DIAG_BY_FAMILY) sockets.emplace_back(payload);
    }
  }
  return sockets;
}

// Of the socket that would take a connection to `address`.
std::optional<uint32_t> inode_listening_at(const Address& address) {
  inet_diag_req_v2 request{.sdiag_family = AF_INET6, .sdiag_protocol = IPPROTO_TCP};
  request.id.idiag_sport = htons(address.port);
  std::memcpy(request.id.idiag_dst, address.ip.data(), address.ip.size());
  std::memcpy(request.id.idiag_src, address.ip.data(), address.ip.size());
  request.id.idiag_cookie[0] = request.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  const std::vector<std::string> found = sockets_like(request, 0);
  if (found.empty()) return std::nullopt;
  return struct_at<inet_diag_msg>(found.front()).idiag_inode;
}

uid_t owner_by_descriptors(uint32_t inode) {
  namespace fs = std::filesystem;
  const fs::path wanted = "socket:[" + std::to_string(inode) + "]";
  std::error_code ignored;
  for (fs::directory_iterator process("/proc", ignored), end; process != end;
       process.increment(ignored)) {
    struct stat status {};
    if (stat(process->path().c_str(), &status) != 0 || status.st_uid != geteuid()) continue;
    for (fs::directory_iterator file(process->path() / "fd", ignored); file != end;
         file.increment(ignored)) {
      if (fs::read_symlink(*file, ignored) == wanted) return geteuid();
    }
  }
  return static_cast<uid_t>(-1);
}

}  // namespace

// A namespace's number is used again only once all its sockets have closed.
uint64_t network_stack() {
  // Read once, as a rank may later have no descriptor to spare.
  static const uint64_t boot = [] {
    const std::string id = proc_file("/proc/sys/kernel/random/boot_id").str();
    return id.empty() ? 0 : hash_of(id);
  }();
  struct stat space {};
  if (boot == 0 || stat("/proc/thread-self/ns/net", &space) != 0) return 0;
  return boot + space.st_ino;
}

ListenerId id_of_listener(const Descriptor& socket) {
  struct stat status {};
  if (fstat(socket.get(), &status) != 0) return {};
  return {network_stack(), static_cast<uint32_t>(status.st_ino)};
}

bool has_closed(ListenerId listener, const Address& address) {
  if (listener.stack == 0 || listener.stack != network_stack()) return false;
  return is_vacant_here(address) ||
         inode_listening_at(address).value_or(listener.inode) != listener.inode;
}

std::vector<uid_t> owners_of_local_listeners(std::string_view path_start) {
  const unix_diag_req request{.sdiag_family = AF_UNIX,
                              .udiag_states = 1U << TCP_LISTEN | 1U << TCP_CLOSE,
                              .udiag_show = UDIAG_SHOW_NAME | kShowOwner};
  std::vector<uid_t> owners;
  for (const std::string& each : sockets_like(request, NLM_F_DUMP)) {
    std::string_view path;
    std::optional<uid_t> owner;
    for (auto rest = std::string_view(each).substr(sizeof(unix_diag_msg));
         rest.size() >= sizeof(nlattr);) {
      const auto head = struct_at<nlattr>(rest);
      const std::string_view payload = take_payload(rest, sizeof head, head.nla_len);
      if (head.nla_type == UNIX_DIAG_NAME) path = payload;
      if (head.nla_type == kOwnerAttribute) owner = struct_at<uid_t>(payload);
    }
    if (!path.starts_with(path_start)) continue;
    owners.push_back(owner ? *owner
                           : owner_by_descriptors(struct_at<unix_diag_msg>(each).udiag_ino));
  }
  return owners;
}

}  // namespace holdfast::core
