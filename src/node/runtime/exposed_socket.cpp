#include "node/runtime/exposed_socket.h"

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>

#include "node/runtime/thread.h"

namespace holdfast::core {
namespace {

constexpr int kMostBlockedCloses = 8;
std::atomic<int> closes_under_way = 0;

void close_aside(int first, int second = -1) noexcept {
  const auto close_both = [=] {
    ::close(first);
    if (second >= 0) ::close(second);
    --closes_under_way;
  };
  ++closes_under_way;
  try {
    Thread("holdfast-close", close_both).detach();
  } catch (const std::exception&) {
    close_both();
  }
}

}  // namespace

ExposedSocket& ExposedSocket::operator=(ExposedSocket&& other) noexcept {
  close();
  Descriptor::operator=(std::move(other));
  return *this;
}

ExposedSocket ExposedSocket::accept() const {
  return closes_under_way < kMostBlockedCloses ? next_in_backlog() : ExposedSocket();
}

ExposedSocket ExposedSocket::next_in_backlog() const {
  return ExposedSocket(
      [&] { return accept4(get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); });
}

// After this, neither bytes nor connections can arrive.
bool ExposedSocket::has_bytes_left() const {
  shutdown(get(), SHUT_RD);
  int bytes = 0;
  return ioctl(get(), FIONREAD, &bytes) == 0 && bytes > 0;
}

// A listener gives its name up before it closes what is in its backlog.
void ExposedSocket::close() {
  if (is_open() && has_bytes_left()) close_aside(release());
  while (is_open()) {
    ExposedSocket waiting = next_in_backlog();
    if (!waiting) break;
    if (waiting.has_bytes_left()) close_aside(release(), waiting.release());
  }
  Descriptor::reset();
}

}  // namespace holdfast::core
