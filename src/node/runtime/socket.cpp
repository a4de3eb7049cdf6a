#include "node/runtime/socket.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <cerrno>

#include "node/runtime/address.h"
#include "protocol/flow/transport.h"

namespace holdfast::core {
namespace {

// What one large segment holds, so that the kernel can still fill those.
constexpr int kMostUnsentBytes = 64 << 10;
// The kernel keeps a connection that sends nothing away from us for this long.
constexpr int kDeferAcceptSeconds = 5;
constexpr int kBacklog = 65535;  // The kernel lowers this to net.core.somaxconn.

void set_option(const Descriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// BBR paces every packet with a timer, which suits the internet and not a cluster. Reno is the one
// other algorithm that any user may choose.
void avoid_pacing(const Descriptor& socket) {
  constexpr std::string_view kReno = "reno";
  std::array<char, 16> name{};
  socklen_t length = name.size() - 1;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &length);
  if (!std::string_view(name.data()).starts_with("bbr")) return;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
}

// Accepted sockets inherit these options from their listener.
Descriptor tcp_socket(const Address& address) {
  const int family = is_ipv4(address) ? AF_INET : AF_INET6;
  Descriptor made([&] { return socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  if (!made) return made;
  set_option(made, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(made, IPPROTO_TCP, TCP_NODELAY, 1);
  keep_sending_for(made, kStallLimit);
  avoid_pacing(made);
  return made;
}

bool bind_to(const Descriptor& socket, const Address& address) {
  SocketAddress system(address);
  return bind(socket.get(), system.get(), system.length) == 0;
}

Descriptor listen_at(const Address& address) {
  Descriptor socket = tcp_socket(address);
  if (!socket) return socket;
  if (!is_ipv4(address)) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, kDeferAcceptSeconds);
  // A dialer soon gives up and dials anew, so the usual five repeats of the answer reach nobody.
  set_option(socket, IPPROTO_TCP, TCP_SYNCNT, 1);
  if (!bind_to(socket, address) || listen(socket.get(), kBacklog) != 0) socket.reset();
  return socket;
}

Address wildcard() { return tcp_socket({}) ? Address{} : parse_ip("0.0.0.0").value_or(Address{}); }

}  // namespace

Descriptor listen_socket(const Address& ip, PortRange ports, uint32_t seed) {
  Address address = has_ip(ip) ? ip : wildcard();
  const uint32_t count = ports.last - ports.first + 1;
  int error = EADDRINUSE;
  for (uint32_t tried = 0; tried < count && error == EADDRINUSE; ++tried) {
    address.port = static_cast<uint16_t>(ports.first + (seed + tried) % count);
    if (Descriptor socket = listen_at(address)) return socket;
    error = errno;
  }
  if (error == EADDRNOTAVAIL) {
    throw StartError(
        fmt::format("HOLDFAST_ADDRESS gives {}, which is not an address of {}; unset it, or name "
                    "an interface that every node has, such as ib0",
                    ip_text(address), host_name()));
  }
  if (ports.last != 0) {
    throw StartError(
        fmt::format("cannot listen on any port of HOLDFAST_PORTS={}-{} on {} ({}); give a range "
                    "with a free port for each rank of the node",
                    ports.first, ports.last, host_name(), error_text(error)));
  }
  throw StartError(fmt::format("cannot listen on {} ({}); check `ulimit -n` and HOLDFAST_ADDRESS",
                               host_name(), error_text(error)));
}

Descriptor dial_socket(const Address& target, const Address& source) {
  Descriptor socket = tcp_socket(target);
  if (!socket) return socket;
  if (has_ip(source) && is_ipv4(source) == is_ipv4(target) &&
      is_loopback(source) == is_loopback(target)) {
    // The port is then chosen at connect, and can serve other destinations as well.
    set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (!bind_to(socket, {source.ip, 0})) return {};
  }
  delay_acks(socket);  // The hello then ends TCP's own handshake.
  SocketAddress system(target);
  if (connect(socket.get(), system.get(), system.length) != 0 && errno != EINPROGRESS) return {};
  return socket;
}

// A socket that shares its address can be bound wherever no other listens.
bool is_vacant_here(const Address& address) {
  if (!is_loopback(address) && route_source(address).ip != address.ip) return false;
  const Descriptor socket = tcp_socket(address);
  return socket && bind_to(socket, address);
}

Descriptor accept_socket(const Descriptor& listener) {
  return Descriptor(
      [&] { return accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); });
}

Duration remote_round_trip(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (local_address(socket).ip == remote_address(socket).ip ||
      getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return {};
  }
  return std::chrono::microseconds(info.tcpi_rtt);
}

void watch_idle_peer(const Descriptor& socket, bool watches) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, watches ? 1 : 0);
}

void keep_sending_for(const Descriptor& socket, Duration time) {
  const auto milliseconds = std::chrono::duration_cast<std::chrono::milliseconds>(time);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(milliseconds.count()));
}

void reset_on_close(const Descriptor& socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

void keep_little_unsent(const Descriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMostUnsentBytes);
}

void delay_acks(const Descriptor& socket) { set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0); }
void acknowledge_now(const Descriptor& socket) { set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 1); }

bool is_backing_off(const Descriptor& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info.tcpi_retransmits >= 2;
}

bool has_unacknowledged_data(const Descriptor& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info.tcpi_unacked > 0;
}

uint64_t unacknowledged_bytes(const Descriptor& socket) {
  int bytes = 0;
  return ioctl(socket.get(), TIOCOUTQ, &bytes) == 0 ? static_cast<uint64_t>(bytes) : 0;
}

Address local_address(const Descriptor& socket) {
  SocketAddress system;
  getsockname(socket.get(), system.get(), &system.length);
  return address_of(system.get());
}

Address remote_address(const Descriptor& socket) {
  SocketAddress system;
  getpeername(socket.get(), system.get(), &system.length);
  return address_of(system.get());
}

Address route_source(const Address& target) {
  const int family = is_ipv4(target) ? AF_INET : AF_INET6;
  const Descriptor probe([&] { return socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0); });
  SocketAddress system(target);
  if (connect(probe.get(), system.get(), system.length) != 0) return {};
  return {local_address(probe).ip};
}

}  // namespace holdfast::core
