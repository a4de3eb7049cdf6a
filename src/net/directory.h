#pragma once

#include <optional>
#include <string>
#include <vector>

#include "membership/view.h"
#include "net/handshake.h"

// The two files in HOLDFAST_DIR. Each is replaced whole, and only its owner can read it.
namespace holdfast::core {

// Where rank 0 waits for the ranks of a new job. Removed once the job runs.
struct Meeting {
  Secret secret{};  // It also names the job.
  std::string host;
  std::vector<Address> addresses;  // Best first.
  std::string failure;             // Why the start was given up.
  HOLDFAST_FIELDS(secret, host, addresses, failure)
};

struct Contact {
  Rank rank;
  Address address;
  bool up = true;
  bool operator==(const Contact&) const = default;
  HOLDFAST_FIELDS(rank, address, up)
};

// The job that was launched last, and some ranks through which to reach it.
struct JobRecord {
  Secret secret{};
  std::string host;  // Of the writer. Loopback contacts mean nothing elsewhere.
  std::vector<Contact> contacts;
  bool finished = false;
  bool operator==(const JobRecord&) const = default;
  HOLDFAST_FIELDS(secret, host, contacts, finished)
};

JobRecord record_of(const Secret& secret, const View& view);

// A file that is missing, cut short or not in our format reads as nothing. A directory that cannot
// be used, or a file of another user, throws StartError. An empty path keeps no files.
class Directory {
 public:
  explicit Directory(std::string path) : path_(std::move(path)) {}

  [[nodiscard]] std::optional<Meeting> read_meeting() const;
  [[nodiscard]] std::optional<JobRecord> read_job() const;
  void write(const Meeting& meeting) const;
  void write(const JobRecord& job) const;
  void remove_meeting() const;

  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] std::string job_path() const;

 private:
  [[nodiscard]] std::string read_file(const char* name) const;
  void write_file(const char* name, const std::string& bytes) const;
  [[noreturn]] void fail(const char* action, const char* name) const;

  std::string path_;
};

}  // namespace holdfast::core
