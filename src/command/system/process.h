#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/runtime/cores.h"

namespace holdfast::tools {

struct Launch {
  std::vector<std::string> command;
  std::map<std::string, std::string> environment;  // On top of our own.
  int network = -1;                                // A namespace to enter.
  int input = -1;                                  // /dev/null if none.
  int output = -1;                                 // For errors too. Our own if none.
  std::vector<std::string> hidden;  // Our variables that start with one of these are not passed on.
  // A process group to join, not one of its own. Only SIGKILL then reaches its descendants too.
  pid_t group = 0;
  core::Cores cores;                 // Those of the starting thread if none.
  bool may_leave_processes = false;  // Its group is spared if it exits with 0.
};

// The leader of a new process group, so that a wrapper script's children share its fate. It is
// killed with this object, or when the thread that started it ends.
class Process {
 public:
  explicit Process(const Launch& launch);  // Throws std::system_error if the program cannot run.
  // Runs `body` in a fork, which exits with 1 if that throws. Start no thread before it.
  explicit Process(const std::function<void()>& body);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() { finish(); }

  [[nodiscard]] pid_t id() const { return id_; }
  void signal(int number) const;
  // These return the status that waitpid gives. `finish` first kills whatever is left of the group.
  int wait();
  int finish();
  // As a shell gives it, once the process has ended. Does not wait.
  std::optional<int> exit_code();

 private:
  pid_t id_ = 0;  // 0 once it has been waited for.
  bool leads_group_ = true;
  bool may_leave_processes_ = false;
  std::string family_;  // If it does not; see kill_tree.
  std::optional<int> exit_code_;
};

int shell_code_of(int status);  // 128 + N for a death by signal N.

// Where this program's file was at the first call. Other hosts can run that.
std::string installed_program();
// Runs this very program on this host, also once an upgrade has replaced its file.
std::string own_program();

// Feeds `input` to a program and waits for it. Throws std::runtime_error if it fails.
void run_tool(Launch launch, const std::string& input);

}  // namespace holdfast::tools
