#include "command/batch/supervisor.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/checksum.h"
#include "client/policy/ensemble_report.h"
#include "command/batch/evictions.h"
#include "command/batch/final_save.h"
#include "command/batch/member_rules.h"
#include "command/launcher/job_notes.h"
#include "command/launcher/job_view.h"
#include "node/directory/directory.h"
#include "node/guest/attach.h"
#include "protocol/membership/view/thin_ranks.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;

constexpr core::Duration kCalmQueryInterval = 60s;
constexpr core::Duration kUrgentQueryInterval = 5s;
constexpr core::Duration kEmptyStepInterval = 8s;
// Without an answer from either the store or Slurm, which is asked twice meanwhile.
constexpr core::Duration kCutOffAfter = 12s;

void add_standing(StoreNews& news, uint32_t rank, const auto& state) {
  if (!state.is_down()) return;
  news.down.insert(rank);
  if (state.standing == core::Standing::kDead) news.dead.insert(rank);
  if (state.standing == core::Standing::kSilent) news.silent.insert(rank);
  if (!state.finished) news.absent.insert(rank);
}

// By the program's numbers, as all else here.
void add_standings(StoreNews& news, const core::View& view) {
  const core::Numbering& numbering = view.numbering();
  for (uint32_t rank = 0; rank < view.layout().size() + numbering.thin_ranks(); ++rank) {
    const core::Rank own = numbering.in_store(rank);
    if (numbering.is_thin(own)) {
      const core::ThinState state = core::present_state(view, own);
      news.members.push_back({{rank}, state.member.incarnation});
      add_standing(news, rank, state);
      // It holds nothing, so it may go as soon as its storer may.
      if (view.state(numbering.home_of(own)).is_drained_out()) news.drained.insert(rank);
      continue;
    }
    const core::RankState& state = view.state(own);
    news.members.push_back({{rank}, state.incarnation});
    add_standing(news, rank, state);
    if (state.is_down() && state.is_drained_out()) news.drained.insert(rank);
  }
}

// One thin rank is enough to keep the job open, and each costs a view an entry.
std::vector<core::Member> members_to_await(const Roster& roster, const StoreNews& news,
                                           const core::Numbering& numbering) {
  std::vector<core::Member> awaited;
  bool has_thin = false;
  for (const uint32_t rank : roster.awaited) {
    const core::Rank own = numbering.in_store(rank);
    if (numbering.is_thin(own) && std::exchange(has_thin, true)) continue;
    awaited.push_back({own, news.members.at(rank).incarnation});
  }
  return awaited;
}

std::set<uint32_t> rejoined(const Roster& roster, const JobNotes& notes) {
  std::set<uint32_t> ranks;
  for (const Slot& slot : roster.slots) {
    for (const uint32_t rank : slot.ranks) {
      if (slot.moves > 0 && notes.has_opened(rank)) ranks.insert(rank);
    }
  }
  return ranks;
}

DeadStoreWatch::Ranks ranks_to_watch(const Roster& roster, const Evidence& evidence) {
  DeadStoreWatch::Ranks ranks{.size = roster.size(), .has_old_ranks = !roster.old_ranks.empty()};
  for (const Slot& slot : roster.slots) {
    for (const uint32_t rank : slot.ranks) {
      if (evidence.nodes.at(slot.node) == NodeHealth::kGone) {
        ranks.gone.insert(rank);
      } else if (const Ending ending{false, rank, slot.moves};
                 evidence.exit_codes.contains(ending)) {
        ranks.ended[rank] = static_cast<int>(evidence.exit_codes.at(ending));
      } else if (std::ranges::count(slot.done, rank) > 0) {
        ranks.ended[rank] = 0;
      } else if (evidence.nodes.at(slot.node) == NodeHealth::kSilent) {
        ranks.silent.insert(rank);
      }
    }
  }
  return ranks;
}

// The processes that are replaced. A dead store has no view to name them, so only their ranks
// count.
std::vector<core::Member> moved_since(const std::vector<Slot>& before, const Roster& roster,
                                      const StoreNews& store) {
  std::vector<core::Member> moved;
  for (size_t index = 0; index < before.size(); ++index) {
    const Slot& slot = roster.slots[index];
    if (slot.moves == before[index].moves) continue;
    for (const uint32_t rank : slot.ranks) {
      moved.push_back(store.members.empty() ? core::Member{{rank}} : store.members.at(rank));
    }
  }
  return moved;
}

// Ranks on lost nodes do not count, so their exit codes alone do not prove that the job is saved.
void demand_last_snapshot(const Noticeboard& board, const OwnStores& own, Roster& roster,
                          std::vector<std::string>& lines) {
  if (roster.exit_code != 0U) return;
  roster.exit_code.reset();  // In case this throws.
  for (const core::StoreReport& report : board.stores_of_ended_ranks()) own.inbox().add(report);
  std::string unsaved = own.why_any_unsaved(roster.size());
  roster.exit_code = 0;
  if (unsaved.empty()) return;
  lines.push_back(std::move(unsaved));
  roster.exit_code = 1;
}

}  // namespace

Supervisor::Supervisor(Noticeboard board, Orders orders, Roster roster, OwnStores own)
    : board_(std::move(board)),
      orders_(std::move(orders)),
      roster_(std::move(roster)),
      own_(std::move(own)) {
  // Slurm may yet end a job that has lost its batch node.
  if (roster_.term > 0) saves_.ask({"as the job has lost its supervisor"});
}

NodeHealth Supervisor::examine(const std::string& node) {
  Pulse& pulse = pulses_[node];
  const std::optional<NodeReport> report = board_.report_of(node);
  if (report && std::exchange(pulse.beat, report->beat) != report->beat) {
    pulse = {pulse.beat, pulse.heard + 1};
  } else {
    pulse = {pulse.beat, 0, pulse.missed + 1, pulse.is_confirmed};
  }
  if (report) member_reader_.read(roster_, node, *report);
  if (report && report->is_cut_off) {
    cut_off_rounds_.try_emplace(node);
  } else {
    cut_off_rounds_.erase(node);
  }
  if (status_ && std::ranges::count(status_->nodes, node) == 0) return NodeHealth::kGone;
  if (pulse.missed < kRoundsToJudge) {
    return pulse.heard >= kRoundsToJudge ? NodeHealth::kAnswering : NodeHealth::kUnsure;
  }
  return pulse.is_confirmed && pulse.missed * orders_.period >= orders_.lost_after
             ? NodeHealth::kSilent
             : NodeHealth::kQuiet;
}

// The store or Slurm has shown that the job runs. Otherwise it may be suspended, with all nodes but
// this one, which is cut off.
void Supervisor::confirm_silence() {
  for (auto& [node, pulse] : pulses_) pulse.is_confirmed |= pulse.missed + 1 >= kRoundsToJudge;
}

// A node may lose the job's network and keep the file system's.
bool Supervisor::is_silent_in_store(const Slot& slot, const StoreNews& store) {
  if (!store.is_running) return false;
  bool any_up = false;
  bool any_silent = false;
  for (const uint32_t rank : slot.ranks) {
    any_up |= !store.down.contains(rank);
    any_silent |= store.silent.contains(rank);
  }
  // Until ranks that have moved open the store, the view tells only of their old processes.
  if (slot.moves > 0 && !silent_rounds_.contains(slot.node)) {
    if (!any_up) return false;
    const std::set<uint32_t> joined = rejoined(roster_, JobNotes(board_.job_directory()));
    const auto has_joined = [&](uint32_t rank) { return joined.contains(rank); };
    if (std::ranges::none_of(slot.ranks, has_joined)) return false;
  }
  uint32_t& rounds = silent_rounds_[slot.node];
  if (any_up) rounds = 0;
  return !any_up && any_silent && ++rounds * orders_.period >= orders_.lost_after;
}

// Only rounds in which this process does reach the store count.
bool Supervisor::is_cut_off_spare(const Slot& slot, const StoreNews& store) {
  const auto rounds = cut_off_rounds_.find(slot.node);
  if (rounds == cut_off_rounds_.end()) return false;
  rounds->second = store.is_running ? rounds->second + 1 : 0;
  return rounds->second >= kRoundsToJudge && rounds->second * orders_.period >= orders_.lost_after;
}

// A survey costs every rank a message, so it is made only when a decision may rest on it: that to
// requeue without a snapshot. Otherwise that is not allowed.
void Supervisor::add_safety(StoreNews& news, const core::ViewPtr& view) {
  news.is_sound = true;
  if (!saves_.is_to_requeue()) return;
  news.is_sound = core::read_safety(*store_, view).is_readable();
}

StoreNews Supervisor::ask_store() {
  const std::string directory = board_.job_directory();
  const std::optional<core::JobRecord> job = own_.record_at_home();
  if (!job) return {};
  // Else only another Slurm job's ID rules it out. A wrapper may hide the ranks' own, or rename it.
  const std::string owner = job->identity ? job->identity->batch_job.id : "";
  if (!owner.empty() && owner != orders_.store_job &&
      owner.find_first_not_of("0123456789") == std::string::npos) {
    return {};
  }
  const uint64_t launch = job->launch().value;
  if (launch != roster_.launch) store_.reset();
  if (std::exchange(layout_launch_, launch) != launch) layout_.reset();
  if (job->finished) {
    return {.has_finished = true,
            .launch = launch,
            .restarted = rejoined(roster_, JobNotes(directory))};
  }
  std::optional<core::ViewImage> view;
  try {
    if (!store_) store_ = core::attach({.dir = directory, .timeout = 1s});
    view = core::decode_value<core::ViewImage>(store_->run({.op = core::Op::kView}).value);
  } catch (const core::StartError&) {
    view.reset();
  }
  if (!view) {
    store_.reset();
    return {
        .is_unreachable = true, .launch = launch, .waiting = JobNotes(directory).waiting_ranks()};
  }
  StoreNews news{
      .is_running = !view->closing, .is_loading = !view->restore.shares.empty(), .launch = launch};
  news.saves_itself = view->plan.series.saves_itself();
  const core::ViewPtr whole = core::View::from_image(std::move(*view), layout_);
  layout_ = whole->shared_layout();
  add_standings(news, *whole);
  add_safety(news, whole);
  if (!news.absent.empty()) news.restarted = rejoined(roster_, JobNotes(directory));
  const std::vector<core::Member> awaited = members_to_await(roster_, news, whole->numbering());
  if (!awaited.empty()) store_->run({.op = core::Op::kAwait, .value = core::encode_value(awaited)});
  // A rank that is cut off with this process still gives its view, but cannot confirm a read.
  const auto range = static_cast<uint32_t>(roster_.round % layout_->size());
  const core::Outcome probe =
      store_->run({.op = core::Op::kCheckCut, .key = "launch", .target = range, .timeout = 500ms});
  news.is_unreachable = probe.status == core::Status::kUnavailable;
  news.has_lost_keys = probe.is_lost;
  return news;
}

bool Supervisor::is_cut_off() const {
  return Clock::now() >
         std::max(store_answered_, scheduler_answered_) + kCutOffAfter + 2 * orders_.period;
}

// The command that asked for it may have ended first. Its note counts until the ranks move, while
// the view shows them as drained until their restarts have joined. A rank that had crashed has
// nothing to hand over.
bool Supervisor::has_been_drained(const Slot& slot, const StoreNews& store) const {
  bool any = false;
  bool was_granted = false;
  for (const uint32_t rank : slot.ranks) {
    if (!store.drained.contains(rank) && !store.dead.contains(rank)) return false;
    any |= store.drained.contains(rank) || store.absent.contains(rank);
    was_granted |= store.drained.contains(rank);
  }
  const JobNotes notes(board_.job_directory());
  return (any && notes.is_draining(slot.resident())) ||
         (was_granted && notes.is_undecided(slot.resident()));
}

void Supervisor::add_members(Evidence& evidence) {
  evidence.members = member_reader_.end_round();
  for (uint32_t member = 0; member < roster_.members.size(); ++member) {
    const MemberRun& run = roster_.members[member];
    const Ending ending{true, member, run.attempt};
    if (evidence.exit_codes.contains(ending)) {
      evidence.rounds_since_failure[member] = ++rounds_since_ending_[ending];
    } else if (!run.exit_code && run.attempt > 0 && !evidence.members.contains(member) &&
               board_.is_raised(Noticeboard::clearing_flag(member, run.attempt))) {
      evidence.held_back.insert(member);
    }
  }
}

// A node takes over from a script that is silent. If the script's node is lost, so is the step
// manager, but it may only have paused. `health` is that node's, if it has ranks.
void Supervisor::add_step_manager(Evidence& evidence, std::optional<NodeHealth> health) {
  if (roster_.term == 0 || !orders_.batch_node_manages_steps) return;
  if (!health) {
    const auto spare = evidence.nodes.find(orders_.batch_node);
    health = spare != evidence.nodes.end() ? spare->second : examine(orders_.batch_node);
  }
  evidence.can_start_steps = health < NodeHealth::kSilent;
  evidence.may_lose_steps = evidence.can_start_steps && health != NodeHealth::kAnswering;
}

void Supervisor::tell_of_thin_exits(const Evidence& evidence) {
  for (const Slot& slot : roster_.slots) {
    if (slot.moves > 0) continue;
    for (const uint32_t rank : slot.ranks) {
      if (evidence.exit_codes.contains({false, rank, 0})) thin_exits_.note({rank});
    }
  }
  thin_exits_.review(board_.job_directory());
}

Evidence Supervisor::gather() {
  Evidence evidence{.exit_codes = board_.exit_codes()};
  evidence.store = ask_store();
  tell_of_thin_exits(evidence);
  std::set<uint32_t> drained;
  if (evidence.store.launch != 0) drained = JobNotes(board_.job_directory()).drained_ranks();
  if (!evidence.store.is_unreachable) store_answered_ = Clock::now();
  bool is_news = evidence.store.is_unreachable;
  if (evidence.store.is_running && !evidence.store.is_unreachable) confirm_silence();
  for (const std::string& node : roster_.spares) evidence.nodes[node] = examine(node);
  for (const std::string& node : roster_.reserves) evidence.nodes[node] = examine(node);
  std::optional<NodeHealth> batch_node;
  for (const Slot& slot : roster_.slots) {
    NodeHealth& health = evidence.nodes[slot.node] = examine(slot.node);
    if (is_silent_in_store(slot, evidence.store)) health = std::max(health, NodeHealth::kSilent);
    if (is_cut_off_spare(slot, evidence.store)) {
      health = std::max(health, NodeHealth::kSilent);
      evidence.cut_off_spares.insert(slot.node);
    }
    if (slot.node == orders_.batch_node) batch_node = health;
    if (drained.contains(slot.resident()) || has_been_drained(slot, evidence.store))
      health = NodeHealth::kGone;
    is_news |= health >= NodeHealth::kQuiet && !slot.is_lost;
  }
  add_step_manager(evidence, batch_node);
  add_members(evidence);
  evidence.may_delay_steps = has_status_problem_;
  evidence.now = std::chrono::duration_cast<core::Duration>(
      std::chrono::system_clock::now().time_since_epoch());
  evidence.period = orders_.period;
  evidence.hung_after = orders_.hung_after;
  if (orders_.members > 0) mute_nodes_.review(board_, orders_, roster_, layout_.get(), evidence);
  evidence.may_requeue =
      orders_.requeues && !saves_.was_refused_requeue() && orders_.restart_count < kMostRequeues;
  evidence.needs_every_rank = orders_.needs_every_rank;
  suspects_ = is_news;
  is_store_sound_ = evidence.store.is_sound;
  return evidence;
}

void Supervisor::on_status(Errand& query) {
  std::optional<JobStatus> status = scheduler_->read_status(query);
  if (!std::exchange(has_status_problem_, !status) && !status) {
    board_.announce(scheduler_->lack_of_status() + ": " + query.output());
  }
  if (!status || status->nodes.empty()) return;
  status_ = std::move(status);
  scheduler_answered_ = Clock::now();
  confirm_silence();
  plan_save(*status_, queried_);
}

void Supervisor::plan_save(const JobStatus& status, Clock::time_point as_of) {
  save_at_.reset();
  if (!status.time_left || !status.time_limit) return;
  save_at_ = as_of + *status.time_left - std::min(orders_.save_before, *status.time_limit / 4);
}

// They take turns, as one may be cut off itself.
std::string Supervisor::choose_witness() const {
  const std::string own = scheduler_->own_node();
  std::vector<std::string> living;
  for (const Slot& slot : roster_.slots) {
    const auto pulse = pulses_.find(slot.node);
    if (pulse != pulses_.end() && pulse->second.heard > 0 && !slot.is_lost && slot.node != own) {
      living.push_back(slot.node);
    }
  }
  return living.empty() ? "" : living[core::hash_of(std::to_string(roster_.round)) % living.size()];
}

void Supervisor::follow_scheduler() {
  const Clock::time_point now = Clock::now();
  const bool is_due = save_at_ && now >= *save_at_ && !is_near_limit_;
  if (query_ && query_->exit_code()) {
    on_status(*query_);
    query_.reset();
  }
  const bool awaits_limit = limit_.follow(is_due);
  if (const std::optional<JobStatus> times = limit_.times()) plan_save(*times, now);
  if (awaits_limit) return;
  // Slurm is asked again first, as the limit may have been raised.
  const core::Duration interval = suspects_ || !status_ ? kUrgentQueryInterval : kCalmQueryInterval;
  const bool is_stale = is_due && queried_ < *save_at_ - kUrgentQueryInterval;
  if (!query_ && (queried_ == Clock::time_point() || now >= queried_ + interval || is_stale)) {
    queried_ = now;
    query_.emplace(scheduler_->status_query(choose_witness()));
    return;
  }
  if (!save_at_ || now < *save_at_ || is_between_stores_) {
    is_near_limit_ = false;
  } else if (!std::exchange(is_near_limit_, true)) {
    saves_.ask({"before the time limit", orders_.requeues ? "time is nearly up" : ""});
  }
}

void Supervisor::stand_in_for_script(const Evidence& evidence) {
  const auto batch_node = evidence.nodes.find(orders_.batch_node);
  if ((batch_node != evidence.nodes.end() && batch_node->second == NodeHealth::kAnswering) ||
      (status_ && std::ranges::count(status_->nodes, orders_.batch_node) == 0) ||
      Clock::now() < next_empty_step_) {
    return;
  }
  next_empty_step_ = Clock::now() + kEmptyStepInterval;
  if (const std::optional<Launch> sign = scheduler_->sign_of_life()) empty_step_.emplace(*sign);
}

// The batch system will kill the job without notice. The takeover took the first rounds of silence.
void Supervisor::end_without_first_host() {
  const core::Duration patience = orders_.on_hosts.seals_without_first_host;
  const auto pulse = pulses_.find(orders_.batch_node);
  if (patience == core::Duration{} || pulse == pulses_.end() ||
      (kRoundsToJudge + 1 + pulse->second.missed) * orders_.period < patience ||
      pulse->second.missed < 2 || board_.is_raised(Noticeboard::kCancelled)) {
    return;
  }
  board_.announce("the batch system will end the job without its first host, so it is saved");
  if (orders_.requeues && orders_.restart_count < kMostRequeues)
    saves_.requeue_unsaved("the first host is lost");
  std::ignore = board_.raise(Noticeboard::kCancelled);
}

void Supervisor::look_for_stranded_ranks(Evidence& evidence) {
  const JobNotes notes(board_.job_directory());
  const bool may_resume = evidence.store.launch != 0 && (orders_.respawns || orders_.members > 0);
  if (!may_resume ||
      !dead_store_.review(board_.job_directory(), ranks_to_watch(roster_, evidence))) {
    roster_.has_stranded_ranks = roster_.has_stranded_ranks && notes.has_stranded_ranks();
    return;
  }
  board_.announce(DeadStoreWatch::kNews);
  roster_.has_stranded_ranks = true;
  // The work of those that had ended has gone with the store.
  for (Slot& slot : roster_.slots) {
    std::erase_if(slot.done, [&](uint32_t rank) { return notes.is_stranded(rank); });
  }
  std::set<Ending> revived;
  for (const auto& [ending, code] : evidence.exit_codes) {
    if (!ending.is_member && notes.is_stranded(ending.number)) revived.insert(ending);
  }
  board_.withdraw(revived);
  for (const Ending ending : revived) evidence.exit_codes.erase(ending);
}

// Slurm would never hear of the exit of a script that has just been cut off, so a task must stay.
void Supervisor::check_reach_at_end() {
  if (!roster_.exit_code || roster_.term > 0 || orders_.submitted.empty() ||
      roster_.slots.size() == 1)
    return;
  Errand query(scheduler_->status_query(choose_witness()));
  Roster meanwhile = roster_;  // So that no task takes this supervisor for silent.
  meanwhile.exit_code.reset();
  for (const auto deadline = Clock::now() + kUrgentQueryInterval;
       !query.await(orders_.period / 2) && !query.exit_code() && Clock::now() < deadline &&
       !board_.is_claimed(1);) {
    meanwhile.round = ++roster_.round;
    board_.post(meanwhile);
  }
  if (query.exit_code() != 0) roster_.cut_off = scheduler_->own_node();
}

// The others' work must not go with a member that has failed, so that store is saved first.
void Supervisor::stop_servers_after_members(const Evidence& evidence) {
  const StoreNews& store = evidence.store;
  if (roster_.members.empty() || !have_members_ended(roster_, evidence) ||
      store.launch != roster_.launch) {
    return;
  }
  const auto has_failed = [](const MemberRun& run) { return run.exit_code != 0U; };
  if (std::ranges::any_of(roster_.members, has_failed) && store.is_running && !store.saves_itself &&
      std::exchange(saved_launch_, store.launch) != store.launch) {
    saves_.ask({.occasion = "as a member has been given up", .is_final = true});
  }
  if (saved_launch_ == store.launch && saves_.may_yet_save()) return;
  if (stopped_launch_ != store.launch && JobNotes(own_).ask_servers_to_stop()) {
    stopped_launch_ = store.launch;
  }
  if (!store_ || !store.is_running) return;
  // A server that has lost the file system sees no note.
  store_->run({.op = core::Op::kStop, .timeout = 500ms});
  // That save has sealed the store, which closes only once it has heard how the save went.
  const core::ViewPtr view =
      saved_launch_ == store.launch && saves_.keeps_failing() ? view_of_job(store_.get()) : nullptr;
  if (!view || !view->awaits_last_save() || has_final_save_begun(board_)) return;
  const core::SaveReport failure{view->last_save().sealed_in, "`launch` has given it up"};
  store_->run({.op = core::Op::kSaved, .value = core::encode_value(failure), .timeout = 500ms});
}

void Supervisor::report_on_members(const Evidence& evidence) {
  if (roster_.members.empty() || roster_.launch == 0) return;
  try {
    replace_file(board_.job_directory() / core::kEnsembleReportFile,
                 ensemble_report(orders_, roster_, evidence)
                         .dump(-1, ' ', true, core::HealthReport::error_handler_t::replace) +
                     '\n');
    report_problem_.clear();
  } catch (const std::system_error& error) {
    const std::string cause = error.code().message();
    if (std::exchange(report_problem_, cause) == cause) return;
    board_.announce(fmt::format("cannot write {}: {}", core::kEnsembleReportFile, cause));
  }
}

void Supervisor::requeue_for_nodes(const Evidence& evidence, bool has_asked) {
  if (roster_.members.empty() && !evidence.store.is_running) {
    saves_.requeue_unsaved("all ranks have died, and no spare is left for those of a lost node");
  } else if (!has_asked) {
    const bool has_members = !roster_.members.empty();
    saves_.ask(
        {has_members ? "as a member cannot restart" : "as a lost node's ranks cannot restart",
         !has_members || evidence.can_start_steps ? "no spare is left" : "the step manager is lost",
         true});
  }
}

bool Supervisor::run_round() {
  // Nobody could answer while this process was stopped, as it is when the job is suspended.
  if (Clock::now() > round_ended_ + kCutOffAfter / 2 + orders_.period)
    scheduler_answered_ = Clock::now();
  const absl::Cleanup note_end = [&] { round_ended_ = Clock::now(); };
  // If this process cannot write either, a missing report says nothing of its node.
  absl::Cleanup excuse_silence = [&] {
    for (auto& [node, pulse] : pulses_) pulse.missed = 0;
  };
  if (board_.is_claimed(roster_.term + 1)) return false;
  // First, as these need nothing from the job's directory.
  follow_scheduler();
  saves_.follow(is_store_sound_);
  Evidence evidence = gather();
  is_between_stores_ = evidence.store.has_finished;
  if (is_between_stores_ && !roster_.needs_nodes) saves_.call_off();
  if (is_cut_off() && roster_.slots.size() > 1 && !board_.is_claimed(roster_.term + 1)) {
    board_.announce(
        fmt::format("this node reaches neither the store nor {}, so another must supervise",
                    scheduler_->name()));
    roster_.cut_off = scheduler_->own_node();
    board_.post(roster_);
    return false;
  }
  look_for_stranded_ranks(evidence);
  review_old_ranks(roster_, evidence, store_.get(), core::LauncherMarks(board_.job_directory()));
  const bool needed_nodes = roster_.needs_nodes && saves_.is_to_requeue();
  const std::vector<Slot> before = roster_.slots;
  std::vector<std::string> lines = dispatch(roster_, evidence);
  demand_last_snapshot(board_, own_, roster_, lines);
  check_reach_at_end();
  // Gathering may have taken long.
  if (board_.is_claimed(roster_.term + 1)) return false;
  const JobNotes notes(own_);
  const std::vector<core::Member> moved = moved_since(before, roster_, evidence.store);
  for (const core::Member who : moved) notes.note_restarting(who.rank.value);
  list_old_ranks(roster_, before, evidence.store, core::LauncherMarks(board_.job_directory()));
  // After the roster is posted, so that the old node finds either that or the drain's note.
  const absl::Cleanup note_moves = [&] {
    for (const core::Member who : moved) notes.note_moved(who);
  };
  for (const std::string& line : lines) board_.announce(line);
  stop_servers_after_members(evidence);
  if (roster_.needs_nodes) requeue_for_nodes(evidence, needed_nodes);
  if (roster_.term > 0) stand_in_for_script(evidence);
  if (roster_.term > 0 && !roster_.exit_code) end_without_first_host();
  report_on_members(evidence);  // First, so that a member which starts finds it.
  ++roster_.round;
  board_.post(roster_);
  std::move(excuse_silence).Cancel();
  if (!moved.empty() && evidence.store.members.empty())
    notes.note_given_up(evidence.store.launch, moved);
  return true;
}

}  // namespace holdfast::tools
