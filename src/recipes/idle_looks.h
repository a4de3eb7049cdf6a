#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <utility>

#include "recipes/call_mutex.h"

namespace holdfast::core {

// A process's calls of `latest` on one name that no put has followed.
struct IdleLook {
  uint32_t count = 0;
  uint64_t ticket = 0;  // Of the last, if that has one.
};

// Passes them on from a handle that is freed to the next, so that a process which polls through a
// new handle each time is still one reader. Thread-safe.
class IdleLooks {
 public:
  void take_over(const std::string& name, IdleLook& into) {
    const std::scoped_lock lock(mutex_);
    if (by_name_.size() >= kMostNames && !by_name_.contains(name)) return;
    IdleLook& left = by_name_[name];
    if (into.count == 0) into = std::exchange(left, {});
  }

  void leave(const std::string& name, IdleLook look) {
    const std::scoped_lock lock(mutex_);
    const auto entry = by_name_.find(name);
    if (entry != by_name_.end() && look.count > entry->second.count) entry->second = look;
  }

  // The last ticket for each name on which this process has not gone on to put, or else 0.
  void hold(const std::string& name, uint64_t ticket) {
    const std::scoped_lock lock(mutex_);
    if (held_.size() < kMostNames || held_.contains(name)) held_[name] = ticket;
  }

  // This process may be one of the model's, even if it closes its store.
  void note_read(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    if (held_.contains(name)) read_.insert(name);
  }

  [[nodiscard]] bool has_read(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    return read_.contains(name);
  }

  uint64_t held(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    const auto found = held_.find(name);
    return found != held_.end() ? found->second : 0;
  }

  // For the calls that say whether this process has a handle.
  CallMutex& freeing() { return freeing_; }

  // The ticket that is on record as that of a freed handle, or 0.
  uint64_t freed(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    const auto found = freed_.find(name);
    return found != freed_.end() ? found->second : 0;
  }

  void set_freed(const std::string& name, uint64_t ticket) {
    const std::scoped_lock lock(mutex_);
    freed_.erase(name);
    if (ticket != 0) freed_[name] = ticket;
  }

  // Counts the process's handles that may put.
  void note_opened(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    ++handles_[name];
  }

  void note_gone(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    if (--handles_[name] == 0) handles_.erase(name);
  }

  [[nodiscard]] bool has_one_handle(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    return handles_[name] == 1;
  }

  // The ticket is 0 where this process has read a part.
  std::map<std::string, uint64_t> take_held() {
    const std::scoped_lock lock(mutex_);
    for (const std::string& name : std::exchange(read_, {})) held_[name] = 0;
    return std::exchange(held_, {});
  }

 private:
  static constexpr size_t kMostNames = 65536;

  CallMutex freeing_;
  std::mutex mutex_;
  std::map<std::string, IdleLook> by_name_;
  std::map<std::string, uint64_t> held_;
  std::set<std::string> read_;
  std::map<std::string, uint64_t> freed_;
  std::map<std::string, size_t> handles_;
};

}  // namespace holdfast::core
