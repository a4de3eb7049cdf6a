#include "tools/batch/job_token.h"

#include <fmt/format.h>

#include <fstream>

#include "snapshot/writer.h"
#include "tools/batch/slurm.h"
#include "tools/system/files.h"

namespace holdfast::tools {
namespace {

// Tells apart jobs that could get no token.
void refuse_other_submitter(const std::filesystem::path& folder, const core::BatchJob& job,
                            const std::string& name) {
  const std::filesystem::path file = folder / "submitter";
  const std::string submitter = ask_submitter(name);
  const std::string noted = job.run > 1 && exists(file) ? read_file(file) : "";
  if (noted.empty()) {
    std::ofstream(file) << submitter;
  } else if (!submitter.empty() && submitter != noted) {
    throw std::runtime_error(fmt::format(
        "the job has been requeued, but {:?} is of a job with the same ID, whose submitting host, "
        "session and script were {:?} and not {:?}; move that folder away, or submit this job "
        "again",
        folder.native(), noted, submitter));
  }
}

}  // namespace

// A comment of the user's is never changed, as sites' scripts read it. They also rewrite it, so one
// that differs proves nothing.
void refuse_anothers_folder(const std::filesystem::path& folder, const core::BatchJob& job,
                            const std::string& name) {
  constexpr std::string_view kPrefix = "holdfast:";
  std::optional<std::string> comment = ask_comment(name);
  if (!comment || !comment->starts_with(kPrefix)) refuse_other_submitter(folder, job, name);
  const std::filesystem::path file = folder / "comment";
  if (job.run > 1 && exists(file)) {
    const std::string noted = read_file(file);
    if (!comment || noted.empty() || noted == comment) return;
    const size_t end = noted.find_first_not_of("0123456789abcdef", kPrefix.size());
    const std::string token = noted.substr(0, end);  // The script may have added a note.
    if (!comment->empty() && (!comment->starts_with(kPrefix) || comment->starts_with(token)))
      return;
    throw std::runtime_error(fmt::format(
        "the job has been requeued, but {:?} is of a job with the same ID and the comment {:?}, "
        "which this one lacks; move that folder away, or submit this job again",
        folder.native(), noted));
  }
  if (comment && comment->empty()) {
    const std::string token = fmt::format("{}{}", kPrefix, core::unique_suffix());
    if (set_comment(name, token)) comment = token;
  }
  std::ofstream(file) << comment.value_or("");  // A full disk must not stop the launch.
}

}  // namespace holdfast::tools
