#include "node/runtime/activity_gauge.h"

#include <fmt/format.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "node/runtime/address.h"
#include "node/runtime/clock.h"
#include "node/runtime/descriptor.h"
#include "node/runtime/process_state.h"

namespace holdfast::core {
namespace {

// Many nodes may be probing this rank at once.
constexpr Duration kActivityStaysFresh = std::chrono::milliseconds(2);
constexpr size_t kMostThreadsTimed = 256;

}  // namespace

// Callers' threads run the rank too. The one that runs it now stands for all since the last
// reading.
void ActivityGauge::read_thread(Time now) {
  ThreadTimes times{now};
  if (!(proc_file("/proc/thread-self/schedstat") >> times.ran_ns >> times.queued_ns)) return;
  if (threads_.size() > kMostThreadsTimed) threads_.clear();
  const auto [entry, is_new] = threads_.try_emplace(syscall(SYS_gettid), times);
  if (is_new) return;
  const ThreadTimes before = std::exchange(entry->second, times);
  const double share = std::chrono::duration<double>(now - read_at_) / (now - before.at);
  const auto in_us = [&](uint64_t ns) {
    return static_cast<uint64_t>(share * static_cast<double>(ns) / 1000);
  };
  last_.ran_us += in_us(times.ran_ns - std::min(before.ran_ns, times.ran_ns));
  last_.queued_us += in_us(times.queued_ns - std::min(before.queued_ns, times.queued_ns));
}

void ActivityGauge::find_interface(const Address& address) {
  const std::string label =
      is_loopback(address) ? "lo" : interface_with(address, host_interfaces()).name;
  interface_ = label.substr(0, label.find(':'));  // An alias is counted with its interface.
  ifreq request{};
  interface_.copy(std::data(request.ifr_name), IFNAMSIZ - 1);
  const Descriptor any([] { return socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); });
  if (ioctl(any.get(), SIOCGIFMTU, &request) == 0) last_.mtu = request.ifr_mtu;
}

void ActivityGauge::read_link() {
  std::istringstream devices = proc_file("/proc/thread-self/net/dev");
  const std::string heading = interface_ + ':';
  for (std::string word; devices >> word && word != heading;) {
  }
  std::array<uint64_t, 10> columns{};
  for (uint64_t& column : columns) devices >> column;
  if (!devices) return;
  last_.in = {columns[0], columns[1]};
  last_.out = {columns[8], columns[9]};
}

Activity ActivityGauge::read(const Address& address) {
  const Time now = read_clock();
  if (now < read_at_ + kActivityStaysFresh) return last_;
  if (interface_.empty()) find_interface(address);
  read_link();
  read_thread(now);
  read_at_ = now;
  last_.clock_us = read_at_.time_since_epoch() / std::chrono::microseconds(1);
  return last_;
}

}  // namespace holdfast::core
