#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "client/config/launch_variables.h"
#include "command/cli/command.h"
#include "command/cli/shape_options.h"
#include "command/launcher/dead_store.h"
#include "command/launcher/job.h"
#include "command/launcher/job_notes.h"
#include "command/launcher/job_stop.h"
#include "command/launcher/nesting.h"
#include "command/launcher/own_stores.h"
#include "command/launcher/respawn.h"
#include "command/launcher/spare_cores.h"
#include "command/launcher/stand_ins.h"
#include "command/launcher/start_watch.h"
#include "command/launcher/thin_exits.h"
#include "command/system/interrupts.h"
#include "command/system/say.h"
#include "node/directory/restart_notes.h"
#include "node/runtime/hanging_look.h"
#include "node/runtime/presence.h"

namespace holdfast::cli::run_command {
namespace {

using namespace std::chrono_literals;

constexpr int kSignalExitBase = 128;  // As shells report a death by signal.

int shell_code(const tools::Exit& exit) {
  return exit.signal != 0 ? kSignalExitBase + exit.signal : exit.code;
}

// For a run that has left no record: whether a store's may have been removed.
bool may_have_had_store(const tools::OwnStores& own, uint32_t size) {
  const std::filesystem::path& directory = own.directory();
  return !is_directory(directory) || own.has_any(size) ||
         (core::has_any_notes(directory) && !core::Directory(directory).read_job());
}

// Whether the store has closed with this rank in it. A large job's record has only a sample of
// them.
bool has_closed_with(core::Rank programs, const std::optional<core::JobRecord>& record,
                     const core::Numbering& numbering) {
  if (!record || !record->finished) return false;
  const core::Rank rank = numbering.in_store(programs.value);
  if (numbering.is_thin(rank)) return true;
  const std::vector<core::Contact>& contacts = record->contacts;
  const auto is_own = [&](const core::Contact& each) { return each.up && each.rank == rank; };
  return std::ranges::any_of(contacts, is_own) ||
         std::cmp_greater_equal(std::ranges::count(contacts, true, &core::Contact::up),
                                core::kMaxContacts);
}

// Surviving lost ranks is the point of the job, so a rank that was killed from outside does not
// fail it, if the store went on to close. A rank that crashed or reported an error does.
class ExitCode {
 public:
  // No other rank takes over what one does after the store has closed.
  void note(const tools::Exit& exit, bool is_after_close) {
    const bool killed = !is_after_close && (exit.signal == SIGKILL || exit.signal == SIGTERM);
    const int code = shell_code(exit);
    any_finished_ |= code == 0;
    int& first = killed ? first_kill_ : first_failure_;
    if (first == 0) first = code;
  }

  [[nodiscard]] int get(const tools::OwnStores& own, uint32_t size) const {
    if (first_failure_ != 0) return first_failure_;
    if (!any_finished_) return first_kill_;
    const std::optional<core::JobRecord> record = own.last_record(size);
    if (first_kill_ != 0 && (record ? !record->finished : may_have_had_store(own, size))) {
      tools::say("holdfast: ranks were killed, and the job's record does not say that it closed\n");
      return first_kill_;
    }
    const std::string unsaved = own.why_any_unsaved(size);
    if (!unsaved.empty()) throw std::runtime_error(unsaved);
    return 0;
  }

 private:
  bool any_finished_ = false;
  int first_failure_ = 0;
  int first_kill_ = 0;
};

// Restarts ranks that fail while the job runs.
class Respawner {
 public:
  Respawner(tools::Job& job, const tools::OwnStores& own) : job_(job), notes_(own) {}

  void tend() { stand_ins_.tend(); }

  // The exit as it counts, once its stand-in has ended too.
  std::optional<tools::Exit> settle(const tools::Exit& exit) {
    const std::optional<int> code = stand_ins_.settle(exit.rank.value, exit.code);
    if (!code) return std::nullopt;
    return tools::Exit{exit.rank, *code, exit.signal};
  }

  bool restarts(const tools::Exit& exit) {
    const int code = shell_code(exit);
    if (exit.ok() || !notes_.may_restart(exit.rank.value) ||
        !budgets_[exit.rank].spend(code, notes_.is_held_up(exit.rank.value))) {
      ended_.insert_or_assign(exit.rank, exit);
      return false;
    }
    tools::say("holdfast: {}; restarting it\n", to_text(exit));
    restart(exit);
    return true;
  }

  // Ends the ranks that were restarted as the job closed, as they would wait for a new job.
  void end_latecomers() {
    const bool are_alone = job_.running() <= restarted_for_.size();
    std::erase_if(restarted_for_, [&](const auto& entry) {
      const auto& [rank, exit] = entry;
      if (notes_.has_opened(rank.value)) return true;
      if (are_alone && notes_.came_too_late(rank.value)) {
        latecomers_.insert_or_assign(rank, exit);
        job_.signal(rank, SIGKILL);
      }
      return false;
    });
  }

  void end_stranded(uint32_t size) {
    if (budgets_.empty() || notes_.launch() == 0) return;
    tools::DeadStoreWatch::Ranks ranks{size};
    for (const auto& [rank, exit] : ended_) ranks.ended[rank.value] = shell_code(exit);
    if (!dead_store_.review(job_.directory(), ranks)) return;
    tools::say("holdfast: {}\n", tools::DeadStoreWatch::kNews);
    for (core::Rank rank; rank.value < size; rank = rank.next()) {
      if (ended_.contains(rank) || !notes_.is_stranded(rank.value)) continue;
      if (!stand_ins_.take_over(rank.value, job_.next_launch(rank))) job_.signal(rank, SIGKILL);
    }
    std::erase_if(ended_, [&](const auto& entry) {
      if (!notes_.is_stranded(entry.first.value)) return false;
      restart(entry.second);
      return true;
    });
  }

  [[nodiscard]] bool is_latecomer(core::Rank rank) const { return latecomers_.contains(rank); }

  // A latecomer has done none of its work, so the failure that it was restarted for stands.
  [[nodiscard]] tools::Exit what_counts(const tools::Exit& exit) const {
    const auto found = latecomers_.find(exit.rank);
    if (found == latecomers_.end() || exit.ok()) return exit;
    tools::say("holdfast: the job closed before rank {} could rejoin it\n", exit.rank.value);
    return found->second;
  }

 private:
  void restart(const tools::Exit& exit) {
    notes_.note_restarting(exit.rank.value);
    restarted_for_.insert_or_assign(exit.rank, exit);
    job_.restart(exit.rank);
  }

  tools::Job& job_;
  tools::JobNotes notes_;
  tools::DeadStoreWatch dead_store_;
  tools::StandIns stand_ins_{notes_,
                             [](std::string_view line) { tools::say("holdfast: {}\n", line); }};
  const core::Presence presence_{core::LauncherMarks(job_.directory()).respawner_name()};
  std::map<core::Rank, tools::RespawnBudget> budgets_;
  std::map<core::Rank, tools::Exit> restarted_for_;  // Until the restart has opened the store.
  std::map<core::Rank, tools::Exit> latecomers_;
  std::map<core::Rank, tools::Exit> ended_;  // Those that were not restarted.
};

// Deals with each rank's exit.
class RankWatch {
 public:
  RankWatch(tools::Job& job, tools::StartWatch& start, const tools::OwnStores& own, uint32_t size,
            bool respawns)
      : job_(job), start_(start), own_(own), size_(size) {
    if (respawns) respawner_.emplace(job, own);
  }

  [[nodiscard]] bool is_any_left() const { return job_.running() > 0 || !exits_.empty(); }
  [[nodiscard]] int exit_code() const { return code_.get(own_, size_); }

  // The directory may fail for a while, and the end of `run` would be that of the healthy ranks.
  void take_turn() {
    std::ranges::copy(job_.reap(50ms), std::back_inserter(exits_));
    own_.inbox().take_mail();
    try {
      review();
      has_failed_ = false;
    } catch (const std::exception& error) {
      if (job_.running() == 0) throw;
      if (std::exchange(has_failed_, true)) return;
      for (const tools::Exit& exit : exits_) tools::say("holdfast: {}\n", to_text(exit));
      tools::say("holdfast: the job runs on, and `run` will try again: {}\n", error.what());
    }
  }

 private:
  void review() {
    if (respawner_) respawner_->tend();
    for (auto exit = exits_.begin(); exit != exits_.end();) {
      exit = dispose_of(*exit) ? exits_.erase(exit) : exit + 1;
    }
    if (respawner_) {
      respawner_->end_latecomers();
      respawner_->end_stranded(size_);
    }
    start_.review(job_.directory());
    thin_exits_.review(job_.directory());
  }

  [[nodiscard]] bool has_died_after_close(core::Rank rank) const {
    if (respawner_ && respawner_->is_latecomer(rank)) return false;
    const auto has_closed = std::make_shared<bool>();
    const auto read = [has_closed, rank, own = own_, size = size_] {
      *has_closed = has_closed_with(rank, own.last_record(size),
                                    core::LauncherMarks(own.directory()).numbering());
    };
    return core::look_unless_it_hangs(read) && *has_closed;
  }

  // Returns false if it has to wait.
  bool dispose_of(tools::Exit& exit) {
    const bool is_after_close = exit.signal != 0 && has_died_after_close(exit.rank);
    if (respawner_) {
      const std::optional<tools::Exit> settled = respawner_->settle(exit);
      if (!settled) return false;
      exit = *settled;
      if (respawner_->restarts(exit)) return true;
      exit = respawner_->what_counts(exit);
    }
    if (!exit.ok()) tools::say("holdfast: {}\n", to_text(exit));
    code_.note(exit, is_after_close);
    start_.note(exit);
    thin_exits_.note(exit.rank);
    return true;
  }

  tools::Job& job_;
  tools::StartWatch& start_;
  const tools::OwnStores& own_;
  const uint32_t size_;
  std::optional<Respawner> respawner_;
  ExitCode code_;
  tools::ThinExits thin_exits_;
  std::vector<tools::Exit> exits_;
  bool has_failed_ = false;
};

struct Arguments {
  tools::JobOptions options{.shape = {.nodes = 6}};
  bool quiet = false;
  bool respawns = false;
};

int run(const Arguments& arguments) {
  const auto& [options, quiet, respawns] = arguments;
  tools::outlive_failed_output();
  tools::Interrupts interrupts;
  tools::StartWatch start(options.directory);
  tools::JobOptions told = options;
  told.adjust = [cores = tools::move_to_spare_cores()](core::NodeId, tools::Launch& rank) {
    rank.cores = cores;
  };
  told.environment = tools::changes_for_new_job(options.directory);
  tools::become_owner(options.directory, told.environment);
  told.environment[core::kEarlierLaunchVariable] = std::to_string(start.earlier_launch());
  if (const std::string series = core::process_environment("HOLDFAST_SNAPSHOT_DIR");
      !series.empty() && !told.environment.contains("HOLDFAST_SNAPSHOT_DIR")) {
    told.environment[core::kLaunchSeriesVariable] = std::filesystem::absolute(series);
  }
  options.shape.validate();
  std::optional<tools::ScratchDirectory> scratch;
  told.directory =
      absolute(options.directory.empty() ? scratch.emplace().path() : options.directory);
  const std::string name = std::to_string(core::random_number());
  const tools::OwnStores own(told.directory, start.earlier_launch(), name);
  told.environment[core::kLaunchInboxVariable] = own.inbox().listen();
  own.folder().create();
  const absl::Cleanup tidy = [&] { own.folder().remove(); };
  tools::Job job(std::move(told));
  if (!quiet) {
    tools::say("holdfast: {} ranks on {} nodes; HOLDFAST_DIR={}\n", options.shape.ranks(),
               options.shape.nodes, job.directory().string());
  }
  RankWatch ranks(job, start, own, options.shape.ranks(), respawns);
  while (ranks.is_any_left()) {
    if (const int signal = interrupts.take()) {
      tools::stop_job(job, own, interrupts, signal);
      return kSignalExitBase + signal;
    }
    ranks.take_turn();
  }
  return ranks.exit_code();
}

void declare(CLI::App& app, Arguments& arguments) {
  auto& [options, quiet, respawns] = arguments;
  add_shape_options(app, options.shape);
  app.add_option("--dir", options.directory, "Where the ranks meet; by default a new directory")
      ->envname("HOLDFAST_DIR");
  app.add_flag("--quiet", quiet, "Do not print the job's directory");
  app.add_flag("--respawn", respawns, "Restart ranks that are killed or fail");
  app.add_option("program", options.command, "What each rank runs, after --")->required();
  app.footer(
      "Once it has started, the job goes on when ranks die. The exit code is that of the first "
      "rank\n"
      "that failed or crashed. Ranks ended by SIGKILL or SIGTERM count unless others went on to "
      "close\n"
      "the store. It is 1 if the job lacks its last snapshot.");
}

const Command kRun("run", "Run a whole job on this machine", declare, run);

}  // namespace
}  // namespace holdfast::cli::run_command
