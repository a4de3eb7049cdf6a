#include "command/batch/stage_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "command/batch/launch_exit.h"
#include "command/system/files.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStageExtension = ".stage";
constexpr std::string_view kLastRunFile = "last-run";

std::vector<Stage> read_stages(const fs::path& folder) {
  std::vector<Stage> stages;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (path.extension() != kStageExtension) continue;
    if (auto stage = core::decode<Stage>(read_file(path))) stages.push_back(*std::move(stage));
  }
  std::ranges::sort(stages, {}, &Stage::file);
  return stages;
}

// Whether a cron job is still at the same work: this run has begun it, or the last run that reached
// a launch was ended in the middle of it. One whose launch failed by itself, or was refused, has
// ended, and has said so.
bool is_under_way(const fs::path& folder, const std::vector<Stage>& stages, uint32_t run) {
  uint32_t reached = 0;
  std::ifstream(folder / kLastRunFile) >> reached;
  if (reached == run) return true;
  for (const Stage& stage : stages) reached = std::max(reached, stage.last_run);
  return std::ranges::any_of(stages, [&](const Stage& stage) {
    if (stage.last_run == run) return true;
    if (stage.last_run != reached || stage.has_ended) return false;
    const std::optional<LaunchExit> exit = read_exit(exit_file(folder, stage.runs.front()));
    return !exit || !exit->have_ranks_ended;
  });
}

void remove_stage(const fs::path& folder, const Stage& stage) {
  remove(stage_file(folder, stage));
  for (const RunPlaces& run : stage.runs) remove(exit_file(folder, run));
}

}  // namespace

StageList take_stage_list(const fs::path& folder, const core::BatchJob& job, const JobToken& token,
                          const std::string& submitted) {
  StageList list{read_stages(folder)};
  const bool is_own = bears_token(folder, token);
  const auto is_of_this_run = [&](const Stage& stage) {
    const bool is_known = !submitted.empty() && !stage.submitted.empty();
    return stage.last_run == job.run && (is_known ? stage.submitted == submitted : is_own);
  };
  if (job.run == 1 || (token.is_cron && !(is_own && is_under_way(folder, list.stages, job.run)))) {
    for (const Stage& stage : list.stages) {
      if (!is_of_this_run(stage)) remove_stage(folder, stage);
    }
    std::erase_if(list.stages, std::not_fn(is_of_this_run));
  } else if (!is_own && !std::ranges::all_of(list.stages, is_of_this_run)) {
    throw std::runtime_error(fmt::format(
        "the job has been requeued, but {:?} lacks its token, and so may be of a job with the same "
        "ID; submit it again, with the snapshot that is wanted in HOLDFAST_RESTORE. {}",
        folder.native(), kHowToGiveToken));
  }
  leave_token(folder, token);
  if (token.is_cron) {
    std::ofstream(folder / kLastRunFile) << job.run;
    list.first_run = job.run;
    for (const Stage& stage : list.stages) {
      list.first_run = std::min(list.first_run, stage.runs.back().run);
    }
  }
  return list;
}

fs::path stage_file(const fs::path& folder, const Stage& stage) {
  return folder / (stage.file + std::string(kStageExtension));
}

void store_stage(const fs::path& file, const Stage& stage) {
  try {
    const fs::path draft = file.native() + ".new";
    write_file(draft, core::encode(stage));
    rename(draft, file);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): most jobs never need it.
  }
}

void note_success(const fs::path& stage_file) {
  try {
    std::optional<Stage> stage = core::decode<Stage>(read_file(stage_file));
    if (stage && !std::exchange(stage->has_ended, true)) store_stage(stage_file, *stage);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it had found no room.
  }
}

fs::path exit_file(const fs::path& folder, const RunPlaces& run) {
  return folder / (turn_name(run) + ".exit");
}

}  // namespace holdfast::tools
