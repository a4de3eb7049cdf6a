#pragma once

#include "node/runtime/descriptor.h"

namespace holdfast::core {

// A Unix socket through which a stranger may have passed descriptors. Their last close can block
// for as long as the stranger likes, so a socket with unread bytes is closed on a thread of its
// own.
class ExposedSocket : public Descriptor {
 public:
  using Descriptor::Descriptor;
  ExposedSocket() = default;
  ExposedSocket(ExposedSocket&&) noexcept = default;
  ExposedSocket& operator=(ExposedSocket&& other) noexcept;
  ~ExposedSocket() { close(); }

  // Of a listener. Empty if nobody waits, or while too many closes are blocked.
  [[nodiscard]] ExposedSocket accept() const;
  void close();

 private:
  using Descriptor::reset;
  [[nodiscard]] ExposedSocket next_in_backlog() const;
  [[nodiscard]] bool has_bytes_left() const;
};

}  // namespace holdfast::core
