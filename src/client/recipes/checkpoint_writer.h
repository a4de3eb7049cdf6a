#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "client/recipes/checkpoint_series.h"

namespace holdfast::core {

// The puts of one handle in one life of the model. Thread-safe.
//
// The first writer of a step lists a save in the record. Each then stores its part and marks it in
// a PartTally, and the last makes the save whole. A new life drops all unfinished saves by a write
// of the same record, so no save gets parts of two lives.
//
// A handle claims a part before it first puts it. It is then the part's only writer in this life,
// and so knows without asking whether a save has the part. A part's nth put of a step belongs to
// that step's nth save, so a put waits while the unfinished save has its part.
class CheckpointWriter {
 public:
  // With `is_alone`, no other handle can join the life, and parts need no claims.
  CheckpointWriter(const CheckpointSeries& series, uint32_t keep, uint64_t life, bool is_alone)
      : series_(series), client_(series.client()), keep_(keep), life_(life), is_alone_(is_alone) {}

  [[nodiscard]] uint64_t life() const { return life_; }
  void put(int64_t step, uint32_t part, const ArrayShape& shape, const char* elements);

 private:
  using Record = CheckpointSeries::Record;
  using Place = std::pair<int64_t, uint32_t>;  // A step and a part.

  struct Put {
    int64_t step = 0;
    uint32_t part = 0;
    const ArrayShape& shape;
    const char* elements = nullptr;
    StepId key;  // Where the array may have been stored.
    bool is_stored = false;
    StepId save;            // In which it may have been counted.
    bool is_saved = false;  // That save is known to have become whole.

    [[nodiscard]] SecretHash hash() const;
  };
  // A put that ended in an error after it had begun to store its array.
  struct FailedPut {
    StepId key;
    std::optional<SecretHash> hash;  // Of the array, if it is known to be stored.
    uint64_t new_puts = 0;           // Of its part, by then.
    StepId save;                     // These two are as in Put.
    bool is_saved = false;
  };
  // The parts that this handle has stored for an unfinished save.
  struct OwnParts {
    Version listed_at = 0;  // A version of the record that has the save.
    std::set<uint32_t> parts;
    std::set<std::thread::id> threads;  // That have put them.
    uint32_t closings = 0;  // How often one found all parts counted, and so may have made it whole.
  };

  std::shared_ptr<CallMutex> mutex_for(Place place);
  void attempt(Put put);
  void save(Put& put);
  [[nodiscard]] Record read() const;
  void check_life(const CheckpointRecord& state) const;
  void check_would_be_kept(const CheckpointRecord& state, int64_t step) const;
  [[noreturn]] void throw_in_doubt(Status status, const Put& put) const;
  Record claim(uint32_t part);
  bool finish_failed_put(Put& put);
  bool has_thread_put_to(const SavedStep* save);
  bool follows_failed_put(const Put& put);
  void await_other_parts(Record& record, const Put& put, const std::set<uint64_t>& own) const;
  SavedStep find_or_begin_save(Record& record, const Put& put, const std::set<uint64_t>& own);
  bool is_ahead(const CheckpointRecord& state, uint32_t part, const std::set<uint64_t>& own);
  void store(Put& put, StepId key);
  void store_again(Record& record, Put& put);
  void finish(Record& record, const SavedStep& save, Put& put, bool is_again);
  void make_whole(Record& record, StepId id, uint64_t bytes);
  bool may_other_put_have_closed(const SavedStep& save, uint32_t own_closings);
  [[nodiscard]] bool make_room(uint32_t part) const;
  [[nodiscard]] SavedStep new_save(int64_t step) const;
  std::set<uint64_t> saves_with(uint32_t part);
  void note_stored(const Record& record, StepId id, uint32_t part);

  const CheckpointSeries& series_;
  Client& client_;
  const uint32_t keep_;
  const uint64_t life_;
  const bool is_alone_;
  const uint64_t handle_ = client_.random();

  std::mutex mutex_;  // For the rest. It is never held across a call.
  std::set<uint32_t> claimed_;
  std::map<uint64_t, OwnParts> stored_;  // By StepId::save.
  std::map<Place, FailedPut> failed_;
  std::map<uint32_t, uint64_t> new_puts_;  // By part: how many had no failed put to repeat.
  std::map<Place, std::weak_ptr<CallMutex>> under_way_;
};

// The life is over, and the record no longer shows whether the put's step became whole first. It is
// kUnknown. For a repeat it is kConflict, or a writer that repeats its put would never resume.
struct PutInDoubt : CallFailed {
  using CallFailed::CallFailed;
};

// Throws std::invalid_argument for a put that goes back, as the next resume would pass over it.
void check_goes_forward(const CheckpointSeries& series, const CheckpointRecord& state,
                        int64_t step);
// Throws the Conflict of a put.
[[noreturn]] void refuse_part(const CheckpointSeries& series, std::string_view cause);

}  // namespace holdfast::core
