#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "command/batch/roster.h"
#include "node/directory/store_reports.h"
#include "wire/codec.h"

namespace holdfast::tools {

// The file in HOLDFAST_DIR that takes a rank's or a member's output.
std::filesystem::path output_path(const std::filesystem::path& directory, Ending process);

// The steps that one run of a job starts in a HOLDFAST_DIR are numbered from 0.
std::filesystem::path board_path(const std::filesystem::path& directory, std::string_view run_name,
                                 uint32_t number);

// The directory through which one step's tasks and their supervisor talk. It outlives any node, as
// a connection to srun or to the batch script would not. Writes throw std::system_error.
class Noticeboard {
 public:
  explicit Noticeboard(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] bool create(const Orders& orders) const;  // False if the name is taken.
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path job_directory() const { return path_.parent_path(); }

  // A file that cannot be read gives nothing.
  [[nodiscard]] std::optional<Orders> orders() const { return read<Orders>("orders"); }
  [[nodiscard]] std::optional<Roster> roster() const { return read<Roster>("roster"); }
  [[nodiscard]] std::optional<NodeReport> report_of(const std::string& node) const {
    return read<NodeReport>("nodes/" + node);
  }
  [[nodiscard]] std::map<Ending, uint32_t> exit_codes() const;

  // In a full directory it still changes roster_touched(), which shows that the supervisor lives.
  void post(const Roster& roster) const;
  [[nodiscard]] std::filesystem::file_time_type roster_touched() const;
  void post(const std::string& node, const NodeReport& report) const {
    replace("nodes/" + node, core::encode(report));
  }
  void post(Ending ending, uint32_t exit_code) const;
  // The code 0, in one file with what the rank's task has heard of stores. Neither can go alone.
  void post_success(Ending ending, const std::vector<core::StoreReport>& stores) const;
  [[nodiscard]] std::vector<core::StoreReport> stores_of_ended_ranks() const;  // Throws if unsure.
  void withdraw(const std::set<Ending>& endings) const;                        // All their codes.

  // True for one caller. The supervisor of an earlier term stands down when it sees that.
  [[nodiscard]] bool claim_term(uint32_t term) const { return raise(flag_of(term)); }
  [[nodiscard]] bool is_claimed(uint32_t term) const { return is_raised(flag_of(term)); }

  // Flags that are raised once. `raise` is true for one caller.
  static constexpr const char* kScriptEnded = "script-ended";
  static constexpr const char* kSaving = "saving";  // These three are as final_save.h says.
  static constexpr const char* kSaveFailed = "save-failed";
  static constexpr const char* kSaveEnded = "save-ended";
  static constexpr const char* kInGraceTime = "grace-time";    // Slurm has preempted the job.
  static constexpr const char* kRequeued = "requeued";         // As its script was lost.
  static constexpr const char* kAskingSlurm = "asking-slurm";  // Slowly, what a SIGTERM means.
  // Without Slurm, the first tells the agents to end their tasks. The others come before it.
  static constexpr const char* kCancelled = "cancelled";
  static constexpr const char* kHandedOn = "handed-on";     // The job is to run again.
  static constexpr const char* kSuperseded = "superseded";  // It does, so there is no time to end.
  // An agent raises it before it signals the members' processes on its host. Under Slurm, a lead
  // does once its rank is to die of a SIGTERM.
  static std::string ending_flag(const std::string& host) { return "endings/host-" + host; }
  // The rank's task keeps it alive until kSaveEnded.
  static std::string held_flag(uint32_t rank) { return "endings/rank-" + std::to_string(rank); }
  // While Slurm is ending the member's last step, before this attempt.
  static std::string clearing_flag(uint32_t member, uint32_t attempt) {
    return "clearing-" + std::to_string(member) + "-" + std::to_string(attempt);
  }
  void lower(const std::string& flag) const;
  [[nodiscard]] bool raise(const std::string& flag) const;
  [[nodiscard]] bool is_raised(const std::string& flag) const;
  void touch(const std::string& flag) const;
  [[nodiscard]] std::optional<std::filesystem::file_time_type> touched(
      const std::string& flag) const;

  // Adds a line to the job's events, and to the output that the batch script relays.
  void announce(std::string_view text) const;

 private:
  struct PostedExit {
    Ending ending;
    uint32_t code = 0;
    std::filesystem::path path;
  };

  [[nodiscard]] std::filesystem::path exit_path(Ending ending, uint32_t exit_code) const;
  // A rank has two codes if it ended by itself before its task was killed.
  [[nodiscard]] std::vector<PostedExit> exits() const;
  static std::string flag_of(uint32_t term) { return "term." + std::to_string(term); }
  template <class Item>
  [[nodiscard]] std::optional<Item> read(const std::string& name) const {
    return core::decode<Item>(contents_of(name));
  }
  [[nodiscard]] std::string contents_of(const std::string& name) const;
  void replace(const std::string& name, std::string_view bytes) const;

  std::filesystem::path path_;
};

}  // namespace holdfast::tools
