#pragma once

#include <mutex>

#include "recipes/arrays.h"
#include "recipes/shared_record.h"

namespace holdfast::core {

// One writer's or reader's handle on the saved steps of a model. A run is the time from one start
// of the model to the next, and a step is whole once one run has put all its parts. Thread-safe.
class Checkpoints {
 public:
  static constexpr uint32_t kMostParts = 4096;

  Checkpoints(Client& client, std::string name, int64_t parts, int64_t keep);

  // Throws CallFailed with kConflict if the model has been restarted without this writer.
  void put(int64_t step, int64_t part, const ArrayShape& shape, const char* elements);
  std::optional<int64_t> latest();
  // Returns 0 unless the step is whole.
  Version get(int64_t step, int64_t part, const ArrayRead& array);

 private:
  struct Step {
    int64_t number = 0;
    uint64_t run = 0;
    std::vector<uint32_t> parts;  // Those that are stored. Emptied once it is whole.
    bool is_whole = false;
    HOLDFAST_FIELDS(number, run, parts, is_whole)
  };
  struct Writer {
    uint32_t part = 0;
    uint64_t handle = 0;
    uint64_t ticket = 0;
    Owner owner;
    HOLDFAST_FIELDS(part, handle, ticket, owner)
  };
  struct State {
    uint32_t parts = 0;
    uint64_t run = 0;
    uint64_t tickets_before = 0;   // So many were taken by processes of earlier runs.
    uint64_t restarts_before = 0;  // Of the job's ranks, when this run began.
    std::vector<Writer> writers;   // Of this run.
    std::vector<Step> steps;
    std::vector<Step> dropped;  // Their parts have yet to be erased.
    HOLDFAST_FIELDS(parts, run, tickets_before, restarts_before, writers, steps, dropped)
  };
  using Record = SharedRecord<State>;

  Record read();
  [[nodiscard]] uint32_t checked(int64_t part) const;
  [[nodiscard]] std::string key_of(const Step& step, uint32_t part) const;
  uint64_t announce(Record& record, int64_t step, uint32_t part);
  bool join(State& state, uint32_t part);
  [[nodiscard]] bool shows_restart(const State& state) const;
  void begin_run(State& state) const;
  void drop_old_steps(State& state) const;
  void erase_dropped(Record& record);
  [[noreturn]] void refuse();

  Client& client_;
  const std::string name_;
  const uint32_t parts_;
  const uint32_t keep_;

  std::mutex mutex_;  // For the rest.
  uint64_t handle_ = client_.random();
  uint64_t seen_run_ = 0;  // When this handle, not yet writing, last looked for a step to resume.
  uint64_t own_run_ = 0;   // Once it writes.
  uint64_t ticket_ = 0;    // Counts the handles that have looked for a step to resume.
  bool is_refused_ = false;
};

}  // namespace holdfast::core
