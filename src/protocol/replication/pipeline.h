#pragma once

#include <optional>
#include <ranges>
#include <vector>

#include "protocol/replication/bench.h"
#include "protocol/replication/chain_policy.h"
#include "protocol/replication/chaser.h"
#include "protocol/replication/replica.h"
#include "protocol/replication/services.h"

namespace holdfast::core {

// A primary's links to its followers: it ships the log in numbered rounds, and knows what all of
// them have. A learner counts like a holder once it is added, so it can never fall behind
// what is committed, and a promotion needs no further step to be safe.
//
// "All" leaves out the holders that Bench has it skip. Those are sent the log only now and then.
//
// A round goes either to each follower directly, or through all of them as a chain.
class Pipeline {
 public:
  struct Link {
    Member member;
    uint32_t copy = 0;  // 0 for a holder.
    Sequence sent = 0;
    Sequence matched = 0;
    uint64_t round = 0;    // The newest that it has confirmed.
    uint64_t rewound = 0;  // Complaints from rounds up to this one are dealt with.
    Room room;
    bool lacks_value = false;
    Time awaited_since;  // To confirm another round, if it owes one.
    Duration rest{};
    bool is_skipped = false;
    bool is_far_behind = false;  // Its last message had no room for all that it lacks.
    bool is_chained = false;     // The newest chain passes it.
  };

  Pipeline(const Services& services, const Replica& replica, Term term,
           const Mandate& mandate = {});

  [[nodiscard]] Term term() const { return term_; }
  [[nodiscard]] bool is_deputy() const { return is_deputy_; }  // For the view's primary.
  [[nodiscard]] Bench& bench() { return bench_; }
  [[nodiscard]] const Lineups& lineups() const { return bench_.lineups(); }
  void skip(Member member);
  void stop_skipping(Member member);
  // Whether the follower has every write that may have been acknowledged.
  [[nodiscard]] bool is_level(Member member) const;
  [[nodiscard]] size_t kept_bytes() const { return replica_.kept_bytes(); }
  // Whether all holders have every write, and have pledged to begin no ballot. Until then, it sees
  // to that. Otherwise a deputy could commit without the members of the next list.
  bool prepare_promotion();
  void forgo_promotion() { final_round_ = 0; }

  void add_learner(Member member, uint32_t copy);
  void remove_learner(Member member);
  [[nodiscard]] const std::vector<Link>& links() const { return links_; }
  [[nodiscard]] const Link* find(Member member) const;
  // Whether the follower has yet to confirm the newest round, or something that it was sent.
  [[nodiscard]] bool owes(const Link& link) const;
  // Sends the newest round to one follower again.
  void repeat_to(Member member) { ship(*link_to(member)); }
  [[nodiscard]] uint64_t round() const { return round_; }
  [[nodiscard]] Time round_began() const { return round_began_; }
  [[nodiscard]] Duration chain_patience() const { return chain_policy_.patience(); }
  // Whether the newest round is a chain that has yet to return.
  [[nodiscard]] bool awaits_chain() const { return awaits_chain_; }
  // What to add to the wait for the newest round.
  [[nodiscard]] Duration slack() const {
    return awaits_chain_ ? chain_policy_.slack() : services_.context.slack();
  }
  // Gives that chain up, and sends its round to each follower.
  void ask_each();
  // Long before a chain counts as lost. Only if the next is late too are chains given up.
  void ask_each_early();

  // Has the next round go to each follower. A chain would hide a cut link that it does not use.
  void want_direct_round() { round_wanted_ = direct_round_wanted_ = true; }

  // The number of a round that begins after this call.
  uint64_t want_round();
  // The same, and it does not wait for the last round to end.
  uint64_t hurry_round();
  // The round that must be confirmed before a read that has just arrived is answered.
  uint64_t want_read_round();
  // The newest round, and the longest log, that every follower has confirmed.
  [[nodiscard]] uint64_t confirmed() const;
  [[nodiscard]] Sequence matched() const;
  [[nodiscard]] Sequence matched_by_list() const;  // Even by those that are skipped.
  [[nodiscard]] Sequence inherited() const { return inherited_; }

  // The least room that any copy has, as far as is known.
  [[nodiscard]] Room room() const;
  void use_room(uint64_t bytes);
  // The longest rest that a follower asks of the origins.
  [[nodiscard]] Duration rest() const;
  // Since when a learner has owed a round that all holders have confirmed, or kNever.
  [[nodiscard]] Time waits_only_for(Member learner) const;
  // The council may list the learners from now on, so they can no longer be removed.
  void keep_learners();
  [[nodiscard]] bool keeps_learners() const { return keeps_learners_; }
  [[nodiscard]] bool can_drop(const Link& link) const { return link.copy != 0 && !keeps_learners_; }

  void on(Member from, const Appended& appended);
  void on_value_restaged(Member from);
  void on_link_lost(Member peer);
  // Begins a round if one is due.
  Time flush();

 private:
  [[nodiscard]] Link* link_to(Member member) { return const_cast<Link*>(find(member)); }
  [[nodiscard]] auto playing() const {
    return links_ | std::views::filter([](const Link& link) { return !link.is_skipped; });
  }
  void on_chain_answer(const Appended& appended);
  void on_answer(Link& link, const Appended& appended);
  void on_skipped_answer(Link& link, const Appended& appended);
  void post_skipped() const;
  Time begin_due_round();
  void time_direct_answer(Member from);
  void time_chain();
  [[nodiscard]] bool suits_chain() const;
  [[nodiscard]] absl::InlinedVector<Rank, 4> route(bool is_reversed) const;
  [[nodiscard]] bool shares_route_with(const LastChain& last) const;
  [[nodiscard]] Time await_company_until() const;
  void begin_round(bool as_chain = false);
  void stop_awaiting_chain();
  [[nodiscard]] Append next_append(Sequence& sent, uint64_t confirmed_round) const;
  void ship_chain();
  void ship(Link& link);
  void rewind(Link& link);

  const Services& services_;
  const Replica& replica_;
  Term term_;
  bool is_deputy_;
  Sequence inherited_;
  std::vector<Link> links_;
  uint64_t round_ = 0;
  Time round_began_;  // Or when it went to each follower after all.
  bool round_wanted_ = false;
  bool direct_round_wanted_ = false;
  bool round_hurried_ = false;
  uint64_t final_round_ = 0;     // The first that asks for pledges. 0 if none are wanted.
  bool round_answered_ = false;  // By any follower.
  Duration first_answer_took_{};
  bool keeps_learners_ = false;
  Sequence shipped_;
  Sequence announced_;  // The stable point that the followers were last told.
  Time announce_at_ = kNever;
  ChainPolicy chain_policy_{0};
  bool awaits_chain_ = false;
  uint64_t chained_round_ = 0;  // The newest that began as a chain.
  Time chain_began_;
  Chaser chaser_{services_};
  Bench bench_;
};

}  // namespace holdfast::core
