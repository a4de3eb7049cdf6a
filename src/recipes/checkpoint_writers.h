#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "recipes/crew.h"

// Which handles write a model's checkpoints, and for a model that does not name its lives, which of
// them may be of another life. Such a life is a set of handles that each look for the step to
// resume from, wait for each other, and then put:
//
//   A step becomes whole only if the order of those calls leaves no room for two lives among its
//   writers. Where it does leave room, the writer that looked earlier is replaced.
//
// A replaced writer hears of it at its next put, which may never come. So a put that discards a
// part which may be of its own life is refused too.
//
// Each look takes a numbered ticket, but for a writer's. A ticket that no writer holds is "silent":
// it may be that of a process which has yet to put, or never will as its life is over.
// journal/checkpoint-lives.md has the argument.
namespace holdfast::core {

// A place in the order of looks and first puts.
struct Moment {
  uint64_t half_tickets = 0;  // Even at a ticket, and odd between two.
  uint64_t joins = 0;

  static Moment of_ticket(uint64_t ticket) { return {2 * ticket}; }
  [[nodiscard]] bool has_ticket() const { return half_tickets % 2 == 0; }
  [[nodiscard]] uint64_t tickets() const { return half_tickets / 2; }  // Taken up to here.
  auto operator<=>(const Moment&) const = default;
  HOLDFAST_FIELDS(half_tickets, joins)
};

// One save of one step. `save` is 0 for the model's start.
struct StepId {
  int64_t number = 0;
  uint64_t save = 0;
  bool operator==(const StepId&) const = default;
  HOLDFAST_FIELDS(number, save)
};

// How a handle has resumed.
struct ResumeLook {
  Moment at;
  bool follows_another = false;  // Its process has looked before, perhaps in an earlier life.
  std::optional<StepId> base;    // Nothing if it has not called `latest`.
  uint64_t restarts = 0;         // Of the job's ranks.
  bool has_reopened = false;     // Its process has freed a handle that had looked and not put.
  // For a writer's look, CheckpointRecord::polled_parts at its moment. Puts share that moment, and
  // this tells if one came later. It is not stored.
  std::optional<size_t> polled_parts;
  HOLDFAST_FIELDS(at, follows_another, base, restarts, has_reopened)
};

struct PartWriter {
  uint64_t handle = 0;
  ResumeLook look;
  Moment joined;  // Its first put.
  Owner owner;
  uint64_t barrier = 0;  // The first of the store's that it passed between the look and that put.
  std::optional<GuestSeat> seat;  // At its last put, unless it has closed its store.
  Moment last_put;
  bool is_only_handle = false;  // Of its process, at its first put.
  bool has_closed = false;
  bool has_looked_again = false;    // Ever since it joined.
  bool has_put_after_look = false;  // Since the last step became whole.
  bool has_read_back = false;       // One of its parts, after a look that followed its last put.
  std::vector<uint32_t> parts;
  std::vector<bool> read_parts;  // Of the step that it first resumed from. It is not stored.

  [[nodiscard]] bool has_read(uint32_t part) const {
    return part < read_parts.size() && read_parts[part];
  }
  HOLDFAST_FIELDS(handle, look, joined, owner, barrier, seat, last_put, is_only_handle, has_closed,
                  has_looked_again, has_put_after_look, has_read_back, parts)
};

class PartWriters {
 public:
  using Handles = std::vector<uint64_t>;  // Sorted.
  using LivenessOf = absl::FunctionRef<Liveness(const Handles&)>;

  [[nodiscard]] const PartWriter* find(uint64_t handle) const;
  [[nodiscard]] const PartWriter* writer_of(uint32_t part) const;
  [[nodiscard]] Handles all() const { return joined_before({UINT64_MAX}); }
  [[nodiscard]] Handles joined_before(Moment moment) const;
  [[nodiscard]] std::vector<uint32_t> parts_of(const Handles& handles) const;  // Sorted.
  // The last first put among the others of them that looked no earlier than `writer`.
  [[nodiscard]] std::optional<Moment> last_join_of_newer(const Handles& handles,
                                                         uint64_t writer) const;
  // Whether the present writers have made a step whole.
  [[nodiscard]] bool are_established() const { return are_established_; }
  [[nodiscard]] bool do_writers_poll() const { return do_writers_poll_; }
  // The ticket counter is at least this, unless a reset has emptied it.
  [[nodiscard]] uint64_t tickets() const { return tickets_; }
  // The moment of a look without a ticket, or of a first put, at this reading of the counter.
  [[nodiscard]] Moment after(uint64_t tickets) const;
  // Whether a handle that is no writer, and looked then, has been replaced.
  [[nodiscard]] bool is_outdated(Moment look) const { return look <= floor_; }
  [[nodiscard]] bool has_silent_look(uint64_t tickets) const;
  // Whether a process that takes no more tickets has looked and read since the last replacement.
  [[nodiscard]] bool has_standby() const { return !is_outdated(standby_); }
  // As has_silent_look, but for the tickets in `freed`.
  [[nodiscard]] bool has_held_look(uint64_t tickets, const std::vector<uint64_t>& freed) const;
  [[nodiscard]] bool has_put_after_look() const;
  // Whether one of established writers is a rank that works, and has never looked again.
  [[nodiscard]] bool has_rank_that_goes_on(const Crew& crew) const;
  // Whether one is a dead or drained rank, whose parts the others may have gone back to take over.
  [[nodiscard]] bool may_share_out_a_rank(const Crew& crew) const;
  [[nodiscard]] bool has_read_back_besides(uint64_t handle) const;
  [[nodiscard]] bool resumed_apart_from(const ResumeLook& look) const;

  // Those that must go before `newcomer` may write `part`. Nothing if it is the one to go.
  [[nodiscard]] std::optional<Handles> in_the_way(const PartWriter& newcomer, uint32_t part) const;
  // Those that have looked since their puts, if they may have done so to resume with `newcomer`.
  [[nodiscard]] Handles gone_back_with(const PartWriter& newcomer) const;
  // Those that may be of an earlier life than the others. Ask once every part has a writer.
  // A writer that `has_looked_again` since its put may be its own successor.
  [[nodiscard]] Handles doubted(LivenessOf liveness_of, bool has_looked_again,
                                uint64_t tickets) const;
  // The same for those that had put before another looked. It may be asked at any time.
  [[nodiscard]] Handles overtaken(LivenessOf liveness_of) const;
  // The same if one may have gone back since its put, in a life that left no silent ticket. That
  // doubt ends if it goes on to put.
  [[nodiscard]] Handles awaited() const;
  // Whether one may have gone back together with another that has reopened. That doubt ends alike.
  [[nodiscard]] bool may_have_reopened_to_resume() const;
  // Those that resumed from another save than the last to look did, if more handles have looked
  // than one life has.
  [[nodiscard]] Handles left_behind(uint32_t parts, uint64_t tickets) const;

  void add(const PartWriter& newcomer, uint32_t part);
  void remove(const Handles& handles, uint32_t parts);
  void outdate(Moment look);
  // For the ticket of a look that has been repeated. False if there is nothing to note.
  bool withdraw(uint64_t ticket);
  // These return the same. The first is for a guest that closes its store.
  bool note_closing(uint64_t ticket, uint64_t guest_name);
  bool note_standby(Moment look);
  bool note_look(uint64_t handle);  // Of a handle that has put.
  // It is noted only where it can matter, so that writers which poll and read need not write.
  bool note_read_back(uint64_t handle, bool may_have_gone_back);
  // For a writer that was replaced, and whose next put shows that its last look was a poll.
  bool note_refused_poller(uint64_t handle);
  void note_doubted(Handles handles) { doubted_ = std::move(handles); }
  // For a first step that is refused after a writer's look. No such put need follow then.
  void note_refused_pollers() { has_refused_poller_ = true; }
  void note_put(uint64_t handle, std::optional<GuestSeat> seat, bool follows_look);
  void note_whole_step();

  HOLDFAST_FIELDS(writers_, are_established_, floor_, settled_, standby_, ended_looks_, ended_puts_,
                  tickets_, joins_, withdrawn_, closed_, has_unseen_, doubted_, has_refused_poller_,
                  do_writers_poll_, established_size_)

 private:
  class SilentTickets;

  // No handle of this writer's life looked before the result.
  [[nodiscard]] Moment life_begins_after(const PartWriter& writer) const;
  [[nodiscard]] bool have_met() const;
  PartWriter* find_own(uint64_t handle);

  std::vector<PartWriter> writers_;  // By the moment of their looks.
  bool are_established_ = false;
  Moment floor_;    // The last look of a handle that was replaced, or of established writers.
  Moment settled_;  // The last look of the last established writers.
  Moment standby_;  // The last look with no ticket that a `get` followed.
  // The looks up to the one belong to a life that was replaced before it was established. A handle
  // that looked after the other, that life's last first put, is not of it.
  Moment ended_looks_;
  Moment ended_puts_;
  uint64_t tickets_ = 0;
  uint64_t joins_ = 0;
  std::vector<uint64_t> withdrawn_;
  std::vector<uint64_t> closed_;  // The tickets of guests that closed without a get or a put.
  // Whether a writer that has been replaced had looked again, which took no ticket.
  bool has_unseen_ = false;
  Handles doubted_;  // Replaced on a mere doubt, since the last handle joined.
  // Whether one of those had only polled. Each start of such a model leaves another unseen look, so
  // those are no sign of a restart until a life is established.
  bool has_refused_poller_ = false;
  bool do_writers_poll_ = false;   // A step has become whole after a writer's look.
  uint32_t established_size_ = 0;  // How many the last established writers were.
};

}  // namespace holdfast::core
