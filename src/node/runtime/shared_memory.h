#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "node/runtime/descriptor.h"

namespace holdfast::core {

// Memory that only its maker can write, and that others may map to read. It has no name, takes no
// room in /dev/shm, and is freed when the last of them has ended.
class SharedMemory {
 public:
  // Both return null if the system refuses. All pages are allocated at once, so no access can fail.
  static std::unique_ptr<SharedMemory> create(size_t bytes);
  static std::unique_ptr<SharedMemory> map_to_read(const Descriptor& file);

  SharedMemory(Descriptor file, std::span<std::byte> bytes)
      : file_(std::move(file)), bytes_(bytes) {}
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  [[nodiscard]] const Descriptor& file() const { return file_; }  // Only the writer keeps it.

 private:
  Descriptor file_;
  std::span<std::byte> bytes_;
};

// Keeps the calling thread's ID in a word for as long as both the mark and the thread exist. If the
// process dies, the kernel clears the ID before it closes the sockets. The word stays 0 where the
// kernel will not do that. The same thread must destroy the mark, and use no robust mutex
// meanwhile.
class LifeMark {
 public:
  explicit LifeMark(std::atomic<uint32_t>& word);
  LifeMark(const LifeMark&) = delete;
  LifeMark& operator=(const LifeMark&) = delete;
  ~LifeMark();

 private:
  struct Lists;
  std::atomic<uint32_t>& word_;
  std::unique_ptr<Lists> lists_;
};

}  // namespace holdfast::core
