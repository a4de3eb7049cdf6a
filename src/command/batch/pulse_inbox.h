#pragma once

#include <chrono>
#include <list>
#include <map>

#include "command/batch/roster.h"

namespace holdfast::tools {

// Takes the pulses of the members' processes on this node, and sums them for its report.
class PulseInbox {
 public:
  void listen(const std::string& turn);  // Call it again if another process may have had the name.
  void take_mail();                      // Call it several times a second.
  [[nodiscard]] std::vector<MemberSigns> signs() const;

 private:
  using Clock = std::chrono::steady_clock;
  struct Sender {
    core::ExposedSocket link;
    pid_t process = 0;
    std::string bytes;
    std::optional<core::Pulse> last;
    core::Duration silence{};
    core::Duration since_wait = std::chrono::hours(1);
  };

  bool read(Sender& sender);  // False once the process has gone.
  void count(const core::Pulse& pulse);

  core::ExposedSocket listener_;
  std::list<Sender> senders_;
  std::map<uint32_t, MemberSigns> sums_;  // By member, of its newest attempt.
  Clock::time_point taken_ = Clock::now();
};

}  // namespace holdfast::tools
