#include "node/runtime/ack_saver.h"

#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

// The kernel's delay of 40 ms may have ended by then, as a message is read some time after it came.
constexpr Duration kAckMayHaveGone = 30ms;
// Each peek copies the bytes that were left again.
constexpr size_t kMostLeftBytes = 2048;
// The sender's congestion window counts segments, however small, and must not run out. A read has
// had at least one segment, and a frame at most one.
constexpr uint32_t kReadsPerAck = 4;
constexpr uint32_t kFramesPerAck = 9;

}  // namespace

ssize_t AckSaver::peek(std::span<char>& buffer) {
  const ssize_t result = recv(socket_.get(), buffer.data(), buffer.size(), MSG_PEEK);
  if (result <= 0) return result;
  const size_t known = std::exchange(peeked_, static_cast<size_t>(result));
  if (known == peeked_) {
    errno = EAGAIN;
    return -1;
  }
  buffer = buffer.subspan(known);
  ++reads_;
  last_heard_ = reactor_.now();
  heard_last_ = true;
  plan_reminder();
  return static_cast<ssize_t>(peeked_ - known);
}

bool AckSaver::consume_if_due() {
  const bool awaits_answer =
      heard_last_ && reads_ < kReadsPerAck && frames_ < kFramesPerAck && peeked_ <= kMostLeftBytes;
  return awaits_answer || consume();
}

// With MSG_TRUNC, TCP writes nothing to the buffer.
bool AckSaver::consume() {
  reads_ = frames_ = 0;
  if (peeked_ == 0) return true;
  const ssize_t result = recv(socket_.get(), reactor_.scratch().data(), peeked_, MSG_TRUNC);
  if (result > 0) peeked_ -= static_cast<size_t>(result);
  return peeked_ == 0;
}

void AckSaver::on_sent() {
  has_sent_ = true;
  if (std::exchange(heard_last_, false) && reactor_.now() >= last_heard_ + kAckMayHaveGone) {
    delay_acks(socket_);
  }
}

void AckSaver::on_reminder() {
  reminder_planned_ = false;
  if (reactor_.now() < last_heard_ + Reactor::kReminderDelay) return plan_reminder();
  consume();  // An idle socket must not hold on to the kernel's buffers.
  if (!heard_last_ || !has_sent_) return;
  heard_last_ = has_sent_ = false;
  delay_acks(socket_);
}

void AckSaver::plan_reminder() {
  if (!std::exchange(reminder_planned_, true)) reactor_.remind_later(socket_);
}

}  // namespace holdfast::core
