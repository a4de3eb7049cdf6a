#include "client/recipes/finish_turns.h"

#include "base/memory_reserve.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostFailedKept = 65536;

}  // namespace

FinishTurns::Turn::Turn(FinishTurns& turns, uint64_t claim)
    : turns_(turns), claim_(claim), entry_(turns.hold(claim)) {
  try {
    entry_.turn.lock_first();
  } catch (const std::exception&) {
    const std::scoped_lock lock(turns_.mutex_);
    turns_.release(claim_);
    throw;
  }
}

FinishTurns::Turn::~Turn() {
  entry_.turn.unlock();
  const std::scoped_lock lock(turns_.mutex_);
  turns_.release(claim_);
}

void FinishTurns::Turn::note_failure() {
  entry_.record.is_untold = true;
  if (entry_.record.has_failed) return;
  const ReserveAccess access(Need::kVital);
  const std::scoped_lock lock(turns_.mutex_);
  turns_.failed_.push_back(claim_);
  ++entry_.holds;
  entry_.record.has_failed = true;
  if (turns_.failed_.size() <= kMostFailedKept) return;
  turns_.release(turns_.failed_.front());
  turns_.failed_.pop_front();
}

FinishTurns::Entry& FinishTurns::hold(uint64_t claim) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[claim];
  ++entry.holds;
  return entry;
}

void FinishTurns::release(uint64_t claim) {
  if (--entries_.at(claim).holds == 0) entries_.erase(claim);
}

}  // namespace holdfast::core
