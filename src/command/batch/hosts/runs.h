#pragma once

#include "command/batch/noticeboard.h"
#include "wire/batch_job.h"

// Without Slurm, a job is a name in a working directory, and each launch with that name is its next
// run, as after a requeue. But no scheduler vouches that the run before is over.
namespace holdfast::tools {

class NamedRun {
 public:
  // Takes the next number, waits for the earlier runs to end, and fences them. Throws if one goes
  // on, or if there are traces of runs that are not on record.
  NamedRun(const std::filesystem::path& home, const std::string& name);

  [[nodiscard]] const core::BatchJob& job() const { return job_; }
  // Whether an earlier run got as far as to start anything.
  [[nodiscard]] bool follows_a_start() const { return follows_a_start_; }
  // Call it before anything is started. Throws if it is cancelled, or a later run has begun.
  void note_board(const Noticeboard& board) const;

 private:
  std::filesystem::path folder_;
  core::BatchJob job_;
  bool follows_a_start_ = false;
};

// Whether no node has reported for a few periods, before the time was up. That time stands still
// while the job is being saved.
bool await_silence(const Noticeboard& board, core::Duration patience);

// Tells the job's agents to save it and end their tasks, and waits for that. Throws if they do not.
void cancel_job(const std::filesystem::path& home, const std::string& name);

}  // namespace holdfast::tools
