#pragma once

#include "wire/start_messages.h"
#include "wire/view_image.h"

// Between a thin rank and its gateway. See guest/thin_watch.h.
namespace holdfast::core {

struct ThinBeat {
  Numbering numbering;
  Rank rank;
  std::optional<Incarnation> incarnation;  // None until it has been admitted.
  uint64_t nonce = 0;                      // Not 0. It is also the number of its GuestMark.
  uint32_t turn = 0;                       // Rises with each gateway.
  bool has_finished = false;
  bool has_left = false;
  bool operator==(const ThinBeat&) const = default;
  HOLDFAST_FIELDS(numbering, rank, incarnation, nonce, turn, has_finished, has_left)
};

// How a thin rank's wait in `close` has ended.
struct ThinEnd {
  enum class Cause : uint8_t { kStorersGone, kClosed, kReplaced, kLast = kReplaced };

  Cause cause = Cause::kStorersGone;
  SaveState saving;  // The last that it knows.
  HOLDFAST_FIELDS(cause, saving)
};

struct ThinAnswer {
  enum class Verdict : uint8_t {
    kNotYet,
    kAdmitted,
    kReplaced,
    kOtherNumbering,
    kJobEnded,
    kLast = kJobEnded
  };

  Verdict verdict = Verdict::kNotYet;
  Incarnation incarnation;
  bool has_left = false;       // A view says so.
  bool is_same_host = false;   // The gateway sees the rank's mark.
  std::string node;            // The gateway's.
  std::vector<Contact> mates;  // Where to turn first.
  bool should_move = false;
  SaveState saving;
  std::vector<Contact> contacts;  // As for the job's record. Sent once in each view.
  HOLDFAST_FIELDS(verdict, incarnation, has_left, is_same_host, node, mates, should_move, saving,
                  contacts)
};

}  // namespace holdfast::core
