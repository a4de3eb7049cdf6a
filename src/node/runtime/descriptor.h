#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <string>

namespace holdfast::core {

// How many forks lie between this process and the one that first opened a Descriptor.
uint32_t fork_depth();

// The most descriptors that this process may have open.
size_t descriptor_limit();

std::string error_text(int error_number);

// An owned file descriptor, which a forked child closes at once. Otherwise a child would keep a
// dead rank's sockets open, and turn its crash into a silence.
class Descriptor {
 public:
  Descriptor() = default;
  // Takes what `create` returns. If that is negative, this is empty and errno is as it was left.
  // `create` runs under a lock, and must not wait.
  explicit Descriptor(absl::FunctionRef<int()> create);
  // The same for a file that has just been opened. It is also closed outside the lock on
  // descriptors, so that a stalled file system never holds up a fork or a socket.
  static Descriptor of_file(int opened);
  Descriptor(Descriptor&& other) noexcept;
  Descriptor& operator=(Descriptor&& other) noexcept;
  ~Descriptor() { reset(); }

  void reset();
  [[nodiscard]] int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 protected:
  [[nodiscard]] bool is_open() const;  // In this process, which may be a forked child.
  // The caller closes the number, which a child that is forked meanwhile keeps.
  int release();

 private:
  int number_ = -1;
  uint32_t depth_ = 0;
  bool is_file_ = false;
};

// Like openat, but repeated after a signal, and closed on exec.
int open_at(int directory, const char* name, int flags);
// The same for reading. It waits for a file that is busy, but not for a FIFO in its place.
int open_to_read(int directory, const char* name);

}  // namespace holdfast::core
