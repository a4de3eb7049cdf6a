#pragma once

#include <array>
#include <vector>

#include "protocol/membership/context.h"

namespace holdfast::core {

// A process exits as soon as the job has ended, so first it makes sure, by a Farewell, that its
// neighbours on the ring know that. As every rank does so, all of them learn it.
class Farewells {
 public:
  explicit Farewells(const Context& context) : context_(context) {}

  // The job has ended, though this rank may lack the view that says so.
  void note_end(const Grounds& grounds) { grounds_ = grounds; }
  // Only once the job has ended.
  void on_farewell(Member from, const Farewell& farewell);
  void send_to(Member who) const { context_.send(who, Farewell{grounds()}); }
  void on_link_lost(Member peer);
  // Only once the job has ended. Returns kNever when the process may exit.
  Time tick();

  [[nodiscard]] bool any_received() const { return told_at_ != kNever; }

 private:
  // Walks one way round the ring, until a rank that is up has answered.
  struct Walk {
    uint32_t steps = 0;
    uint32_t tried = 0;
    Member awaited;
    Time give_up_at = Time::min();
    bool done = false;
  };

  [[nodiscard]] Grounds grounds() const;
  void advance(Walk& walk, bool forward);

  const Context& context_;
  Grounds grounds_;
  std::array<Walk, 2> walks_;
  std::vector<Member> know_of_close_;
  Time told_at_ = kNever;  // When the first Farewell arrived.
};

}  // namespace holdfast::core
