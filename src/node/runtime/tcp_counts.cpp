// Apart from socket.cpp, as the kernel's header clashes with the C library's, which lacks these
// counts.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "node/runtime/socket.h"

namespace holdfast::core {

SentPackets sent_packets(const Descriptor& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups};
}

}  // namespace holdfast::core
