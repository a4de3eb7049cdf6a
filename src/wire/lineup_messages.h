#pragma once

#include <optional>
#include <variant>

#include "wire/replication_messages.h"

// How a range's holders and notaries agree on who leads it, and on who has every write.
namespace holdfast::core {

// From the holder that is to lead in the term.
struct AskVote {
  Term term;
  HOLDFAST_FIELDS(term)
};

// The sender takes part in no earlier term from now on.
struct Vote {
  Term term;
  std::optional<Lineup> lineup;  // The newest that it has seen.
  Sequence committed = 0;        // In its copy, if it has one.
  HOLDFAST_FIELDS(term, lineup, committed)
};

// Leader to notary.
struct LineupNote {
  Term term;
  Lineup lineup;
  HOLDFAST_FIELDS(term, lineup)
};

struct Noted {
  Term term;
  uint32_t serial = 0;
  HOLDFAST_FIELDS(term, serial)
};

// The sender doubts the term's leader, and asks a fellow holder for a SignOfLife.
struct Doubting {
  Term term;
  uint64_t stamp = 0;
  Duration silence{};  // For which it has waited.
  HOLDFAST_FIELDS(term, stamp, silence)
};

// The sender runs, and is in this term. It answers a hedge, a doubt, or an earlier ballot.
struct SignOfLife {
  Term term;
  uint64_t stamp = 0;  // That of the doubt.
  bool has_heard_leader = false;
  HOLDFAST_FIELDS(term, stamp, has_heard_leader)
};

// The sender has won this term's election, but is no player. The receiver is to stand instead.
struct Summons {
  Term term;
  HOLDFAST_FIELDS(term)
};

using LineupMessage = std::variant<AskVote, Vote, LineupNote, Noted, Doubting, SignOfLife, Summons>;

}  // namespace holdfast::core
