#include "command/batch/hosts/member_process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/checksum.h"
#include "command/batch/hosts/inheritance.h"
#include "command/batch/signal_relay.h"
#include "command/system/process_tree.h"
#include "command/system/say.h"
#include "node/runtime/address.h"
#include "node/runtime/handshake.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMemberMarkVariable = "HOLDFAST_LAUNCH_MARK";  // BOARD:MEMBER:ATTEMPT.
// For the launcher to pass on a failed process's last output, or for a process to follow it.
constexpr core::Duration kTimeForLastWords = std::chrono::seconds(2);
constexpr core::Duration kLookAtLauncher = std::chrono::milliseconds(50);

std::string mark_of(const Noticeboard& board) {
  return fmt::format("{:x}", core::hash_of(board.path().native()));
}

// It has an empty file for each process that has begun. An extension gives its exit code.
fs::path folder_of_processes(const Ticket& ticket) {
  return fs::path(ticket.board) / fmt::format("processes-{}-{:x}", ticket.member, ticket.start);
}

struct ProcessCount {
  uint32_t begun = 0;
  uint32_t done = 0;
  // The lowest, as a launcher may end the others by a signal.
  std::optional<int> failure;
};

ProcessCount count_processes(const fs::path& folder) {
  // A listing may have a file under both of its names.
  std::map<fs::path, std::optional<int>> codes;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    std::optional<int>& code = codes[file.stem()];
    if (int given = 0;
        file.has_extension() && absl::SimpleAtoi(file.extension().native().substr(1), &given)) {
      code = given;
    }
  }
  ProcessCount count{.begun = static_cast<uint32_t>(codes.size())};
  for (const auto& [process, code] : codes) {
    if (code == 0) {
      ++count.done;
    } else if (code) {
      count.failure = std::min(*code, count.failure.value_or(*code));
    }
  }
  return count;
}

// The work of a process must not be lost to a file system that fails for a while.
void tell_of_exit(const fs::path& file, int code) {
  for (std::error_code error;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    rename(file, fmt::format("{}.{}", file.native(), code), error);
    if (!error || error == std::errc::no_such_file_or_directory) return;
  }
}

// Each process opens the input itself, as under Slurm.
Descriptor open_input(const Orders& orders) {
  if (orders.input.empty()) return Descriptor();
  Descriptor input(open(orders.input.c_str(), O_RDONLY | O_CLOEXEC));
  if (input.get() < 0) {
    say("holdfast: a task gets no standard input, as its node cannot read {:?}\n", orders.input);
  } else {
    lseek(input.get(), static_cast<off_t>(orders.input_offset), SEEK_SET);
  }
  return input;
}

// Launchers make a process group for each process, and signal that. So a signal is passed on only
// if the program has left the group, as `timeout` does, or the launcher has made none.
int await_program(Process& program, const sigset_t& signals) {
  while (!program.exit_code()) {
    siginfo_t signal{};
    if (sigwaitinfo(&signals, &signal) < 0 || signal.si_signo == SIGCHLD) continue;
    const bool was_for_this_process = getpgrp() != getpid() && signal.si_pid == getppid();
    if (was_for_this_process || getpgid(program.id()) != getpgrp()) {
      kill(program.id(), signal.si_signo);
    }
  }
  return *program.exit_code();
}

int run_program(const Orders& orders, const Ticket& ticket) {
  constexpr int kNoSuchProgram = 127;
  sigset_t signals = relayed_signals();
  sigaddset(&signals, SIGCHLD);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, no exit code would be kept.
  std::signal(SIGHUP, SIG_DFL);   // An agent ignores it, for the sake of its ranks.
  const Descriptor input = open_input(orders);
  try {
    Process program(
        Launch{.command = orders.programs.at(orders.place_of(ticket.member).program).command,
               .input = input.get(),
               .group = getpgrp()});
    return await_program(program, signals);
  } catch (const std::system_error& error) {
    say("holdfast: {}\n", error.what());
    return kNoSuchProgram;
  }
}

}  // namespace

int run_member_process(const Noticeboard& board, const Orders& orders, const Ticket& ticket) {
  // Flux may have kept it in a queue.
  if (const auto roster = board.roster();
      roster && is_outdated(*roster, ticket.member, ticket.attempt)) {
    return 1;
  }
  Variables variables(ticket.variables.begin(), ticket.variables.end());
  // Only the program is started with the mark, so signal_members leaves this process to tell.
  variables[kMemberMarkVariable] =
      fmt::format("{}:{}:{}", mark_of(board), ticket.member, ticket.attempt);
  variables.merge(variables_under_mpi(orders.on_hosts, present_variables(),
                                      read_host_variables(board, core::host_name()),
                                      read_host_variables(board, ticket.host)));
  replace_variables(variables);
  const fs::path folder = folder_of_processes(ticket);
  if (!exists_afresh(folder)) return 1;  // The start has failed already.
  const fs::path file = folder / fmt::format("{:x}", core::random_number());
  create_file(file);
  const int code = run_program(orders, ticket);
  tell_of_exit(file, code);
  return code;
}

int watch_member_processes(const Launch& launcher, const Ticket& ticket, uint32_t least,
                           core::Duration period) {
  using Clock = std::chrono::steady_clock;
  const fs::path folder = folder_of_processes(ticket);
  create_directory(folder);
  const absl::Cleanup tidy = [&] {
    std::error_code ignored;
    remove_all(folder, ignored);
  };
  Process process(launcher);
  ProcessCount count;
  std::optional<int> code;
  std::optional<Clock::time_point> over_at;
  for (Clock::time_point next_look; !over_at || Clock::now() < *over_at;
       std::this_thread::sleep_for(kLookAtLauncher)) {
    code = process.exit_code();
    if (!code && Clock::now() < next_look) continue;
    next_look = Clock::now() + period;
    try {
      count = count_processes(folder);
    } catch (const fs::filesystem_error& error) {
      // The file system may recover, and the member must not die of it.
      if (error.code() != std::errc::no_such_file_or_directory) continue;
    }
    if (code && (count.failure || (count.done == count.begun && count.done >= least))) break;
    if (!over_at && (code || count.failure)) over_at = Clock::now() + kTimeForLastWords;
  }
  if (count.failure) return *count.failure;
  if (code != 0 || (count.done == count.begun && count.done >= least)) return code.value_or(1);
  say("holdfast: {:?} has exited with 0, but only {} of the member's {} processes were seen to\n",
      launcher.command.front(), count.done, std::max(count.begun, least));
  return 1;
}

bool is_outdated(const Roster& roster, uint32_t member, uint32_t attempt) {
  if (member >= roster.members.size()) return false;
  const MemberRun& run = roster.members[member];
  // A later attempt than the roster's may have begun already.
  return attempt < run.attempt || (attempt == run.attempt && run.is_given_up());
}

void signal_members(const Noticeboard& board, int signal,
                    const std::function<bool(uint32_t, uint32_t)>& picks) {
  const std::string own = mark_of(board);
  for (const Kin& kin : all_processes()) {
    const std::vector<std::string> mark =
        absl::StrSplit(variable_of(kin.id, kMemberMarkVariable), ':');
    uint32_t member = 0;
    uint32_t attempt = 0;
    if (mark.size() == 3 && mark[0] == own && absl::SimpleAtoi(mark[1], &member) &&
        absl::SimpleAtoi(mark[2], &attempt) && picks(member, attempt)) {
      kill(kin.id, signal);
    }
  }
}

}  // namespace holdfast::tools
