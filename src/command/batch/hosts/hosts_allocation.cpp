#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "client/config/launch_variables.h"
#include "client/config/spare_cores.h"
#include "client/config/topology/text.h"
#include "command/batch/hosts/agent.h"
#include "command/batch/hosts/hosts.h"
#include "command/batch/hosts/inheritance.h"
#include "command/batch/hosts/runs.h"
#include "command/system/say.h"
#include "node/runtime/address.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs yet.
// Drops what describes an enclosing Slurm job or launch, and returns what holds for all hosts.
decltype(HostOrders::inherited) take_own_variables() {
  for (const auto& [name, value] : core::changes_to_leave_launch(core::process_environment)) {
    value.empty() ? unsetenv(name.c_str()) : setenv(name.c_str(), value.c_str(), 1);
  }
  decltype(HostOrders::inherited) variables;
  for (const auto& [name, value] : present_variables()) {
    if (name.starts_with("SLURM_") || name.starts_with("HOLDFAST_LAUNCH_")) {
      unsetenv(name.c_str());
    } else if (!is_bound_to_host(name)) {
      variables.emplace_back(name, value);
    }
  }
  return variables;
}

void set_own_variable(const char* name, const std::string& value) {
  setenv(name, value.c_str(), 1);
}
// NOLINTEND(concurrency-mt-unsafe)

// It need not be one of the job's.
std::string own_name_among(const NodeShares& hosts) {
  std::string own = core::host_name();
  for (const auto& [host, tasks] : hosts) {
    if (core::short_name(host) == core::short_name(own)) return host;
  }
  return own;
}

class HostsAllocation final : public Allocation {
 public:
  explicit HostsAllocation(Orders& orders) : orders_(orders) {
    core::check_form_of_spare_cores(core::process_environment);
    HostOrders& own = orders_.on_hosts;
    own.working_directory = fs::current_path();
    own.inherited = take_own_variables();
    run_.emplace(own.working_directory, orders_.job);
    set_own_variable(core::kLaunchRunVariable, fmt::format("{}:{}", run_->job().run, orders_.job));
    orders_.batch_node = own_name_among(own.hosts);
    orders_.batch_node_manages_steps = own.ends_with_first_host;
    orders_.is_script = true;  // A run has no other launch.
  }

  [[nodiscard]] core::BatchJob job() const override { return run_->job(); }
  // The name is the user's own choice, and its folder has counted the runs. The subjobs of an
  // array all run one script, and must not take each other for earlier runs.
  [[nodiscard]] JobToken token() const override {
    return {.text = "job " + orders_.job + (subjob_.empty() ? "" : " of subjob " + subjob_),
            .shows_no_earlier_launch = !run_->follows_a_start()};
  }
  [[nodiscard]] NodeShares nodes() const override { return orders_.on_hosts.hosts; }
  [[nodiscard]] std::vector<std::string> gone() const override { return {}; }

  [[nodiscard]] std::string advice_on_refusal() const override {
    if (job().run == 1) return {};
    return fmt::format(
        ". Each launch with --job {} counts as a requeue; a new submission needs another name{}",
        orders_.job,
        subjob_.empty() ? "" : ", and so does each subjob: put $PBS_ARRAY_INDEX in it");
  }

  void prepare(const fs::path& /*directory*/, const std::string& /*run_name*/,
               const NodeShares& /*nodes*/, Variables variables) override {
    variables[core::kLaunchRunVariable] = core::process_environment(core::kLaunchRunVariable);
    variables[core::kLaunchJobVariable] = "job " + orders_.job;  // No Slurm job's.
    orders_.on_hosts.added = {variables.begin(), variables.end()};
  }

  void start_tasks(const Noticeboard& board, const NodeShares& nodes,
                   const std::vector<std::string>& /*left_out*/) override {
    if (board_) std::ignore = board_->raise(Noticeboard::kCancelled);
    remotes_.clear();
    board_ = board;
    run_->note_board(board);
    create_directory(board.path() / "remote");
    for (const auto& [host, tasks] : nodes) {
      const Descriptor output = create_file(output_of(host));
      const Ticket ticket{Ticket::Job::kAgent, board.path(), host};
      remotes_.try_emplace(
          host, Launch{.command = fill_in(orders_.on_hosts.remote, {{"{host}", host}},
                                          {installed_program(), "launch", as_option(ticket)}),
                       .output = output.get()});
    }
  }

  [[nodiscard]] bool has_start_failed() override {
    return !failed_hosts().empty() || board_->is_raised(Noticeboard::kCancelled);
  }

  [[nodiscard]] std::optional<std::vector<std::string>> culprits(
      const std::vector<std::string>& suspects) override {
    if (board_->is_raised(Noticeboard::kCancelled))
      throw std::runtime_error("the job has been cancelled");
    const std::vector<std::string> failed = failed_hosts();
    for (const std::string& host : failed) {
      say("holdfast: cannot start on {} (exit code {}): {}\n", host, *remotes_.at(host).exit_code(),
          std::string(absl::StripAsciiWhitespace(read_file(output_of(host)))));
    }
    return failed.empty() ? suspects : failed;
  }

  [[nodiscard]] std::string why_start_failed() const override {
    return fmt::format("no host has reported; {:?} has what {:?} printed for each",
                       (board_->path() / "remote").native(), orders_.on_hosts.remote.front());
  }

  void note_start(uint32_t /*step*/) override {}

  [[nodiscard]] std::optional<int> look_for_end(bool has_had_sigterm) override {
    // PBS gives notice only on this host, and kills the others once the script has ended.
    if (has_had_sigterm && orders_.on_hosts.saves_on_sigterm()) {
      if (board_->raise(Noticeboard::kCancelled))
        board_->announce("the job is about to be killed, so it is saved and ended");
      return 128 + SIGTERM;
    }
    // If only this host is going down, the job must go on.
    if (has_had_sigterm) {
      say("holdfast: ending on SIGTERM. Hosts that got none go on, until `holdfast launch --job {} "
          "--cancel`\n",
          orders_.job);
      return 128 + SIGTERM;
    }
    const auto now = Clock::now();
    if (now < next_look_) return std::nullopt;
    next_look_ = now + orders_.period / 2;
    if (!board_->is_raised(Noticeboard::kCancelled)) return std::nullopt;
    return board_->is_raised(Noticeboard::kHandedOn) ? kRunAgain : 128 + SIGTERM;
  }

  // A remote command may end while its agent runs on.
  [[nodiscard]] std::optional<int> exit_of_tasks() override { return std::nullopt; }
  [[nodiscard]] std::optional<bool> settle_doubt() override { return std::nullopt; }

  void terminate_tasks() override { std::ignore = board_->raise(Noticeboard::kCancelled); }

  // The end of the script may be the end of the batch job, and the ranks may have yet to save.
  void finish(bool /*was_interrupted*/) override {
    if (board_->roster().value_or(Roster{}).exit_code) return;
    const bool is_cancelled = board_->is_raised(Noticeboard::kCancelled);
    await_silence(*board_, is_cancelled ? 2 * kTimeToEnd : kTimeToEnd);
  }

  void dismiss_task() override {}

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] fs::path output_of(const std::string& host) const {
    return board_->path() / "remote" / host;
  }

  std::vector<std::string> failed_hosts() {
    std::vector<std::string> failed;
    for (auto& [host, remote] : remotes_) {
      if (remote.exit_code().value_or(0) != 0) failed.push_back(host);
    }
    return failed;
  }

  Orders& orders_;
  const std::string subjob_ = core::process_environment("PBS_ARRAY_INDEX");
  std::optional<NamedRun> run_;
  std::optional<Noticeboard> board_;
  std::map<std::string, Process> remotes_;
  Clock::time_point next_look_;
};

}  // namespace

std::unique_ptr<Allocation> hosts_allocation(Orders& orders) {
  return std::make_unique<HostsAllocation>(orders);
}

}  // namespace holdfast::tools
