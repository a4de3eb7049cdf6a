#pragma once

#include <sys/types.h>

#include <span>

#include "node/runtime/reactor.h"

namespace holdfast::core {

// Lets TCP's acknowledgements ride on a connection's answers. Left alone, Linux sends one bare
// acknowledgement for every two or three small messages, and each costs what a message does.
// journal/packets.md has what each rule saves.
class AckSaver {
 public:
  AckSaver(Reactor& reactor, const Descriptor& socket) : reactor_(reactor), socket_(socket) {}

  // Like recv, but leaves the bytes in the socket: a read that empties it after two small segments
  // sends an acknowledgement, just before the answer that could have carried it. The bytes of
  // earlier peeks are cut from the front of `buffer`, and not counted. Call consume_if_due() first.
  ssize_t peek(std::span<char>& buffer);
  void on_frame() { ++frames_; }
  // Takes the peeked bytes out of the socket, as a plain read or a close needs. False if that
  // fails.
  bool consume();
  // The same, unless they are few and nothing has been sent since, as an answer may yet follow.
  bool consume_if_due();

  // Once a delayed acknowledgement has found no answer to ride on, the kernel sends later ones at
  // once. These two make it delay them again: for the answer to what was just sent, and for the
  // next request on a connection that has gone idle.
  void on_sent();
  void on_reminder();

 private:
  void plan_reminder();

  Reactor& reactor_;
  const Descriptor& socket_;
  size_t peeked_ = 0;
  uint32_t reads_ = 0;  // Of those bytes.
  uint32_t frames_ = 0;
  Time last_heard_;
  bool heard_last_ = true;  // Nothing has been sent since.
  bool has_sent_ = false;   // Since the connection was last idle. If not, delaying saves nothing.
  bool reminder_planned_ = false;
};

}  // namespace holdfast::core
