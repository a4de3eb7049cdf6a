#pragma once

#include <map>
#include <mutex>

#include "recipes/arrays.h"
#include "recipes/checkpoint_record.h"
#include "recipes/shared_record.h"

namespace holdfast::core {

// One writer's or reader's handle on the saved steps of a model. A step is whole once one life of
// the model has put all its parts; checkpoint_writers.h has the rule. Thread-safe.
class Checkpoints {
 public:
  static constexpr uint32_t kMostParts = 4096;

  // With `keep` 0 it can only read, and is never taken for a writer.
  Checkpoints(Client& client, std::string name, int64_t parts, int64_t keep);
  ~Checkpoints();

  // Throws CallFailed with kConflict if the model has been restarted without this writer.
  void put(int64_t step, int64_t part, const ArrayShape& shape, const char* elements);
  std::optional<int64_t> latest();
  // Returns 0 unless the step is whole.
  Version get(int64_t step, int64_t part, const ArrayRead& array);

 private:
  using Record = SharedRecord<CheckpointRecord>;
  // A writer's call of `latest`. What the writer does next shows whether it polled or resumed.
  struct Revisit {
    ResumeLook look;
    uint64_t last_barrier = 0;
    bool has_read_own_part = false;
    bool has_read_other_part = false;
  };
  // A put that ended in an error.
  struct FailedPut {
    StepId id;
    size_t hash = 0;  // Of its elements.
  };

  Record read();
  uint64_t read_tickets();
  [[nodiscard]] uint32_t checked(int64_t part) const;
  [[nodiscard]] std::string key_of(StepId id, uint32_t part) const;
  void erase_dropped(Record& record);

  // Reading.
  StepId newest_intact(Record& record);
  void drop_broken_steps(Record& record);
  bool has_all_parts(const SavedStep& step);
  void look(Record& record, StepId base);
  Moment take_ticket(const Record& record);
  void note_read(const Record& record, const SavedStep& step, uint32_t part);
  void give_back_ticket();

  // Writing.
  void save(int64_t step, uint32_t part, const ArrayShape& shape, const char* elements, StepId& id);
  bool has_saved_before(int64_t step, uint32_t part, std::string_view elements);
  StepId announce(Record& record, int64_t step, uint32_t part);
  void revoke_if_mixed(Record& record, int64_t step, uint32_t part);
  [[nodiscard]] bool writes(const CheckpointRecord& state, uint32_t part) const;
  [[nodiscard]] bool is_replaced(const CheckpointRecord& state) const;
  bool enter(CheckpointRecord& state, std::optional<PartWriter> newcomer, int64_t step,
             uint32_t part);
  void judge_revisit(Record& record, int64_t step, uint32_t part);
  PartWriter as_newcomer(const Record& record);
  bool clear_way(Record& record, const PartWriter& newcomer, uint32_t part);
  bool note_stored(Record& record, uint64_t handle, StepId id, uint32_t part);
  PartWriters::Handles doubted_in(const CheckpointRecord& state);
  bool survived_resets(SavedStep& step);
  void note_put(int64_t step, uint32_t part);
  bool make_room();
  void resume_as(const ResumeLook& look);
  void end_life(Record& record);
  [[noreturn]] void refuse(std::string_view cause);

  Client& client_;
  const std::string name_;
  const uint32_t parts_;
  const uint32_t keep_;

  CallMutex mutex_;  // For the rest.
  uint64_t handle_ = client_.random();
  ResumeLook look_;
  std::vector<bool> read_parts_;  // Of the step that it last looked at. Empty if none.
  IdleLook idle_;
  bool has_joined_ = false;
  bool is_refused_ = false;
  std::optional<Revisit> revisit_;
  std::optional<uint64_t> losses_;                                 // As this handle last knew them.
  std::map<uint32_t, int64_t> highest_put_;                        // By part.
  std::map<std::pair<int64_t, uint32_t>, FailedPut> failed_puts_;  // By step and part.
};

// For a process that ends with no error: its looks that no put followed were a reader's.
void withdraw_idle_looks(Client& client, IdleLooks& looks);

}  // namespace holdfast::core
