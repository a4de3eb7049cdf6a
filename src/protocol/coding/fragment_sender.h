#pragma once

#include <list>
#include <map>

#include "protocol/flow/window.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// Paces the bytes that a coder sends to keepers. Each keeper's own window bounds only its share, so
// together they could fill a slow coder's link for seconds, and hold up the ranges that it holds.
class FragmentSender {
 public:
  explicit FragmentSender(const Context& context);

  // Sends the whole fragment unasked, which saves two messages, once the window has room. If it may
  // not go so, it is offered without its bytes.
  void push(Member keeper, Keep&& keep);
  void send(Member keeper, Piece&& piece);  // Once the window has room.
  // Whether some of the fragment only waits for its turn here.
  [[nodiscard]] bool owes(FragmentName name) const;

  // A keeper answers each piece and each push. Returns the bytes that it had.
  uint64_t on_answer(FragmentName name);
  void on_kept(Member keeper, Duration took);  // So long after it was sent or offered.
  void forget(FragmentName name);              // Its keeper will pull again what it lacks.
  void cancel_pushes(StripeName stripe);       // They might come after its Drop, and be orphans.
  void on_link_lost(Member peer);
  Time tick();
  [[nodiscard]] Time due() const { return room_at_; }  // Also for what was pushed after the tick.

 private:
  struct Waiting {
    Member keeper;
    FragmentName name;
    uint64_t bytes = 0;
    std::variant<Piece, Keep> message;
    Time since;
  };
  struct Flight {
    Member keeper;
    Window::Ticket ticket = Window::kNoTicket;
    Time sent;
    uint64_t bytes = 0;
  };

  [[nodiscard]] bool may_push(Member keeper, uint64_t bytes) const;
  void offer(Member keeper, Keep&& keep) const;
  void launch(Waiting&& waiting);
  void forget_where(absl::FunctionRef<bool(FragmentName, Member, Time)> holds);

  const Context& context_;
  Window window_;
  std::list<Waiting> line_;
  std::multimap<FragmentName, Flight> flights_;  // Oldest first, for each fragment.
  std::map<Member, Time> prompt_until_;
  Time room_at_ = kNever;
  Time sweep_at_;
};

}  // namespace holdfast::core
