#include "runtime/ack_saver.h"

#include <sys/socket.h>

#include <utility>

#include "runtime/socket.h"

namespace holdfast::core {
namespace {

// The kernel's delay of 40 ms may have ended by then, as a message is read some time after it came.
constexpr Duration kAckMayHaveGone = 30ms;

}  // namespace

ssize_t AckSaver::peek(std::span<char> buffer) {
  const ssize_t result = recv(socket_.get(), buffer.data(), buffer.size(), MSG_PEEK);
  if (result <= 0) return result;
  peeked_ = static_cast<size_t>(result);
  last_heard_ = reactor_.now();
  heard_last_ = true;
  plan_reminder();
  return result;
}

// With MSG_TRUNC, TCP writes nothing to the buffer.
bool AckSaver::consume() {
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
  if (!heard_last_ || !has_sent_) return;
  if (reactor_.now() < last_heard_ + Reactor::kReminderDelay) return plan_reminder();
  heard_last_ = has_sent_ = false;
  delay_acks(socket_);
}

void AckSaver::plan_reminder() {
  if (!std::exchange(reminder_planned_, true)) reactor_.remind_later(socket_);
}

}  // namespace holdfast::core
