#pragma once

#include <filesystem>

#include "testing/harness/chaos/worker/caller.h"
#include "testing/harness/chaos/worker/usage_meter.h"
#include "testing/harness/history/entry_file.h"

namespace holdfast::harness {

// The files through which the workers of one machine and their launcher talk.
struct RunFiles {
  std::filesystem::path directory;

  [[nodiscard]] std::filesystem::path plan() const { return directory / "plan.json"; }
  [[nodiscard]] std::filesystem::path ledger() const { return directory / "ledger.index"; }
  [[nodiscard]] std::filesystem::path views() const { return directory / "observer.views"; }
  // Add an extension to get one of the process's files.
  [[nodiscard]] std::string stem(core::Member process) const;

  // Records when a rank reached a stage of the run, for the launcher and for a restart of the rank.
  void mark(core::Rank rank, std::string_view stage, Time time) const;
  [[nodiscard]] std::optional<Time> marked(core::Rank rank, std::string_view stage) const;
};

inline constexpr std::string_view kSamplesExtension = ".samples";
inline constexpr Duration kClosePatience = std::chrono::seconds(120);

// One rank of a chaos run: stores its share of the data, offers the load, and helps to audit.
class Worker {
 public:
  Worker(RunFiles files, Store& store, core::Incarnation incarnation);
  void run(uint64_t opening_bytes);  // The memory that opening the store took.

 private:
  static constexpr size_t kEntriesInFlight = 256;
  static constexpr Duration kStoringPatience = std::chrono::seconds(120);
  // Before the load, a call that runs out of patience fails the run, and is tried on until this.
  static constexpr Duration kLongestStoringCall = std::chrono::minutes(15);
  static constexpr Duration kCostsInterval = std::chrono::seconds(1);

  void store_blocks();
  void store_share();
  void store(core::Call put, size_t window);
  Time agree_on_start();
  int64_t take_number(std::string_view counter, Time give_up, Time overdue_at = core::kNever);

  // In load.cpp.
  void offer_load();
  void offer_load_and_scan();
  void work_and_observe();
  void offer_small_calls();
  void offer_blocks();
  void offer_bursts();
  void offer(Workload& workload, Time due);
  void rewrite_block(size_t burst, uint32_t turn);
  void probe(uint64_t turn, Time due);
  [[nodiscard]] bool bursts_at(Time due) const;
  core::Call probe_put(uint64_t range);
  void write_sample(uint32_t index);

  // In costs.cpp.
  void measure_idling_and_race(uint64_t opening_bytes);
  void read_costs();

  // In fill.cpp. Returns the numbers of the blocks that this rank has stored.
  std::vector<uint64_t> fill();

  // In audit.cpp.
  void fill_and_audit();
  void audit(const std::vector<uint64_t>& filled, Time begin);
  std::optional<uint64_t> draw(std::string_view counter, uint64_t shares);
  std::optional<uint64_t> draw_share(std::string_view work, uint64_t shares);
  void audit_writes(const std::filesystem::path& file);
  void audit_ledger(core::RangeId range);
  void audit_beside_ledger(uint64_t share, uint64_t shares);
  void audit_and_count(std::string key, size_t window);
  void audit_key(std::string key, size_t window, std::function<void(const Response&)> answered);
  [[nodiscard]] std::string key_beside_ledger(uint64_t index) const;

  RunFiles files_;
  Store& store_;
  const Plan plan_;
  const Script script_;
  const core::Member self_;
  const uint32_t client_;       // Differs between all processes of the run.
  std::optional<Store> guest_;  // If there is one, the calls go through it.
  Caller caller_;
  // Blocks have their own thread: making and checking one would delay the small calls' answers.
  Caller block_caller_;
  Caller burst_caller_;  // Likewise, it would delay the answers for other blocks.
  EntryFile samples_;
  Costs costs_;  // Since the last sample.
  UsageMeter meter_;
  Workload ledger_;
  Workload blocks_;
  Workload burst_blocks_;
  Workload hot_;
  Random random_;
  Time start_;
  bool audit_failed_ = false;
  bool has_met_unusable_key_ = false;
  Time unanswered_since_ = core::kNever;  // From the first get that failed since the last answer.
};

}  // namespace holdfast::harness
