#include "command/batch/pulse_inbox.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "node/runtime/local_socket.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

constexpr core::Duration kStoppedAfter = std::chrono::seconds(2);
constexpr core::Duration kWaitEndsAfter = std::chrono::seconds(2);
// In a longer gap between two looks this process did not run either, as in a suspended job.
constexpr core::Duration kLongestGap = std::chrono::milliseconds(250);

}  // namespace

void PulseInbox::listen(const std::string& turn) {
  if (!listener_) listener_ = core::listen_locally(core::name_of_pulse_socket(turn));
}

void PulseInbox::count(const core::Pulse& pulse) {
  const uint32_t attempt = attempt_of(pulse.life);
  MemberSigns& sum = sums_[pulse.life.member];
  if (attempt < sum.attempt) return;
  if (attempt > sum.attempt) sum = {.attempt = attempt};
  sum.member = pulse.life.member;
  sum.progress += pulse.has_progressed ? 1 : 0;
  sum.waits += pulse.has_waited ? 1 : 0;
  sum.step = std::max(sum.step, pulse.step);
}

bool PulseInbox::read(Sender& sender) {
  std::array<char, 4096> buffer{};
  ssize_t got = 0;
  while ((got = recv(sender.link.get(), buffer.data(), buffer.size(), 0)) > 0) {
    sender.bytes.append(buffer.data(), got);
  }
  const bool is_open = got < 0 && errno == EAGAIN;
  for (core::PulseSize size = 0; sender.bytes.size() >= sizeof size;) {
    std::memcpy(&size, sender.bytes.data(), sizeof size);
    if (sender.bytes.size() < sizeof size + size) break;
    sender.last = core::decode<core::Pulse>(sender.bytes.substr(sizeof size, size));
    if (!sender.last) return false;
    sender.bytes.erase(0, sizeof size + size);
    sender.silence = {};
    if (sender.last->has_waited) sender.since_wait = {};
    count(*sender.last);
  }
  return is_open;
}

void PulseInbox::take_mail() {
  // That is all that can have waited, so another user's flood does not hold this up.
  for (int taken = 0; listener_ && taken <= SOMAXCONN; ++taken) {
    core::ExposedSocket link = listener_.accept();
    if (!link) break;
    const pid_t process = core::process_at(link);
    if (core::is_own_user_at(link)) senders_.push_back({std::move(link), process});
  }
  const Clock::time_point before = std::exchange(taken_, Clock::now());
  const auto gap = std::chrono::duration_cast<core::Duration>(taken_ - before);
  for (Sender& sender : senders_) {
    sender.silence += std::min(gap, kLongestGap);
    sender.since_wait += std::min(gap, kLongestGap);
  }
  senders_.remove_if([&](Sender& sender) { return !read(sender); });
}

std::vector<MemberSigns> PulseInbox::signs() const {
  std::map<uint32_t, MemberSigns> all = sums_;
  for (const Sender& sender : senders_) {
    if (!sender.last) continue;
    MemberSigns& signs = all.at(sender.last->life.member);
    if (attempt_of(sender.last->life) != signs.attempt) continue;
    if (sender.silence >= kStoppedAfter) {
      signs.stopped_process = sender.process;
      continue;
    }
    for (const core::AwaitedKey& key : sender.last->awaited) add_awaited(signs.awaited, key);
    const ProcessSigns own{sender.last->point, sender.since_wait < kWaitEndsAfter,
                           static_cast<uint32_t>(sender.process)};
    const auto is_alike = [&](const ProcessSigns& other) {
      return other.point == own.point && other.is_waiting == own.is_waiting;
    };
    if (std::ranges::none_of(signs.processes, is_alike)) signs.processes.push_back(own);
  }
  std::vector<MemberSigns> listed;
  listed.reserve(all.size());
  for (auto& [member, signs] : all) listed.push_back(std::move(signs));
  return listed;
}

}  // namespace holdfast::tools
