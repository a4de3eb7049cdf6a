#include "command/batch/hosts/runs.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <thread>

#include "client/config/launcher.h"
#include "client/policy/tenancy.h"
#include "command/batch/allocation.h"
#include "command/batch/dispatch.h"
#include "command/batch/final_save.h"
#include "command/batch/hosts/commands.h"
#include "node/guest/attach.h"
#include "snapshot/series_entries.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

// It has a file for each run, with the path of its board.
fs::path folder_of_runs(const fs::path& home, const std::string& name) {
  // A run's directory is holdfast-NAME.N.
  if (!is_plain_name(name) || name.find('.') != std::string::npos) {
    throw std::invalid_argument(fmt::format(
        "--job is {:?}; give the job a name of letters, digits, dashes and underscores, with a "
        "letter or a digit first. A later launch with the same name carries the job on",
        name));
  }
  return home / ("holdfast-" + name) / "runs";
}

// For a run that may have no board yet.
fs::path cancel_mark(const fs::path& folder, uint32_t run) {
  return folder / fmt::format("{}.cancelled", run);
}

uint32_t last_run_in(const fs::path& folder) {
  uint32_t last = 0;
  if (!exists(folder)) return last;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (uint32_t run = 0; absl::SimpleAtoi(file.filename().native(), &run))
      last = std::max(last, run);
  }
  return last;
}

// A run gets a board only once those before it are fenced, so only the last one counts.
std::optional<Noticeboard> last_board_in(const fs::path& folder, uint32_t last_run) {
  for (uint32_t run = last_run; run > 0; --run) {
    const std::string path = read_file(folder / std::to_string(run));
    if (!path.empty()) return Noticeboard(path);
  }
  return std::nullopt;
}

std::map<std::string, uint64_t> beats_on(const Noticeboard& board, const Orders& orders) {
  std::map<std::string, uint64_t> beats;
  for (const auto& [host, tasks] : orders.on_hosts.hosts) {
    if (const std::optional<NodeReport> report = board.report_of(host)) beats[host] = report->beat;
  }
  return beats;
}

// A first run would start empty beside them.
void refuse_traces_of_runs(const fs::path& folder, const std::string& name) {
  const fs::path own = folder.parent_path();
  fs::path trace;
  if (exists(own)) {
    for (const fs::path& entry : fs::directory_iterator(own)) {
      if (entry != folder) trace = entry;
    }
  }
  fs::path series = core::process_environment("HOLDFAST_SNAPSHOT_DIR");
  const fs::path directory = core::process_environment("HOLDFAST_DIR");
  if (series.empty() && !directory.empty()) series = directory / own.filename() / "snapshots";
  if (!series.empty()) {
    for (const core::Tenant& tenant : core::tenants_of(series)) {
      if (tenant.batch_job.id == name) trace = series;
    }
    for (const core::SeriesEntry& entry : core::list_series(series)) {
      if (entry.origin && entry.origin->lineage.batch_job.id == name) trace = series;
    }
  }
  if (trace.empty()) return;
  throw std::runtime_error(fmt::format(
      "{:?} is of a job named {}, but {:?} lists no run of it; launch it from the directory in "
      "which it began, or give another --job, with the snapshot that is wanted in HOLDFAST_RESTORE",
      trace.native(), name, folder.native()));
}

// One that is ending gets time for that. Nodes that are only frozen find the flags if they return.
void fence_run(const Noticeboard& board, const std::string& name) {
  const bool is_ending = board.is_raised(Noticeboard::kCancelled) ||
                         board.roster().value_or(Roster{}).exit_code.has_value();
  // A job that has submitted this one is told to end only once that command has returned.
  const core::Duration patience =
      is_ending || board.is_raised(Noticeboard::kHandedOn) ? 4 * kTimeToEnd : core::Duration{};
  if (!await_silence(board, patience) || core::job_answers(board.job_directory())) {
    throw std::runtime_error(fmt::format(
        "job {0} still runs in {1:?}; wait for its end, or end it with `holdfast launch --job {0} "
        "--cancel`",
        name, board.job_directory().native()));
  }
  std::ignore = board.raise(Noticeboard::kSuperseded);
  std::ignore = board.raise(Noticeboard::kCancelled);
}

}  // namespace

NamedRun::NamedRun(const fs::path& home, const std::string& name)
    : folder_(folder_of_runs(home, name)), job_{name, last_run_in(folder_) + 1} {
  if (job_.run == 1) refuse_traces_of_runs(folder_, name);
  create_directories(folder_);
  const fs::path own = folder_ / std::to_string(job_.run);
  remove(cancel_mark(folder_, job_.run));  // Of a launch that was refused.
  // Of two launches at once, either the earlier finds this file, or this one finds its board.
  create_file(own);
  try {
    const std::optional<Noticeboard> board = last_board_in(folder_, job_.run - 1);
    follows_a_start_ = board.has_value();
    if (board) fence_run(*board, name);
  } catch (const std::exception&) {
    if (last_run_in(folder_) == job_.run) remove(own);
    throw;
  }
}

void NamedRun::note_board(const Noticeboard& board) const {
  replace_file(folder_ / std::to_string(job_.run), board.path().native());
  if (exists_afresh(cancel_mark(folder_, job_.run)))
    throw std::runtime_error("the job has been cancelled");
  if (last_run_in(folder_) == job_.run) return;
  throw std::runtime_error(fmt::format("another launch of job {} has begun meanwhile", job_.id));
}

bool await_silence(const Noticeboard& board, core::Duration patience) {
  const std::optional<Orders> orders = board.orders();
  if (!orders) return true;
  auto deadline = std::chrono::steady_clock::now() + patience;
  SaveWatch save(board);
  for (std::map<std::string, uint64_t> last = beats_on(board, *orders);;) {
    std::this_thread::sleep_for(kRoundsToJudge * orders->period);
    std::map<std::string, uint64_t> now = beats_on(board, *orders);
    if (now == last) return true;
    if (save.look()) deadline = std::chrono::steady_clock::now() + patience;
    if (std::chrono::steady_clock::now() >= deadline) return false;
    last = std::move(now);
  }
}

void cancel_job(const fs::path& home, const std::string& name) {
  const fs::path folder = folder_of_runs(home, name);
  const uint32_t run = last_run_in(folder);
  if (run == 0) {
    throw std::invalid_argument(
        fmt::format("no job named {} has run in {:?}", name, home.native()));
  }
  // Either that run finds the mark, or this finds its board.
  write_file(cancel_mark(folder, run), "");
  const std::optional<Noticeboard> board = last_board_in(folder, run);
  if (!board) return;
  const bool had_ended = board->is_raised(Noticeboard::kSaveEnded);
  if (board->raise(Noticeboard::kCancelled)) board->announce("the job has been cancelled");
  const fs::path log = board->job_directory() / "launch.out";
  if (!await_silence(*board, 2 * kTimeToEnd))
    throw std::runtime_error(fmt::format("job {} has yet to end; see {:?}", name, log.native()));
  const bool is_saved =
      board->is_raised(Noticeboard::kSaveEnded) && !board->is_raised(Noticeboard::kSaveFailed);
  if (!had_ended && has_final_save_begun(*board) && !is_saved) {
    throw std::runtime_error(
        fmt::format("job {} has ended, but could not be saved; see {:?}", name, log.native()));
  }
}

}  // namespace holdfast::tools
