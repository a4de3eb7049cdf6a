#include <fmt/format.h>

#include <future>
#include <thread>

#include "client/api/boundary.h"
#include "client/config/carried_settings.h"
#include "client/config/launch_variables.h"
#include "client/policy/sigterm_hold.h"
#include "command/cli/command.h"
#include "command/cli/replaced_member.h"
#include "command/launcher/job_end.h"
#include "command/launcher/job_notes.h"
#include "command/launcher/job_view.h"
#include "command/launcher/stand_ins.h"
#include "command/launcher/stop_note_watch.h"
#include "command/launcher/stop_watch.h"
#include "command/system/interrupts.h"
#include "command/system/process_tree.h"
#include "command/system/say.h"
#include "holdfast/store.h"
#include "node/directory/directory.h"
#include "node/directory/rivals.h"
#include "node/guest/own_job.h"
#include "protocol/peer/peer.h"
#include "snapshot/series.h"

namespace holdfast::cli::serve_command {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// How long a signalled rank waits for the others to be signalled too, before it hands its copies
// over instead of closing.
constexpr auto kTimeToAgree = 3s;
constexpr auto kTimeToConfirm = 10s;
constexpr auto kPollPerRank = 1ms;  // So all ranks look for the note 1,000 times a second.

struct Arguments {
  std::string dir;
  bool stop = false;
};

// Its meeting goes once the job has a record.
bool is_gathering(const core::Directory& files) {
  const std::optional<core::Meeting> meeting = files.read_meeting();
  return meeting && meeting->failure.empty();
}

// Leaves the note for the job on record, and gives that. Nothing if its record is yet to come.
std::optional<core::JobRecord> note_stop(const std::string& dir, bool is_job_gathering) {
  std::optional<core::JobRecord> record = core::Directory(dir).read_job();
  if (is_job_gathering && (!record || record->finished)) return std::nullopt;
  refuse_replaced_member(dir, record);
  if (!record || !tools::JobNotes(dir).ask_servers_to_stop()) {
    throw std::invalid_argument(fmt::format("no job has started in {:?}", dir));
  }
  return record;
}

void fail_if(const std::string& unsaved) {
  if (!unsaved.empty()) throw std::runtime_error(unsaved);
}

// A rank that has left, or was drained or replaced, still has its thread.
bool awaits_close_of(const core::View& view, pid_t process) {
  const std::optional<std::set<uint32_t>> sockets = tools::socket_inodes_of(process);
  if (!sockets) return true;
  for (core::Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    const core::RankState& state = view.state(rank);
    if (!state.finished && !state.is_drained_out() && sockets->contains(state.listener.inode)) {
      return true;
    }
  }
  return false;
}

bool is_run_by_rank_of(const core::View& view) {
  const std::string thread = core::name_of_rank_thread({view.plan().lineage.launch});
  return std::ranges::any_of(tools::ancestors(), [&](pid_t id) {
    return tools::has_thread(id, thread) && awaits_close_of(view, id);
  });
}

// So that the next job of a script finds that snapshot. A rank that runs this command cannot wait,
// as the snapshot follows its own close, which then gives the verdict.
void await_last_snapshot(const std::string& dir, core::Endpoint& job, core::ViewPtr view) {
  if (!view->plan().series.saves_itself() || is_run_by_rank_of(*view)) return;
  tools::StopWatch watch(job, view->epoch());
  for (auto answered = Clock::now();
       !view->closing() && Clock::now() < answered + kTimeToConfirm;) {
    std::this_thread::sleep_for(100ms);
    const core::Outcome outcome = job.run({.op = core::Op::kView});
    if (outcome.status == core::Status::kClosed) break;
    core::ViewPtr next = tools::view_in(outcome);
    if (!next) continue;
    view = std::move(next);
    watch.follow(*view);
    answered = Clock::now();
  }
  fail_if(tools::why_unsaved(dir, *view));
}

// A stop is noted in the directory before any rank is asked, so `attach_command` would be too late.
void refuse_other_jobs(const core::Directory& files) {
  core::refuse_rivals(files);
  const std::string turn = core::turn_in(files.path(), core::process_environment);
  const core::ViewPtr view = turn.empty() ? nullptr : tools::view_of_job(files.path());
  if (view && !view->closing() && !view->plan().is_of_turn(turn)) {
    core::refuse_anothers_store(files.path());
  }
}

// The note reaches the ranks that share the directory, even without a council. The view reaches
// all. Only one job is stopped, though a script may start the next at once.
int stop_servers(const std::string& dir) {
  const core::Directory files(dir);
  refuse_other_jobs(files);
  std::optional<core::JobRecord> stopped;
  bool was_gathering = false;  // When `stopped` was chosen. It may then be a job that was killed.
  std::unique_ptr<core::Endpoint> job;
  for (const auto deadline = Clock::now() + kTimeToConfirm; Clock::now() < deadline;
       std::this_thread::sleep_for(50ms)) {
    if (!stopped) {
      was_gathering = is_gathering(files);
      stopped = note_stop(dir, was_gathering);
      if (!stopped) continue;
    }
    std::optional<core::JobRecord> record = files.read_job();
    if (record && record->has_finished(stopped->secret)) {
      fail_if(tools::why_unsaved(*record, stopped->secret));
      return 0;
    }
    if (was_gathering && record && record->secret != stopped->secret) {
      stopped.reset();
      job.reset();
      continue;
    }
    try {
      if (!job) job = core::attach({.dir = dir, .timeout = 1s});
    } catch (const core::StartError&) {
      continue;
    }
    record = files.read_job();
    if (!record || record->secret != stopped->secret) continue;  // It may have reached the next.
    job->run({.op = core::Op::kStop});
    const core::ViewPtr view = tools::view_in(job->run({.op = core::Op::kView}));
    if (!view || (!view->servers_stop() && !view->closing())) continue;
    await_last_snapshot(dir, *job, view);
    return 0;
  }
  throw std::runtime_error(
      "the job did not confirm the stop, so only ranks that have opened the store and share this "
      "directory know of it; see `holdfast status`");
}

core::LocalRank& rank_of(Store& store) {
  if (core::LocalRank* rank = store.raw()->session->local()) return *rank;
  throw std::invalid_argument("a thin rank has nothing to serve; unset HOLDFAST_STORERS");
}

bool others_are_closing(Store& store) {
  bool are_closing = true;
  rank_of(store).inspect([&](const core::Peer& peer) {
    for (core::Rank rank; rank.value < peer.view().layout().size(); rank = rank.next()) {
      const core::RankState& state = peer.view().state(rank);
      if (rank != rank_of(store).self().rank && !state.is_down()) are_closing &= state.finished;
    }
  });
  return are_closing;
}

bool awaits_drained_rank(Store& store) {
  bool awaits = false;
  rank_of(store).inspect([&](const core::Peer& peer) {
    const core::View& view = peer.view();
    const auto is_drained = [&](core::Rank rank) { return view.state(rank).drained; };
    awaits = !view.servers_stop() && std::ranges::any_of(view.suspended(), is_drained);
  });
  return awaits;
}

bool is_told_to_stop(Store& store) {
  bool stops = false;
  rank_of(store).inspect([&](const core::Peer& peer) { stops = peer.view().servers_stop(); });
  return stops;
}

// Nothing while the rank is in the job.
std::optional<int> exit_code_if_out(Store& store) {
  std::optional<int> code;
  core::LocalRank& rank = rank_of(store);
  rank.inspect([&](const core::Peer& peer) {
    const core::View& view = peer.view();
    const core::Member self = rank.self();
    const bool has_left = view.is_current(self) && view.is_leaving(self.rank) && view.is_dead(self);
    if (has_left || view.closing()) {
      code = 0;
    } else if (peer.replaced()) {
      code = 1;
    }
  });
  return code;
}

// Closed says that the rank was drained meanwhile.
int exit_code_of(const Result& closed) {
  if (closed.status() != Status::kClosed) closed.check();
  return 0;
}

// Whether the store has resumed from a snapshot that was taken after that process left.
bool has_writes_of(Store& store, const std::string& life) {
  std::string source;
  rank_of(store).inspect([&](const core::Peer& peer) { source = peer.view().plan().source.path; });
  if (source.empty()) return false;
  return std::ranges::any_of(core::read_leavers(source), [&](core::Member who) {
    if (who.rank != rank_of(store).self().rank) return false;
    const std::optional<core::SnapshotOrigin> origin = core::read_origin(source);
    return origin && core::life_name(origin->lineage.launch, who.incarnation) == life;
  });
}

// Hands every copy over, however long that takes, and goes even if the job then takes no writes.
void hand_over_and_go(Store& store) {
  rank_of(store).start({.op = core::Op::kLeave, .argument = core::kMustGo}, [](core::Outcome&&) {});
  store.leave();
}

// See tools::StandIns.
int stand_in(const Arguments& arguments, const std::string& life) {
  const auto rank = static_cast<uint32_t>(std::stoul(core::process_environment("HOLDFAST_RANK")));
  core::adopt_settings(core::LauncherMarks(arguments.dir).settings_of_leaver({rank}));
  holdfast_store* opened = nullptr;
  Result(holdfast_open(nullptr, &opened)).check();
  Store store(opened);
  const bool is_saved = has_writes_of(store, life);
  // Otherwise the rank's program must run again, so the job must not close first.
  is_saved ? store.leave() : hand_over_and_go(store);
  return is_saved ? 0 : tools::kExitLeaveNotSaved;
}

// Gives an exit code if the rank is out of the job instead.
std::optional<int> serve_until_stopped(Store& store, const std::string& dir,
                                       absl::FunctionRef<bool()> is_signalled) {
  tools::StopNoteWatch note(dir, store.size() * kPollPerRank);
  for (; !is_signalled(); std::this_thread::sleep_for(100ms)) {
    if (const std::optional<int> code = exit_code_if_out(store)) return code;
    if (is_told_to_stop(store) || note.has_appeared()) break;
  }
  return std::nullopt;
}

// The start must go on during a hold, or no store would be left to seal.
bool gives_start_up(tools::Interrupts& interrupts, std::future<void>& hold) {
  if (!hold.valid() && interrupts.take() != 0) {
    if (interrupts.last().si_signo != SIGTERM) return true;
    hold = std::async(std::launch::async, core::await_end_of_hold, interrupts.last().si_pid);
  }
  return hold.valid() && hold.wait_for(0s) == std::future_status::ready;
}

int serve(const Arguments& arguments) {
  if (arguments.dir.empty()) throw std::invalid_argument("name the job with --dir or HOLDFAST_DIR");
  if (arguments.stop) return stop_servers(arguments.dir);

  tools::block_warning_signals();
  if (const std::string life = core::process_environment(core::kStandInVariable); !life.empty()) {
    return stand_in(arguments, life);
  }
  tools::Interrupts interrupts;
  const Options options{.dir = arguments.dir};
  holdfast_options raw = options.raw();
  std::future<void> hold;
  std::function<bool()> gives_up = [&] { return gives_start_up(interrupts, hold); };
  raw.context = &gives_up;
  raw.interrupted = [](void* ask) { return (*static_cast<decltype(gives_up)*>(ask))() ? 1 : 0; };
  holdfast_store* opened = nullptr;
  Result(holdfast_open(&raw, &opened)).check();
  Store store(opened);

  std::optional<Clock::time_point> signalled_at;
  const auto is_signalled = [&] {
    if (hold.valid()) {
      hold.get();
      signalled_at = Clock::now();
    }
    if (!signalled_at && interrupts.take() != 0) {
      if (interrupts.last().si_signo == SIGTERM) core::await_end_of_hold(interrupts.last().si_pid);
      signalled_at = Clock::now();
    }
    return signalled_at.has_value();
  };
  if (const std::optional<int> code = serve_until_stopped(store, arguments.dir, is_signalled)) {
    if (code != 0) tools::say("holdfast: the job has replaced rank {}\n", store.rank());
    store.leave();
    return *code;
  }
  // The first signal means the same whether it comes before a stop or during one.
  gives_up = [&] {
    if (!is_signalled()) return false;
    const bool all_close = others_are_closing(store);
    // A kill may follow the signal, so the last snapshot must not wait for a drained rank's
    // restart.
    if (all_close && awaits_drained_rank(store)) rank_of(store).run({.op = core::Op::kStop});
    return interrupts.take() != 0 || (Clock::now() > *signalled_at + kTimeToAgree && !all_close);
  };
  const Result closed = store.close();
  if (closed.status() != Status::kInterrupted) return exit_code_of(closed);
  gives_up = [&] { return interrupts.take() != 0; };
  hand_over_and_go(store);
  return 0;
}

void declare(CLI::App& app, Arguments& given) {
  app.add_option("--dir", given.dir, "The job's directory")->envname("HOLDFAST_DIR");
  app.add_flag("--stop", given.stop, "Tell all such ranks of the running job to close");
  app.footer(
      "Rank and size come from the launcher, as for any rank. On SIGTERM or SIGINT it closes if\n"
      "all ranks do, and otherwise hands its copies over and leaves.");
}

const Command kServe("serve", "Be a rank that only stores, for programs that attach", declare,
                     serve);

}  // namespace
}  // namespace holdfast::cli::serve_command
