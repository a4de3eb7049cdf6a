#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "holdfast/store.h"
#include "testing/harness/chaos/plan.h"
#include "testing/harness/chaos/timeline.h"
#include "testing/harness/checker/timeliness.h"
#include "testing/harness/history/entry_file.h"
#include "testing/harness/history/history_file.h"

namespace holdfast::harness {

// A call, with its retries.
struct Operation {
  core::Call call;
  Time due{};          // If set, the call is part of the load, and is measured.
  Time retry_until{};  // An unknown write is settled first, so that it happens at most once.
  Time overdue_at = core::kNever;  // A try that fails later breaks promise 5, yet is repeated.
  bool audit = false;
  bool moves_block = false;  // The answer does not tell, if it is an error.
  // Gets the last answer. It may start other operations.
  std::function<void(const core::Call&, const Response&)> done;
};

// Makes one thread's calls through the public API, and records, checks and measures each.
class Caller {
 public:
  // `stem` is the path of this process's files, without an extension.
  Caller(Store& store, const Plan& plan, core::Member self, const std::string& stem);

  void start(Operation operation);
  // Hands over answers until `deadline`, or until at most `in_flight` operations are left.
  void work_until(Time deadline);
  void work_down_to(size_t in_flight);
  Response run(core::Call call, Time retry_until, Time overdue_at = core::kNever);
  // If `window` calls are pending, waits for half of them, so that the next ones share packets.
  void keep_within(size_t window) {
    if (pending_.size() >= window) work_down_to(window / 2);
  }

  // Notes how this thread spends the time between the two.
  void begin_stage(std::string stage);
  void end_stage();

  // Calls are measured as a healthy rank's unless one of these touches this rank.
  void expect(std::vector<Incident> incidents);
  // Moves what was measured since the last time into `sample`. Any thread may call this.
  void take_measurements(Sample& sample);
  void note(const Findings& findings);
  [[nodiscard]] bool has_been_healthy(Time since) const;
  Findings& findings() { return sample_.findings; }  // Only while no other thread takes them.
  HistoryWriter& history() { return history_; }

 private:
  struct Pending {
    Operation operation;
    Time first_begin;
    Request request;  // Of the try under way.
    Duration unstarved_begin{};
    uint64_t record = 0;             // Its number in the history, if it is recorded.
    std::optional<uint64_t> ticket;  // While an unknown write is being settled.
  };

  Call prepare(Pending& pending);
  void step(Time deadline);
  void receive(const Result& result, Time now);
  void verify(const Pending& pending, const Result& result, const Response& response);
  void measure(const Pending& pending, const Response& response);
  void report_overdue(const Pending& pending, const Response& response);
  [[nodiscard]] LongCall long_call(const Pending& pending, const Response& response,
                                   Time begin) const;

  const Plan& plan_;
  core::Member self_;
  Queue queue_;
  HistoryWriter history_;
  HistoryWriter acknowledged_;  // The load's writes that the history leaves out, for the audit.
  EntryFile stages_;
  StageNote stage_;
  Duration awaited_{};  // Since the last answer. The next one decides how it counts.
  std::vector<Incident> incidents_;
  IncidentIndex incident_index_{{}, {}};

  absl::flat_hash_map<uint64_t, Pending> pending_;
  std::multimap<Time, uint64_t> waiting_;  // Tags to send, and when.
  uint64_t last_tag_ = 0;
  bool has_been_overdue_ = false;
  std::vector<Result> results_;
  std::mutex sample_mutex_;
  Sample sample_;
};

inline constexpr std::string_view kAcknowledgedExtension = ".acknowledged";

}  // namespace holdfast::harness
