#pragma once

#include <sched.h>

#include <string>

namespace holdfast::core {

// A set of processors, by the kernel's numbers.
class Cores {
 public:
  static constexpr int kMost = CPU_SETSIZE;

  static Cores of_process(pid_t id);  // Those of its first thread. None if it is gone.
  static Cores of_this_thread() { return of_process(0); }
  // Those to which a thread could move. A cgroup limits that, and a launcher's binding does not.
  static Cores allowed();

  void add(int core) { CPU_SET(core, &set_); }
  void add(const Cores& others) { CPU_OR(&set_, &set_, &others.set_); }
  [[nodiscard]] bool has(int core) const { return CPU_ISSET(core, &set_); }
  [[nodiscard]] int count() const { return CPU_COUNT(&set_); }
  [[nodiscard]] bool empty() const { return count() == 0; }
  [[nodiscard]] Cores without(const Cores& others) const;
  [[nodiscard]] std::string text() const;  // "0-3,8"
  [[nodiscard]] const cpu_set_t& raw() const { return set_; }
  bool operator==(const Cores& other) const { return CPU_EQUAL(&set_, &other.set_); }

  // Does nothing if there are none, or if the system refuses. Safe between fork and exec.
  void move_this_thread() const;

 private:
  cpu_set_t set_{};
};

}  // namespace holdfast::core
