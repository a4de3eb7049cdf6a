#include "client/policy/member_pulse.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "base/checksum.h"
#include "base/user_name.h"
#include "node/runtime/local_socket.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr std::chrono::milliseconds kPulsePeriod{250};
// A program may do a little between its waits for one key.
constexpr std::chrono::seconds kWaitEndsAfter{1};
constexpr size_t kMostArrivals = 1 << 16;

}  // namespace

std::string name_of_pulse_socket(const std::string& turn) {
  return fmt::format("holdfast-members/{:x}", hash_of(turn));
}

// The first is sent at once, as a process that is stopped before it would not be missed.
MemberPulse::MemberPulse(GuestLife life, const std::string& turn)
    : socket_name_(name_of_pulse_socket(turn)), next_{.life = life} {
  send();
  thread_ = Thread("hf-pulse", [this] {
    std::unique_lock lock(mutex_);
    while (!ended_.wait_for(lock, kPulsePeriod, [&] { return has_ended_; })) send();
  });
}

MemberPulse::~MemberPulse() {
  std::unique_lock lock(mutex_);
  has_ended_ = true;
  send();
  lock.unlock();
  ended_.notify_one();
}

void MemberPulse::note_progress() noexcept {
  const std::scoped_lock lock(mutex_);
  next_.has_progressed = true;
}

void MemberPulse::note_checkpoint(std::string_view series, std::optional<int64_t> step) noexcept {
  const uint64_t name = hash_of(series);
  const std::scoped_lock lock(mutex_);
  if (!next_.point || next_.point->series != name) next_.point = {name};
  next_.point->begun = step.value_or(SavePoint::kNone);
}

// A new step is sent at once, as the process may be about to crash.
void MemberPulse::note_stored(std::optional<int64_t> whole_step) noexcept {
  const std::scoped_lock lock(mutex_);
  next_.has_progressed = true;
  if (next_.point) next_.point->stored = next_.point->begun;
  if (whole_step && std::exchange(next_.step, whole_step) != whole_step) send();
}

void MemberPulse::note_waiting(std::string_view key) noexcept {
  const std::scoped_lock lock(mutex_);
  next_.has_waited = true;
  const Clock::time_point now = Clock::now();
  key = user_name_of(key);
  try {
    if (const auto wait = waits_.find(key); wait != waits_.end()) {
      wait->second.noted = now;
    } else if (!key.empty() && waits_.size() < kMostAwaitedKeys) {
      waits_.emplace(key, Wait{now, now});
    }
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): only the key's name is lost.
  }
}

// The slowest member finds all its keys there already, and has to be seen to advance too.
void MemberPulse::note_arrival(std::string_view key, uint64_t version) noexcept {
  const std::scoped_lock lock(mutex_);
  if (const auto wait = waits_.find(user_name_of(key)); wait != waits_.end()) waits_.erase(wait);
  if (arrivals_.size() >= kMostArrivals) arrivals_.clear();
  try {
    next_.has_progressed |= arrivals_.insert(hash_of(key) + version).second;
  } catch (const std::bad_alloc&) {
    next_.has_progressed = true;
  }
}

// What cannot be sent goes with the next pulse.
void MemberPulse::send() noexcept {
  const Clock::time_point now = Clock::now();
  std::erase_if(waits_, [&](const auto& each) { return now > each.second.noted + kWaitEndsAfter; });
  try {
    if (!link_) link_ = connect_locally(socket_name_);
    if (!link_) return;
    next_.awaited.clear();
    for (const auto& [key, wait] : waits_) {
      next_.awaited.push_back({key, std::chrono::duration_cast<Duration>(now - wait.began)});
    }
    const auto size = static_cast<PulseSize>(encoded_size(next_));
    const std::string bytes =
        std::string(reinterpret_cast<const char*>(&size), sizeof size) + encode(next_);
    const ssize_t sent = ::send(link_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (std::cmp_equal(sent, bytes.size())) {
      next_.has_progressed = next_.has_waited = false;
    } else if (sent >= 0 || errno != EAGAIN) {
      link_.close();
    }
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): as for a full socket.
  }
}

}  // namespace holdfast::core
