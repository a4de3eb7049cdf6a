#pragma once

#include <list>
#include <map>

#include "flow/window.h"
#include "membership/context.h"

namespace holdfast::core {

// Paces the bytes that a coder sends to keepers. Each keeper's own window bounds only its share, so
// together they could fill a slow coder's link for seconds, and hold up the ranges that it holds.
class FragmentSender {
 public:
  explicit FragmentSender(const Context& context);

  // Whether a whole fragment may go unasked now, which saves two messages.
  [[nodiscard]] bool admit_push(Member keeper, FragmentName name, uint64_t bytes);
  void send(Member keeper, Piece&& piece);  // Once the window has room.
  // Whether a piece of the fragment only waits for its turn here.
  [[nodiscard]] bool owes(FragmentName name) const;

  // A keeper answers each piece and each push. Returns the bytes that it had.
  uint64_t on_answer(FragmentName name);
  void on_kept(Member keeper, Duration took);  // So long after it was sent or offered.
  void forget(FragmentName name);              // Its keeper will pull again what it lacks.
  void on_link_lost(Member peer);
  Time tick();

 private:
  struct Waiting {
    Member keeper;
    Piece piece;
    Time pulled;
  };
  struct Flight {
    Member keeper;
    Window::Ticket ticket = Window::kNoTicket;
    Time sent;
    uint64_t bytes = 0;
  };

  void take_ticket(Member keeper, FragmentName name, uint64_t bytes);
  void forget_where(absl::FunctionRef<bool(FragmentName, Member, Time)> holds);

  const Context& context_;
  Window window_;
  std::list<Waiting> line_;
  std::multimap<FragmentName, Flight> flights_;  // Oldest first, for each fragment.
  std::map<Member, Time> prompt_until_;
  Time sweep_at_;
};

}  // namespace holdfast::core
