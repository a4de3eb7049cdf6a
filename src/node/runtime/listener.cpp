#include "node/runtime/listener.h"

#include <algorithm>
#include <cerrno>

#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxStrangers = 32;
constexpr size_t kAcceptsPerSlice = 8;
constexpr Duration kRetryDelay = 10ms;

}  // namespace

Listener::Listener(Reactor& reactor, const Identity& identity, Descriptor socket)
    : reactor_(reactor),
      identity_(identity),
      socket_(std::move(socket)),
      port_(local_address(socket_).port) {
  if (!reactor_.watch(socket_, *this)) {
    throw StartError("cannot watch a socket (" + error_text(errno) +
                     "); raise fs.epoll.max_user_watches");
  }
}

void Listener::set_paused(bool paused) {
  if (std::exchange(paused_, paused)) on_events(EPOLLIN);
}

void Listener::on_events(uint32_t /*events*/) {
  if (!paused_ && !std::exchange(work_planned_, true)) reactor_.work_later(socket_);
}

size_t Listener::on_work() {
  work_planned_ = false;
  for (size_t count = 0; count < kAcceptsPerSlice && !paused_; ++count) {
    errno = EMFILE;
    Descriptor socket = make_room() ? accept_socket(socket_) : Descriptor();
    if (!socket) {
      const int error = errno;
      reactor_.note_failure(error);
      // After a failure such as EMFILE, epoll reports no new edge for the connections that still
      // wait.
      if (error != EAGAIN) retry_.set_after(kRetryDelay);
      return 0;
    }
    admit(std::move(socket));
  }
  on_events(EPOLLIN);
  return 0;
}

// Only connections with no signed hello are dropped, so a crowd of ranks cannot evict each other.
bool Listener::make_room() {
  const auto is_stranger = [](const ConnectionPtr& each) { return each->is_stranger(); };
  const auto strangers = static_cast<size_t>(std::ranges::count_if(unproven_, is_stranger));
  if (strangers >= kMaxStrangers || (strangers > 0 && reactor_.socket_count() >= allowance_)) {
    unproven_.erase(std::ranges::find_if(unproven_, is_stranger));
  }
  return reactor_.socket_count() < allowance_;
}

void Listener::admit(Descriptor socket) {
  const auto entry =
      unproven_.insert(unproven_.end(), Connection::accept(reactor_, identity_, std::move(socket)));
  Connection& connection = **entry;
  connection.on.ended = [this, entry](Ending) { unproven_.erase(entry); };
  connection.on.opened = [this, entry] {
    ConnectionPtr proven = std::move(*entry);
    unproven_.erase(entry);
    proven->on = {};
    if (on_connection) on_connection(std::move(proven));
  };
  // A rank's hello has arrived by now, as the kernel holds a connection back until it has data.
  static_cast<Watcher&>(connection).on_events(EPOLLIN);
}

}  // namespace holdfast::core
