#include "command/system/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>

#include "command/system/files.h"
#include "command/system/process_tree.h"
#include "node/runtime/handshake.h"

namespace holdfast::tools {
namespace {

constexpr const char* kRunningProgram = "/proc/self/exe";

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_of(const Launch& launch, const std::string& family) {
  std::map<std::string, std::string> changes = launch.environment;
  if (!family.empty()) changes[kFamilyVariable] = family;
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string text = *entry;
    const auto hides = [&](const std::string& start) { return text.starts_with(start); };
    if (std::ranges::any_of(launch.hidden, hides)) continue;
    if (!changes.contains(text.substr(0, text.find('=')))) entries.push_back(text);
  }
  for (const auto& [name, value] : changes) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

// The child must not free a message: a sanitizer's allocator may have been locked at the fork.
pid_t checked_fork() {
  const pid_t id = fork();
  if (id < 0) checked(id, "cannot start another process");
  return id;
}

// Runs in the child. The parent may have died before the request to follow it took effect.
bool follow_parent(pid_t parent, pid_t group) {
  return setpgid(0, group) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent;
}

// Runs between fork and exec, so it may not allocate. Returns only on failure.
void turn_into(const Launch& launch, pid_t parent, char** arguments, char** environment) {
  sigset_t none;
  sigemptyset(&none);
  if (pthread_sigmask(SIG_SETMASK, &none, nullptr) != 0 || !follow_parent(parent, launch.group))
    return;
  if (launch.network >= 0 && setns(launch.network, CLONE_NEWNET) != 0) return;
  const int input = launch.input >= 0 ? launch.input : open("/dev/null", O_RDONLY | O_CLOEXEC);
  if (dup2(input, STDIN_FILENO) < 0) return;
  if (launch.output >= 0 &&
      (dup2(launch.output, STDOUT_FILENO) < 0 || dup2(launch.output, STDERR_FILENO) < 0)) {
    return;
  }
  launch.cores.move_this_thread();
  execvpe(arguments[0], arguments, environment);
}

}  // namespace

Process::Process(const Launch& launch)
    : leads_group_(launch.group == 0),
      may_leave_processes_(launch.may_leave_processes),
      family_(leads_group_ ? "" : std::to_string(core::random_number())) {
  std::vector<std::string> command = launch.command;
  std::vector<std::string> environment = environment_of(launch, family_);
  std::vector<char*> arguments = pointers_to(command);
  std::vector<char*> variables = pointers_to(environment);

  // A successful exec closes the pipe; a failed one sends its errno first.
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  const Descriptor reader(ends[0]);
  Descriptor writer(ends[1]);
  const pid_t parent = getpid();
  id_ = checked_fork();
  if (id_ == 0) {
    turn_into(launch, parent, arguments.data(), variables.data());
    const int error = errno;
    _exit(write(writer.get(), &error, sizeof error) < 0 ? 126 : 127);
  }
  writer = Descriptor();
  int error = 0;
  if (TEMP_FAILURE_RETRY(read(reader.get(), &error, sizeof error)) > 0) {
    wait();
    throw std::system_error(error, std::generic_category(),
                            fmt::format("cannot run {:?}", command.front()));
  }
}

Process::Process(const std::function<void()>& body) {
  const pid_t parent = getpid();
  id_ = checked_fork();
  if (id_ != 0) {
    setpgid(id_, id_);  // Here too, so that a signal finds the group before the child has run.
    return;
  }
  try {
    if (follow_parent(parent, /*group=*/0)) body();
    _exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    _exit(1);
  }
}

void Process::signal(int number) const {
  if (id_ == 0) return;
  if (!leads_group_ && number == SIGKILL) return kill_tree(id_, family_);
  kill(leads_group_ ? -id_ : id_, number);
}

int Process::wait() {
  int status = 0;
  if (id_ != 0) TEMP_FAILURE_RETRY(waitpid(id_, &status, 0));
  id_ = 0;
  return status;
}

// Until the leader is waited for its number cannot be reused, so the group is killed first.
int Process::finish() {
  signal(SIGKILL);
  return wait();
}

std::optional<int> Process::exit_code() {
  siginfo_t ended{};
  // The stops of a child that an ExitGuard traces are reported too.
  if (id_ != 0 && waitid(P_PID, id_, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 &&
      ended.si_pid != 0 && ended.si_code != CLD_TRAPPED) {
    const bool spares_group = may_leave_processes_ && ended.si_status == 0;
    exit_code_ = shell_code_of(leads_group_ && !spares_group ? finish() : wait());
  }
  return exit_code_;
}

int shell_code_of(int status) {
  constexpr int kSignalBase = 128;
  return WIFSIGNALED(status) ? kSignalBase + WTERMSIG(status) : WEXITSTATUS(status);
}

std::string installed_program() {
  static const std::string path = std::filesystem::read_symlink(kRunningProgram);
  return path;
}

// By its path where that will do, as a process is listed under its file's name.
std::string own_program() {
  std::error_code missing;
  const std::string path = installed_program();
  return std::filesystem::equivalent(path, kRunningProgram, missing) ? path : kRunningProgram;
}

void run_tool(Launch launch, const std::string& input) {
  const Descriptor file(checked(memfd_create("input", MFD_CLOEXEC), "cannot make a memory file"));
  checked(pwrite(file.get(), input.data(), input.size(), 0), "cannot fill a memory file");
  launch.input = file.get();
  if (Process(launch).wait() != 0) {
    throw std::runtime_error(fmt::format("`{}` failed", fmt::join(launch.command, " ")));
  }
}

}  // namespace holdfast::tools
