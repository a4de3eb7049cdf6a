#pragma once

#include <vector>

#include "protocol/replication/rewrites.h"

namespace holdfast::core {

// Keepers may fail between a head's ordering and its answer, above all if another primary ordered
// it. So a write is acknowledged only while its head has its full margin, or once that has been
// replaced.
class HeldAnswers {
 public:
  HeldAnswers(const Services& services, const Replica& replica, const Stripes& stripes,
              Rewrites& rewrites)
      : services_(services), replica_(replica), stripes_(stripes), rewrites_(rewrites) {}

  // Answers a committed write, now or later. A settle does not wait for a block that cannot be
  // rewritten. Its answer is kUnknown then, as the write has happened but may not last.
  void answer(ReturnPath path, Outcome outcome, bool is_settle);
  void send_back() {  // As in Primary.
    for (Held& held : held_) services_.replier.send_back(std::move(held.path));
  }
  Time tick();

 private:
  struct Held {
    ReturnPath path;
    Outcome outcome;
    bool is_settle = false;
    Time until;  // Its origin has asked again by then.
  };

  [[nodiscard]] Level level_with_leavers(const Head& head) const;
  // Nothing if it must wait.
  [[nodiscard]] std::optional<Outcome> answer_for(const Outcome& outcome, bool is_settle);

  const Services& services_;
  const Replica& replica_;
  const Stripes& stripes_;
  Rewrites& rewrites_;
  std::vector<Held> held_;
  Time review_at_;
};

}  // namespace holdfast::core
