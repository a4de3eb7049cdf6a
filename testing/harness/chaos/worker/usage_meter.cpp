#include "testing/harness/chaos/worker/usage_meter.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include "testing/harness/history/history_file.h"
#include "testing/harness/load/resources.h"

namespace holdfast::harness {

Usage UsageMeter::read(uint64_t messages) {
  const Time now = wall_time();
  const Duration processor = processor_time() - processor_;
  const uint64_t bytes = read_sockets();
  processor_ = processor_time();  // The reading itself is not charged.
  return {now - std::exchange(read_at_, now), processor,
          messages - std::exchange(messages_, messages), bytes};
}

// Misses what a socket sent between the last reading and being closed.
uint64_t UsageMeter::read_sockets() {
  std::map<ino_t, uint64_t> before = std::exchange(sent_, {});
  uint64_t bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    tcp_info info{};
    socklen_t length = sizeof info;
    struct stat file {};
    if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length) != 0 ||
        fstat(descriptor, &file) != 0) {
      continue;
    }
    const uint64_t sent = sent_[file.st_ino] = info.tcpi_bytes_acked;
    bytes += sent - std::min(sent, before[file.st_ino]);
  }
  return bytes;
}

}  // namespace holdfast::harness
