#pragma once

#include <sys/epoll.h>

#include <memory>
#include <span>

namespace holdfast::core {

// Waits and reads through Asio, in the shape that the reactor expects of epoll.
class AsioPoller {
 public:
  AsioPoller();
  ~AsioPoller();

  void watch(int descriptor);
  void forget(int descriptor);
  void await_room(int descriptor);
  ssize_t receive(int descriptor, std::span<char> buffer);
  size_t wait(std::span<epoll_event> events, bool block);
  void wake();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::core
