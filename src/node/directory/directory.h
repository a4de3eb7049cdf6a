#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "node/directory/launch_id.h"
#include "protocol/membership/view/view.h"
#include "wire/start_messages.h"

// The files in HOLDFAST_DIR. Each is replaced whole, and only its owner can read it.
namespace holdfast::core {

// Raise it once in each release that changes a message. The handshake does not have it, so that one
// release can still find out whether a job of another runs.
inline constexpr uint32_t kWireVersion = 2;

// Where rank 0 waits for the ranks of a new job. Removed once the job runs.
struct Meeting {
  Secret secret{};  // That of the launch is derived from it.
  std::string host;
  std::vector<Address> addresses;       // Best first.
  std::string failure;                  // Why the start was given up.
  std::vector<std::string> interfaces;  // The interface of each address.
  BatchJob batch_job;
  Rank root;  // Who waits there. Another rank than 0 has taken over from it.
  Rank heir;  // Who would take over, or rank 0 if nobody would.
  uint32_t wire_version = kWireVersion;
  HOLDFAST_FIELDS(secret, host, addresses, failure, interfaces, batch_job, root, heir, wire_version)
};

inline constexpr size_t kMaxContacts = 64;  // In the even sample of a JobRecord.
// A job that runs has put a lost record back by then. See RecordKeeper.
inline constexpr Duration kTimeToRestoreRecord = std::chrono::seconds(4);

// What a restarted rank must know of the launch.
struct JobIdentity {
  BatchJob batch_job;
  uint64_t snapshot_id = 0;  // 0 for none, or if this host has not learnt it.
  std::string kernel;        // As only_kernel() gives it.
  bool operator==(const JobIdentity&) const = default;
  HOLDFAST_FIELDS(batch_job, snapshot_id, kernel)
};

// The job that was launched last, and some ranks through which to reach it.
struct JobRecord {
  Secret secret{};
  std::string host;  // Of the writer. Loopback contacts mean nothing elsewhere.
  std::vector<Contact> contacts;
  bool finished = false;
  // With a rendezvous, a host that is new to the job may lack it.
  std::optional<JobIdentity> identity;
  // The last jobs that finished in this directory, for ranks that they left behind.
  std::vector<Secret> finished_before;
  // The commands' exit codes go by these two: this job's last snapshot, if it saves itself, and
  // those of `finished_before` that did not record theirs as whole.
  std::optional<SaveState> saving;
  std::vector<Secret> unsaved_before;
  uint32_t wire_version = kWireVersion;

  // Its job cannot be asked anything.
  [[nodiscard]] bool is_of_other_release() const { return wire_version != kWireVersion; }
  [[nodiscard]] LaunchId launch() const { return launch_of(secret); }
  [[nodiscard]] bool has_finished(const Secret& job) const {
    return job == secret ? finished : std::ranges::count(finished_before, job) > 0;
  }
  // Whether it has finished, with its last snapshot if it owed one.
  [[nodiscard]] bool has_saved(const Secret& job) const {
    if (job != secret) return has_finished(job) && std::ranges::count(unsaved_before, job) == 0;
    return finished && (!saving || (saving->last.stage == LastSave::Stage::kSettled &&
                                    saving->last.failure.empty()));
  }
  // It never took a write, and so has nothing to save.
  [[nodiscard]] bool has_failed_to_restore() const {
    return finished && saving && saving->is_restoring;
  }
  [[nodiscard]] bool superseded_by(const BatchJob& job) const {
    return identity && job.supersedes(identity->batch_job);
  }
  [[nodiscard]] bool has_outlived(const JobRecord& other) const {
    return has_finished(other.secret) || (identity && other.superseded_by(identity->batch_job));
  }
  bool operator==(const JobRecord&) const = default;
  HOLDFAST_FIELDS(secret, host, contacts, finished, identity, finished_before, saving,
                  unsaved_before, wire_version)
};

Contact contact_of(const View& view, Rank rank);
SaveState save_state_of(const View& view);
JobRecord record_of(const Secret& secret, const View& view);

// A file that is missing, cut short or not in our format reads as nothing. A directory that cannot
// be used, a file of another user, or a whole record of another version, throws StartError. An
// empty path keeps no files.
class Directory {
 public:
  explicit Directory(std::string path) : path_(std::move(path)) {}

  // A read first opens the directory, to refresh NFS's cache of names. One that directly follows
  // another can spare the file system that.
  enum class Names : uint8_t { kRefresh, kAreFresh };

  // One of another release reads as a start that has failed for that reason.
  [[nodiscard]] std::optional<Meeting> read_meeting(Names names = Names::kRefresh) const;
  [[nodiscard]] std::optional<JobRecord> read_job() const;
  void create() const;                       // A failure shows at the next write.
  void write(const Meeting& meeting) const;  // For one that calls a start off.
  void write(const JobRecord& job) const;
  // The meeting is the right to launch. It shares the record's claim, so once another has been
  // published, no update or launch of an earlier one succeeds, wherever that was paused.
  void publish(const Meeting& meeting) const;
  void update(const Meeting& meeting) const;  // Only if it is still in place.
  [[nodiscard]] bool has_meeting(const Secret& meeting) const;
  void remove_meeting() const;
  // Where a rank collects the registrations of others. It has no address if it is on rank 0's host.
  [[nodiscard]] std::optional<Meeting> read_collector(Rank rank,
                                                      Names names = Names::kRefresh) const;
  void write_collector(Rank rank, const Meeting& meeting) const;
  void remove_collector(Rank rank) const;

  // Given the record on file, returns the one to put in its place, or nothing to leave it.
  using Revision = absl::FunctionRef<std::optional<JobRecord>(const std::optional<JobRecord>&)>;
  // Reads and replaces the record as one step, however long this process is paused in between.
  // `revise` may be called several times. Returns whether it was granted. With `meeting`, it is so
  // only while that is in place.
  // NOLINTNEXTLINE(modernize-use-nodiscard)
  bool revise_job(Revision revise, const std::optional<Secret>& meeting = {}) const;

  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] std::string job_path() const;

 private:
  [[nodiscard]] std::string read_file(const char* name, Names names) const;
  void write_file(const char* name, const std::string& bytes) const;
  void create_file(const std::string& draft, const char* name, const std::string& bytes) const;
  [[nodiscard]] bool replace_if(const char* name, const std::string& bytes,
                                absl::FunctionRef<bool()> holds) const;
  void replace_meeting_if(const Meeting& meeting, absl::FunctionRef<bool()> holds) const;
  [[noreturn]] void discard(const std::string& draft, const char* name) const;
  [[noreturn]] void fail(const char* action, const char* name) const;

  std::string path_;
};

}  // namespace holdfast::core
