#pragma once

#include <map>
#include <mutex>
#include <string>
#include <utility>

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
  // Returns whether this is the process's first look at the name.
  bool take_over(const std::string& name, IdleLook& into) {
    const std::scoped_lock lock(mutex_);
    if (by_name_.size() >= kMostNames && !by_name_.contains(name)) return false;
    const auto [entry, is_first] = by_name_.try_emplace(name);
    if (into.count == 0) into = std::exchange(entry->second, {});
    return is_first;
  }

  void leave(const std::string& name, IdleLook look) {
    const std::scoped_lock lock(mutex_);
    const auto entry = by_name_.find(name);
    if (entry != by_name_.end() && look.count > entry->second.count) entry->second = look;
  }

  // The last ticket for each name on which this process has not gone on to put. 0 forgets it.
  void hold(const std::string& name, uint64_t ticket) {
    const std::scoped_lock lock(mutex_);
    held_.erase(name);
    if (ticket != 0 && by_name_.contains(name)) held_[name] = ticket;
  }

  std::map<std::string, uint64_t> take_held() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(held_, {});
  }

 private:
  static constexpr size_t kMostNames = 65536;

  std::mutex mutex_;
  std::map<std::string, IdleLook> by_name_;
  std::map<std::string, uint64_t> held_;
};

}  // namespace holdfast::core
