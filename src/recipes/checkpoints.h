#pragma once

#include <map>
#include <mutex>
#include <set>

#include "recipes/arrays.h"
#include "recipes/checkpoint_record.h"
#include "recipes/shared_record.h"

namespace holdfast::core {

// One writer's or reader's handle on the saved steps of a model. A step is whole once one life of
// the model has put all its parts. A life is what `resume` names. For a model that does not call
// that, checkpoints_unnamed.cpp infers it. Thread-safe.
class Checkpoints {
 public:
  static constexpr uint32_t kMostParts = 4096;

  // With `keep` 0 it can only read, and is never taken for a writer.
  Checkpoints(Client& client, std::string name, int64_t parts, int64_t keep);
  ~Checkpoints();

  // These two throw CallFailed with kConflict if the model has been restarted without this writer.
  std::optional<int64_t> resume(int64_t life);
  void put(int64_t step, int64_t part, const ArrayShape& shape, const char* elements);
  std::optional<int64_t> latest();
  // Returns 0 unless the step is whole.
  Version get(int64_t step, int64_t part, const ArrayRead& array);
  // Call it last, with a client that repeats no call. It only spares the writers a Conflict.
  void note_freed(Client& once) noexcept;

 private:
  using Record = SharedRecord<CheckpointRecord>;
  // A writer's call of `latest`. What the writer does next shows whether it polled or resumed.
  struct Revisit {
    ResumeLook look;
    uint64_t last_barrier = 0;
    Client::NextBarrier next_barrier;
    bool has_read_own_part = false;
    std::set<uint32_t> other_parts_read;
  };
  // A put that ended in an error.
  struct FailedPut {
    StepId id;
    uint64_t handle = 0;
    size_t hash = 0;  // Of its shape and elements.
  };

  // Why the step that a part completes may not become whole.
  struct Doubt {
    PartWriters::Handles writers;
    bool may_pass = false;  // With another process's next call.
  };

  // A put that is in such doubt waits 1 ms, 2 ms and so on, a second in all. Only progress rests on
  // that: the doubt is never set aside.
  static constexpr uint32_t kMostWaits = 10;
  static constexpr std::string_view kReplaced =
      "another process has restarted the model, or may have; to join in, resume from the step that "
      "latest() gives. Processes that only read must open with keep 0. If all start with resume(), "
      "a restart is never in doubt";

  Record read();
  [[nodiscard]] bool may_write() const { return keep_ > 0 && !client_.is_snapshot(); }
  void check_may_write() const;
  [[nodiscard]] uint32_t checked(int64_t part) const;
  [[nodiscard]] std::string key_of(StepId id, uint32_t part) const;
  void erase_dropped(Record& record);
  // For a write that a full store must not keep from being read. Returns whether it had room.
  static bool unless_full(absl::FunctionRef<void()> write);

  // Reading.
  StepId newest_intact(Record& record);
  void drop_broken_steps(Record& record);
  bool has_all_parts(const SavedStep& step);

  // Writing.
  void save(int64_t step, uint32_t part, const ArrayShape& shape, const char* elements, StepId& id);
  bool has_saved_before(int64_t step, uint32_t part, const ArrayShape& shape, const char* elements);
  StepId announce(Record& record, int64_t step, uint32_t part);
  void check_life(const CheckpointRecord& state, uint32_t part);
  [[nodiscard]] bool writes(const CheckpointRecord& state, uint32_t part) const;
  [[nodiscard]] bool is_replaced(const CheckpointRecord& state) const;
  bool enter(CheckpointRecord& state, std::optional<PartWriter> newcomer, int64_t step,
             uint32_t part);
  bool note_stored(Record& record, uint64_t handle, StepId id, uint32_t part, bool follows_look);
  bool survived_resets(SavedStep& step);
  void note_put(int64_t step, uint32_t part);
  bool make_room(uint32_t part);
  bool erase_strays(const CheckpointRecord& state, uint32_t part);
  void resume_as(const ResumeLook& look, Client::NextBarrier next_barrier);
  [[noreturn]] void refuse(std::string_view cause);

  // Lives that have no name.
  uint64_t read_tickets();
  void note_opened(const Record& record);
  void look(Record& record, StepId base);
  Moment take_ticket(const Record& record);
  void note_read(Record& record, const SavedStep& step, uint32_t part);
  void withdraw_ticket(uint64_t ticket);
  bool only_puts_again(const Record& record, int64_t step, uint32_t part);
  [[nodiscard]] std::optional<int64_t> put_beyond(const Revisit& revisit, uint32_t part) const;
  bool has_resumed(const Revisit& revisit, const Record& record, int64_t step, uint32_t part);
  bool has_sign_of_restart(const Record& record, int64_t step);
  void judge_revisit(Record& record, int64_t step, uint32_t part);
  void revoke_if_mixed(Record& record, int64_t step, uint32_t part);
  PartWriter as_newcomer(const Record& record);
  bool clear_way(Record& record, const PartWriter& newcomer, int64_t step, uint32_t part);
  void check_bases(Record& record);
  Doubt doubt_in(const CheckpointRecord& state);
  void replace_overtaken(Record& record);
  Liveness liveness_of(const PartWriters& writers, const PartWriters::Handles& handles,
                       bool asks_down_gateways = true);
  bool has_dead(const PartWriters& writers);
  bool has_held_look(const PartWriters& writers);

  Client& client_;
  const std::string name_;
  const uint32_t parts_;
  const uint32_t keep_;

  CallMutex mutex_;  // For the rest.
  uint64_t handle_ = client_.random();
  uint64_t life_ = 0;  // NamedLife::id, once it has called `resume`.
  ResumeLook look_;
  Client::NextBarrier next_barrier_ = client_.next_barrier();  // After that look.
  bool follows_look_ = false;     // Its next put follows a look that was taken for a poll.
  std::vector<bool> read_parts_;  // Of the step that it last looked at. Empty if none.
  IdleLook idle_;
  bool has_joined_ = false;
  bool is_refused_ = false;
  std::optional<Revisit> revisit_;
  std::optional<uint64_t> losses_;                                 // As this handle last knew them.
  std::map<uint32_t, int64_t> highest_put_;                        // By part.
  std::map<std::pair<int64_t, uint32_t>, FailedPut> failed_puts_;  // By step and part.
};

// For a guest that ends with no error: it has not died, and where it only looked, it was a reader.
void note_closing(Client& client, Client& users_client);

}  // namespace holdfast::core
