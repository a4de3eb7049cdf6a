#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "client/recipes/call_mutex.h"
#include "client/recipes/write_fate.h"

namespace holdfast::core {

// Runs the finishes of each claim in turn, through whichever handles they come, and tells each
// what those before it left in doubt. Thread-safe.
class FinishTurns {
  struct Entry;

 public:
  struct Record {
    WriteFate fate;           // Of the last write of the task's slot.
    bool is_untold = false;   // A call that may have won ended in an error, and none has answered.
    bool has_failed = false;  // It has been untold. The record then outlasts the calls.
    bool is_answered = false;
    bool is_signed = false;  // That write was a repeat's: see TaskSlot::signer.
    // Whether a call that was no repeat finished the task, and could not say so.
    enum class FirstTry : uint8_t { kLost, kWon, kUnknown, kElsewhere } first_try = FirstTry::kLost;
  };

  class Turn {
   public:
    Turn(FinishTurns& turns, uint64_t claim);  // Throws like CallMutex::lock_first.
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

    Record& record() { return entry_.record; }
    void note_failure();

   private:
    FinishTurns& turns_;
    const uint64_t claim_;
    Entry& entry_;
  };

 private:
  struct Entry {
    CallMutex turn;  // Guards the record.
    Record record;
    uint32_t holds = 0;  // By turns, and by `failed_`.
  };

  Entry& hold(uint64_t claim);
  void release(uint64_t claim);  // Needs mutex_.

  std::mutex mutex_;
  std::map<uint64_t, Entry> entries_;
  std::deque<uint64_t> failed_;  // The oldest first.
};

}  // namespace holdfast::core
