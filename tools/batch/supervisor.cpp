#include "tools/batch/supervisor.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "guest/attach.h"
#include "tools/launcher/job_notes.h"
#include "wire/view_image.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;

constexpr core::Duration kCalmQueryInterval = 60s;
constexpr core::Duration kUrgentQueryInterval = 5s;
constexpr core::Duration kEmptyStepInterval = 8s;

}  // namespace

bool requeue(const Noticeboard& board, const Orders& orders, std::string_view why) {
  board.announce(fmt::format("{}; requeueing the job", why));
  Errand errand({{"scontrol", "requeue", orders.job}});
  if (errand.await()) return true;
  board.announce("Slurm did not requeue the job: " + errand.output());
  return false;
}

Supervisor::Supervisor(Noticeboard board, Orders orders, Roster roster)
    : board_(std::move(board)), orders_(std::move(orders)), roster_(std::move(roster)) {
  // Slurm may yet end a job that has lost its batch node.
  if (roster_.term > 0) save("as the job has lost its supervisor");
}

NodeHealth Supervisor::examine(const std::string& node) {
  Pulse& pulse = pulses_[node];
  const std::optional<NodeReport> report = board_.report_of(node);
  if (report && std::exchange(pulse.beat, report->beat) != report->beat) {
    pulse = {pulse.beat, pulse.heard + 1};
  } else {
    pulse = {pulse.beat, 0, pulse.missed + 1};
  }
  if (pulse.missed < kRoundsToJudge) {
    return pulse.heard >= kRoundsToJudge ? NodeHealth::kAnswering : NodeHealth::kUnsure;
  }
  if (status_ && std::ranges::count(status_->nodes, node) == 0) return NodeHealth::kGone;
  return pulse.missed * orders_.period >= orders_.lost_after ? NodeHealth::kSilent
                                                             : NodeHealth::kQuiet;
}

StoreNews Supervisor::ask_store(bool needs_view) const {
  StoreNews news;
  const std::string directory = board_.job_directory();
  if (auto rejoined = JobNotes(directory).rejoined_if_finished()) {
    return {.has_finished = true, .restarted = *std::move(rejoined)};
  }
  if (!needs_view) return news;
  try {
    const core::Outcome outcome =
        core::attach({.dir = directory, .timeout = 2s})->run({.op = core::Op::kView});
    const auto view = core::decode_value<core::ViewImage>(outcome.value);
    news.is_running = view && !view->closing;
    for (uint32_t rank = 0; view && rank < view->ranks.size(); ++rank) {
      if (view->ranks[rank].is_down()) news.down.insert(rank);
      if (view->ranks[rank].standing == core::Standing::kDead) news.dead.insert(rank);
    }
  } catch (const core::StartError&) {
    news.is_running = false;
  }
  return news;
}

Evidence Supervisor::gather() {
  Evidence evidence{.exit_codes = board_.exit_codes()};
  const std::set<uint32_t> drained = JobNotes(board_.job_directory()).drained_ranks();
  bool suspects = false;
  bool is_news = false;
  for (const std::string& node : roster_.spares) evidence.nodes[node] = examine(node);
  for (const Slot& slot : roster_.slots) {
    NodeHealth& health = evidence.nodes[slot.node] = examine(slot.node);
    if (drained.contains(slot.first_rank)) health = NodeHealth::kGone;
    suspects |= health >= NodeHealth::kQuiet;
    is_news |= health >= NodeHealth::kQuiet && !slot.is_lost;
  }
  for (uint32_t member = 0; member < roster_.members.size(); ++member) {
    const bool ended =
        evidence.exit_codes.contains({true, member, roster_.members[member].attempt});
    rounds_since_failure_[member] = ended ? rounds_since_failure_[member] + 1 : 0;
  }
  evidence.rounds_since_failure = rounds_since_failure_;
  evidence.may_requeue =
      orders_.requeues && !was_refused_requeue_ && orders_.restart_count < kMostRequeues;
  evidence.store = ask_store(suspects);
  follow_slurm(is_news);
  return evidence;
}

void Supervisor::follow_slurm(bool suspects) {
  const Clock::time_point now = Clock::now();
  const bool is_due = save_at_ && now >= *save_at_ && !is_near_limit_;
  if (query_ && query_->exit_code()) {
    if (auto status = parse_status(query_->output()); status && !status->nodes.empty()) {
      status_ = std::move(status);
      save_at_.reset();
      if (status_->time_left && status_->time_limit) {
        save_at_ = queried_ + *status_->time_left -
                   std::min(orders_.save_before, *status_->time_limit / 4);
      }
    }
    query_.reset();
  }
  // Slurm is asked again first, as the limit may have been raised.
  const core::Duration interval = suspects ? kUrgentQueryInterval : kCalmQueryInterval;
  const bool is_stale = is_due && queried_ < *save_at_ - kUrgentQueryInterval;
  if (!query_ && (queried_ == Clock::time_point() || now >= queried_ + interval || is_stale)) {
    queried_ = now;
    query_.emplace(status_query(orders_.job));
    return;
  }
  if (!save_at_ || now < *save_at_) {
    is_near_limit_ = false;
  } else if (!std::exchange(is_near_limit_, true)) {
    save("before the time limit", orders_.requeues ? "time is nearly up" : "");
  }
}

void Supervisor::save(std::string_view occasion, std::string requeue_reason) {
  requeue_reason_ = std::move(requeue_reason);
  board_.announce(fmt::format("saving the job {}", occasion));
  saving_.emplace(Launch{{own_program(), "snapshot", "--dir", board_.job_directory()},
                         {{"HOLDFAST_SNAPSHOT_DIR", orders_.snapshots}}});
}

void Supervisor::follow_save() {
  if (!saving_ || !saving_->exit_code()) return;
  const bool saved = saving_->exit_code() == 0;
  board_.announce(std::string(absl::StripTrailingAsciiWhitespace(saving_->output())));
  saving_.reset();
  // A job that could not be saved goes on for as long as it can.
  if (requeue_reason_.empty() || (!saved && !roster_.needs_nodes)) return;
  was_refused_requeue_ = !requeue(board_, orders_, requeue_reason_);
}

// Slurm requeues a job whose batch node reboots and stays in it, unless a step began in the last
// 20 s.
void Supervisor::stand_in_for_script(const Evidence& evidence) {
  const auto batch_node = evidence.nodes.find(orders_.batch_node);
  if ((batch_node != evidence.nodes.end() && batch_node->second == NodeHealth::kAnswering) ||
      (status_ && std::ranges::count(status_->nodes, orders_.batch_node) == 0) ||
      Clock::now() < next_empty_step_) {
    return;
  }
  next_empty_step_ = Clock::now() + kEmptyStepInterval;
  empty_step_.emplace(
      step_launch(orders_, {"--job-name=standby", "--mpi=none", "--nodes=1", "--ntasks=1",
                            "--ntasks-per-node=1", "--nodelist=" + own_slurm_node(), "true"}));
}

bool Supervisor::run_round() {
  if (board_.is_claimed(roster_.term + 1)) return false;
  const Evidence evidence = gather();
  const bool needed_nodes = roster_.needs_nodes && !requeue_reason_.empty();
  const std::vector<Slot> before = roster_.slots;
  const std::vector<std::string> lines = dispatch(roster_, evidence);
  // Gathering may have taken long.
  if (board_.is_claimed(roster_.term + 1)) return false;
  const JobNotes notes(board_.job_directory());
  for (size_t index = 0; index < before.size(); ++index) {
    const Slot& slot = roster_.slots[index];
    for (uint32_t seat = 0; slot.moves != before[index].moves && seat < slot.ranks; ++seat) {
      notes.forget_drain(slot.first_rank + seat);
    }
  }
  for (const std::string& line : lines) board_.announce(line);
  const auto has_ended = [](const MemberRun& run) { return run.exit_code.has_value(); };
  if (!roster_.members.empty() && std::ranges::all_of(roster_.members, has_ended) &&
      !has_stopped_store_) {
    has_stopped_store_ = notes.ask_servers_to_stop();
  }
  if (roster_.needs_nodes && !needed_nodes) save("as it has run out of nodes", "no spare is left");
  follow_save();
  if (roster_.term > 0) stand_in_for_script(evidence);
  ++roster_.round;
  board_.post(roster_);
  return true;
}

}  // namespace holdfast::tools
