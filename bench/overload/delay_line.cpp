#include "bench/overload/delay_line.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <vector>

namespace holdfast::bench {

DelayLine::DelayLine(std::chrono::microseconds delay)
    : device_(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)) {
  ifreq request{};
  std::ranges::copy(std::string_view("delay"), std::begin(request.ifr_name));
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (device_ < 0 || ioctl(device_, TUNSETIFF, &request) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot make a TUN device");
  }
  thread_ = std::thread([this, delay] { run(delay); });
}

DelayLine::~DelayLine() {
  stopping_ = true;
  thread_.join();
  close(device_);
}

void DelayLine::run(std::chrono::microseconds delay) {
  using Clock = std::chrono::steady_clock;
  // A network does not wait for a processor. Without the right to say so, delays only vary more.
  setpriority(PRIO_PROCESS, gettid(), -15);
  prctl(PR_SET_TIMERSLACK, 1000);
  std::deque<std::pair<Clock::time_point, std::string>> held;
  std::vector<char> buffer(size_t{1} << 16);
  while (!stopping_) {
    const std::chrono::nanoseconds longest = std::chrono::milliseconds(100);
    const auto wait =
        held.empty() ? longest : std::clamp(held.front().first - Clock::now(), {}, longest);
    pollfd readable{device_, POLLIN, 0};
    const timespec timeout{0, wait.count()};
    ppoll(&readable, 1, &timeout, nullptr);
    for (int taken = 0; taken < 16; ++taken) {
      const ssize_t size = read(device_, buffer.data(), buffer.size());
      if (size <= 0) break;
      held.emplace_back(Clock::now() + delay, std::string(buffer.data(), size));
    }
    for (; !held.empty() && held.front().first <= Clock::now(); held.pop_front()) {
      std::ignore = write(device_, held.front().second.data(), held.front().second.size());
    }
  }
}

}  // namespace holdfast::bench
