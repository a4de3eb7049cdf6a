#include <absl/strings/match.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>

#include "client/config/launcher.h"
#include "command/batch/hosts/agent.h"
#include "command/batch/hosts/flux_queue.h"
#include "command/batch/hosts/hosts.h"
#include "command/batch/hosts/member_process.h"
#include "node/runtime/address.h"
#include "node/runtime/handshake.h"

namespace holdfast::tools {
namespace {

class HostsScheduler final : public Scheduler {
 public:
  explicit HostsScheduler(Orders orders) : orders_(std::move(orders)) {}

  [[nodiscard]] std::string name() const override { return "the site's launcher"; }
  [[nodiscard]] std::filesystem::path submit_directory() const override {
    return orders_.on_hosts.working_directory;
  }
  [[nodiscard]] bool is_ending(const std::string& /*job*/) const override { return false; }

  [[nodiscard]] std::string own_node() const override {
    const std::string host = core::process_environment(kHostVariable);
    return host.empty() ? orders_.batch_node : host;
  }

  [[nodiscard]] Seat own_seat() const override {
    Seat seat{static_cast<uint32_t>(std::stoul("0" + core::process_environment(kSeatVariable)))};
    const std::string own = own_node();
    uint32_t first = 0;
    for (const auto& [host, share] : orders_.on_hosts.hosts) {
      const uint32_t tasks = orders_.members > 0 ? 1 : share;
      for (uint32_t task = 0; host == own && task < tasks; ++task)
        seat.tasks.push_back(first + task);
      first += tasks;
    }
    seat.is_on_first_node = own == orders_.on_hosts.hosts.front().first;
    return seat;
  }

  [[nodiscard]] Variables variables_of(uint32_t /*rank*/,
                                       const std::vector<uint32_t>& /*nodes_ranks*/,
                                       uint32_t /*size*/) const override {
    return {};
  }

  [[nodiscard]] bool has_controller() const override { return false; }

  // With no witness there is nobody to take over either.
  [[nodiscard]] Launch status_query(const std::string& witness) const override {
    if (witness.empty()) return {{"true"}};
    return {fill_in({"timeout", "--signal=KILL", "5"}, {},
                    fill_in(orders_.on_hosts.probe, {{"{host}", witness}}))};
  }

  // Only silence tells that a host is lost.
  [[nodiscard]] std::optional<JobStatus> read_status(Errand& ended_query) const override {
    if (ended_query.exit_code() != 0) return std::nullopt;
    JobStatus status{.state = "RUNNING"};
    for (const auto& [host, tasks] : orders_.on_hosts.hosts) status.nodes.push_back(host);
    return status;
  }

  [[nodiscard]] std::optional<JobStatus> fixed_times() const override {
    const HostOrders& given = orders_.on_hosts;
    if (given.time_limit == core::Duration{}) return std::nullopt;
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    return JobStatus{.time_left = given.ends_at - std::chrono::duration_cast<core::Duration>(now),
                     .time_limit = given.time_limit};
  }

  [[nodiscard]] std::string lack_of_status() const override {
    return "this host has failed to reach another";
  }

  [[nodiscard]] Launch requeue_command(const Noticeboard& board) const override {
    return {{own_program(), "launch", as_option({Ticket::Job::kHandOn, board.path()})}};
  }

  [[nodiscard]] std::optional<Launch> sign_of_life() const override { return std::nullopt; }

  [[nodiscard]] int run_step(const Noticeboard& board, const MemberStep& step) const override {
    const Ticket ticket{.job = Ticket::Job::kMemberProcess,
                        .board = board.path(),
                        .host = core::host_name(),
                        .member = step.member,
                        .attempt = step.attempt,
                        .variables = {step.variables.begin(), step.variables.end()},
                        .start = core::random_number()};
    const std::vector<std::string>& mpi = orders_.on_hosts.mpi;
    const uint32_t tasks = step.nodes.size() * step.tasks_per_node;
    const Launch launcher{fill_in(mpi,
                                  {{"{hosts}", fmt::format("{}", fmt::join(step.nodes, ","))},
                                   {"{nodes}", std::to_string(step.nodes.size())},
                                   {"{tasks}", std::to_string(tasks)},
                                   {"{tasks_per_node}", std::to_string(step.tasks_per_node)}},
                                  {installed_program(), "launch", as_option(ticket)}),
                          route_of_mpich(board)};
    const bool names_count = std::ranges::any_of(
        mpi, [](const std::string& word) { return absl::StrContains(word, "{tasks"); });
    return watch_member_processes(launcher, ticket, names_count ? tasks : 1, orders_.period);
  }

  void end_earlier_steps(const Noticeboard& board, uint32_t member) const override {
    if (std::filesystem::path(orders_.on_hosts.mpi.front()).filename() == "flux") {
      cancel_queued_starts(orders_.on_hosts.mpi.front(), board, member);
    }
  }

  // They hang in MPI, whose launcher may have gone with its node.
  void end_outdated_processes(const Noticeboard& board, const Roster& roster) const override {
    signal_members(board, SIGKILL, [&](uint32_t member, uint32_t attempt) {
      return is_outdated(roster, member, attempt);
    });
  }

  [[nodiscard]] bool await_controller() const override { return false; }

 private:
  // Left to itself, MPICH's launcher tries ssh, even in a PBS job. The user's own choice stands.
  [[nodiscard]] Variables route_of_mpich(const Noticeboard& board) const {
    const auto is_choice = [](const auto& variable) {
      return variable.first.starts_with("HYDRA_LAUNCHER") ||
             variable.first.starts_with("HYDRA_BOOTSTRAP");
    };
    const HostOrders& given = orders_.on_hosts;
    if (!given.routes_mpi || std::ranges::any_of(given.inherited, is_choice)) return {};
    return {{"HYDRA_LAUNCHER", "rsh"},
            {"HYDRA_LAUNCHER_EXEC", installed_program()},
            {"HYDRA_LAUNCHER_EXTRA_ARGS",
             fmt::format("launch {} --", as_option({Ticket::Job::kRemoteShell, board.path()}))}};
  }

  const Orders orders_;
};

}  // namespace

std::unique_ptr<Scheduler> hosts_scheduler(Orders orders) {
  return std::make_unique<HostsScheduler>(std::move(orders));
}

}  // namespace holdfast::tools
