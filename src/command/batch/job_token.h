#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

// Job IDs recur, and a requeue renews all of a job's times. So a job has a token, which a requeue
// keeps and no other submission has. A requeued job takes for its own only what bears that token.
namespace holdfast::tools {

struct JobToken {
  std::string text;      // Empty if the job has none.
  bool is_cron = false;  // Of scrontab. Slurm starts each run of such a job by a requeue.
  bool shows_no_earlier_launch = false;  // A launch of an earlier run would have left another.
};

// What the user must do about a job that has no token.
inline constexpr std::string_view kHowToGiveToken =
    "`launch` tells jobs with the same ID apart by a token in their Slurm comment. If the job or "
    "the site uses or changes that comment, submit with `HOLDFAST_SUBMISSION=$(uuidgen) sbatch`";

// It is HOLDFAST_SUBMISSION, or else in the job's comment, where this puts one if that is empty.
// Slurm lets nobody change a cron job, so its line in the table stands in. `job` is its name for
// Slurm's commands. Throws if the job has been requeued and Slurm does not answer.
JobToken ask_token(const std::string& job, uint32_t run);

bool bears_token(const std::filesystem::path& folder, const JobToken& token);
void leave_token(const std::filesystem::path& folder, const JobToken& token);  // It may fail.

// A new name for a launch. Snapshots record it, and so bear the token too.
std::string new_turn_name(const JobToken& token);
bool is_turn_of(std::string_view turn, const JobToken& token);

}  // namespace holdfast::tools
