#include "command/batch/hosts/agent.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <csignal>
#include <list>

#include "command/batch/allocation.h"
#include "command/batch/final_save.h"
#include "command/batch/hosts/inheritance.h"
#include "command/batch/hosts/member_process.h"
#include "command/batch/signal_relay.h"
#include "command/system/say.h"

namespace holdfast::tools {
namespace {

// Starts a host's tasks, passes signals on to them, and sees to it that nothing outlasts the job.
class Agent {
 public:
  Agent(Noticeboard board, const Orders& orders, const std::string& host)
      : board_(std::move(board)), host_(host) {
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    // logind may end a session by SIGTERM and SIGHUP together, and the ranks must live to be saved.
    static_cast<void>(std::signal(SIGHUP, SIG_IGN));
    // The remote command's own output would block once its other end has gone silent.
    const std::filesystem::path log = board_.job_directory() / "launch.out";
    const Descriptor output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
    if (orders.members > 0) leave_host_variables(board_);
    Launch task{.command = {own_program(), "launch", "--board", board_.path()},
                .environment = variables_on_host(orders.on_hosts, present_variables()),
                .output = output.get(),
                .hidden = {""}};
    task.environment[kHostVariable] = host;
    for (const auto& [name, tasks] : orders.on_hosts.hosts) {
      for (uint32_t seat = 0; name == host && seat < (orders.members > 0 ? 1 : tasks); ++seat) {
        task.environment[kSeatVariable] = std::to_string(seat);
        tasks_.emplace_back(task);
      }
    }
  }

  int run() {
    constexpr timespec kTick{.tv_sec = 0, .tv_nsec = 100'000'000};
    int highest = 0;
    for (Clock::time_point next_look; !tasks_.empty() && Clock::now() < kill_at_;) {
      const int signal = sigtimedwait(&signals_, nullptr, &kTick);
      if (signal == SIGTERM) {
        terminate();
      } else if (signal > 0 && signal != SIGHUP) {  // That is only the end of the remote command.
        for (const Process& task : tasks_) task.signal(signal);
      }
      tasks_.remove_if([&](Process& task) {
        const std::optional<int> code = task.exit_code();
        highest = std::max(highest, code.value_or(0));
        return code.has_value();
      });
      if (Clock::now() < next_look) continue;
      next_look = Clock::now() + kLookAtBoard;
      look_at_board();
    }
    tasks_.clear();
    signal_members(board_, SIGKILL, is_any);
    return highest;
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::seconds kLookAtBoard{1};

  static bool is_any(uint32_t /*member*/, uint32_t /*attempt*/) { return true; }

  void terminate() {
    if (kill_at_ != Clock::time_point::max()) return;
    kill_at_ = Clock::now() + kTimeToEnd;
    for (const Process& task : tasks_) task.signal(SIGTERM);
    std::ignore = board_.raise(Noticeboard::ending_flag(host_));
    signal_members(board_, SIGTERM, is_any);
  }

  void look_at_board() {
    has_started_ = has_started_ || board_.roster();
    const bool is_cancelled = board_.is_raised(Noticeboard::kCancelled);
    if (is_cancelled && has_started_ && !board_.is_raised(Noticeboard::kSuperseded)) {
      terminate();
      if (save_.look()) kill_at_ = Clock::now() + kTimeToEnd;
    } else if (is_cancelled || (!has_started_ && Clock::now() > began_ + 2 * kTimeToStart)) {
      kill_at_ = {};
    }
  }

  const Noticeboard board_;
  const std::string host_;
  SaveWatch save_{board_};
  const sigset_t signals_ = relayed_signals();
  const Clock::time_point began_ = Clock::now();
  std::list<Process> tasks_;
  bool has_started_ = false;  // The script has posted a roster. It may die before that.
  Clock::time_point kill_at_ = Clock::time_point::max();
};

// Returns only if it cannot.
int become(std::vector<std::string> command) {
  constexpr int kNoSuchProgram = 127;
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  execvp(arguments[0], arguments.data());
  const std::string cause = std::generic_category().message(errno);
  say("holdfast: cannot run {:?}: {}\n", command.front(), cause);
  return kNoSuchProgram;
}

// Stands for rsh, as MPICH's launcher quotes for a shell, and pbs_tmrsh has none.
int act_as_remote_shell(const HostOrders& orders, std::span<const std::string> words) {
  if (words.size() < 2 || !is_plain_name(words[0]))
    throw std::invalid_argument("MPI's launcher has given no host and command");
  const std::string line = fmt::format("{}", fmt::join(words.subspan(1), " "));
  return become(fill_in(orders.remote, {{"{host}", words[0]}}, {"/bin/sh", "-c", line}));
}

// The job ends only once its successor has been accepted.
int hand_on(const Noticeboard& board, const HostOrders& orders) {
  std::ignore = board.raise(Noticeboard::kHandedOn);
  if (!orders.resubmit.empty()) {
    const Launch submit{.command = orders.resubmit,
                        .environment = {orders.inherited.begin(), orders.inherited.end()},
                        .hidden = {"HOLDFAST_"},
                        .may_leave_processes = true};
    absl::Cleanup take_back = [&] { board.lower(Noticeboard::kHandedOn); };
    Errand errand(submit);
    if (!errand.await()) {
      say("--resubmit {}: {}\n", errand.exit_code() ? "has failed" : "has not returned",
          errand.output());
      return 1;
    }
    std::move(take_back).Cancel();
  }
  return board.raise(Noticeboard::kCancelled) || board.is_raised(Noticeboard::kCancelled) ? 0 : 1;
}

}  // namespace

int run_ticket(const Ticket& ticket, std::span<const std::string> words) {
  const Noticeboard board(ticket.board);
  const std::optional<Orders> orders = board.orders();
  if (!orders) {
    throw std::runtime_error(fmt::format(
        "this host cannot read {:?}; launch the job from a directory that all hosts share",
        ticket.board));
  }
  std::filesystem::current_path(orders->on_hosts.working_directory);
  take_umask_and_limits(orders->on_hosts);
  if (ticket.job == Ticket::Job::kAgent) return Agent(board, *orders, ticket.host).run();
  if (ticket.job == Ticket::Job::kHandOn) return hand_on(board, orders->on_hosts);
  if (ticket.job == Ticket::Job::kRemoteShell) return act_as_remote_shell(orders->on_hosts, words);
  return run_member_process(board, *orders, ticket);
}

}  // namespace holdfast::tools
