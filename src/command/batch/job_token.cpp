#include "command/batch/job_token.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <fstream>

#include "base/checksum.h"
#include "client/config/launcher.h"
#include "command/batch/slurm.h"
#include "command/system/files.h"
#include "snapshot/writer.h"

namespace holdfast::tools {
namespace {

constexpr std::string_view kTokenFile = "comment";

std::string new_token() { return "holdfast:" + core::unique_suffix(); }

// A script may have added notes of its own to the comment.
std::string token_in(const std::string& comment) {
  constexpr std::string_view kPrefix = "holdfast:";
  constexpr size_t kLength = kPrefix.size() + 16;
  const std::string token =
      comment.substr(std::min(comment.find(kPrefix), comment.size()), kLength);
  const bool is_whole =
      token.size() == kLength &&
      token.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string::npos;
  return is_whole ? token : "";
}

std::string turn_prefix(const JobToken& token) {
  return fmt::format("launch-{:016x}-", core::hash_of(token.text));
}

}  // namespace

JobToken ask_token(const std::string& job, uint32_t run) {
  const bool is_requeued = run > 1;
  const std::string run_mark = fmt::format("(run {})", run);
  const auto answer = [&](const std::optional<std::string>& given) {
    if (given || !is_requeued) return given;
    throw std::runtime_error(
        "the job has been requeued, but Slurm does not answer, so `launch` cannot tell which "
        "snapshots are its own; submit it again, with the one that is wanted in HOLDFAST_RESTORE");
  };
  std::string token = core::process_environment("HOLDFAST_SUBMISSION");
  bool is_of_this_run = false;
  if (token.empty()) {
    const std::optional<std::string> comment = answer(ask_comment(job));
    if (!comment) return {};
    token = token_in(*comment);
    is_of_this_run = !token.empty() && absl::StrContains(*comment, run_mark);
    // A comment of the user's is never changed, as sites' scripts read it.
    if (std::string fresh = new_token();
        comment->empty() && set_comment(job, is_requeued ? fresh + run_mark : fresh)) {
      token = std::move(fresh);
      is_of_this_run = true;
    }
  }
  if (!token.empty() && !is_requeued) return {token};
  const std::string line = answer(ask_cron_line(job)).value_or("");
  if (token.empty() && !line.empty()) {
    token = fmt::format("{} {}", core::process_environment("SLURM_CLUSTER_NAME"), line);
  }
  return {token, !line.empty(), is_of_this_run};
}

bool bears_token(const std::filesystem::path& folder, const JobToken& token) {
  if (token.text.empty() || !exists(folder / kTokenFile)) return false;
  const std::string noted = read_file(folder / kTokenFile);
  return noted == token.text || token_in(noted) == token.text;
}

void leave_token(const std::filesystem::path& folder, const JobToken& token) {
  if (!bears_token(folder, token)) std::ofstream(folder / kTokenFile) << token.text;
}

std::string new_turn_name(const JobToken& token) {
  return turn_prefix(token) + core::unique_suffix();
}

bool is_turn_of(std::string_view turn, const JobToken& token) {
  return !token.text.empty() && turn.starts_with(turn_prefix(token));
}

}  // namespace holdfast::tools
