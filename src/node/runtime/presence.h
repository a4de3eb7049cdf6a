#pragma once

#include <string>

#include "node/runtime/exposed_socket.h"

namespace holdfast::core {

// A name that this process holds on its host until it ends, however it ends.
class Presence {
 public:
  // The name has at most 100 bytes. If another process of this user holds it, this one does not.
  explicit Presence(const std::string& name);
  [[nodiscard]] bool is_held() const { return static_cast<bool>(socket_); }  // By this process.

 private:
  ExposedSocket socket_;
};

// Whether a process of this user holds a name. Any user can take one, so its owner is checked.
class PresenceWatch {
 public:
  explicit PresenceWatch(std::string name) : name_(std::move(name)) {}
  [[nodiscard]] bool exists() const;
  // Where a user namespace shows all users under this one's ID, any of them counts.
  [[nodiscard]] bool may_exist() const;
  // The holder, if `directory` is proved to be the same one for it, and otherwise 0. Processes with
  // private mounts may share a path and not a directory.
  [[nodiscard]] pid_t holder_that_shares(const std::string& directory) const;

 private:
  std::string name_;
  mutable ExposedSocket link_;  // To the holder, which never accepts it. So there is only ever one.
};

}  // namespace holdfast::core
