#pragma once

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstdint>

#include "command/system/files.h"

namespace holdfast::bench {

using tools::checked;
using tools::Descriptor;

inline sockaddr_in loopback_address(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

inline Descriptor connect_to(const sockaddr_in& address) {
  Descriptor descriptor(checked(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  checked(connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
          "connect");
  const int on = 1;
  checked(setsockopt(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
  return descriptor;
}

inline Descriptor connect_loopback(uint16_t port) { return connect_to(loopback_address(port)); }

}  // namespace holdfast::bench
