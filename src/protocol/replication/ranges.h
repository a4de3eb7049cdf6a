#pragma once

#include <memory>
#include <type_traits>
#include <vector>

#include "protocol/replication/key_indexes.h"
#include "protocol/replication/range.h"

namespace holdfast::core {

// All the ranges that one rank keeps.
class Ranges {
 public:
  Ranges(const Context& context, Membership& membership, Replier& replier, BlockSender& blocks,
         Coding& coding, Congestion& congestion);

  void on_view(const ViewNews& news);
  void on(Request&& request);
  // A write whose block is only offered. Returns false, and takes nothing, if that must be pulled.
  bool leave_at_origin(const Request& request, const BlockHandle& offer,
                       const std::function<void()>& pull);
  // Another attempt at an upload, which `source` has offered. Returns whether its primary is here,
  // and needs no bytes of it.
  bool renew(const Request& upload, Member source, const std::function<void()>& pull);
  // For this rank's keeper, one of its scatters, or one of its primaries.
  void on(Member from, CodingMessage&& message);
  // These two need no copy of the range, as they also go to notaries.
  void on(Member from, AskVote ask);
  void on(Member from, const LineupNote& note);
  // Whether the request is to wait for take_news().
  [[nodiscard]] bool is_too_early(const Request& request) const;
  bool take_news() { return std::exchange(services_.has_new_leader, false); }
  [[nodiscard]] std::vector<Request>& requeued() { return services_.requeued; }
  [[nodiscard]] uint32_t ballot_in(RangeId id) const;
  [[nodiscard]] std::optional<Lineup> lineup_of(RangeId id) const {
    return services_.lineups.find(id);
  }
  std::optional<Outcome> answer_walk(RangeId id, std::string_view key);  // As in Publisher.
  [[nodiscard]] LastChain& last_chain() { return services_.last_chain; }
  // A message between a primary and a follower, of the range's current generation.
  template <class RangeMessage>
  void on(Member from, RangeMessage message) {
    Range* range = find(message.term.range);
    if (range == nullptr && std::is_same_v<RangeMessage, CopyStart>) {
      range = &add(message.term.range);
    }
    if (range != nullptr) range->on(from, std::move(message));
  }
  // For an offered Request, Stage or CopyPage, as in BlockReceiver.
  [[nodiscard]] bool wants(const Carrier& carrier) const;
  [[nodiscard]] BlockRoom::Ticket ask_for_room(const Request& request, uint64_t bytes);
  void on_filling(Carrier& carrier);
  void on_missed(const Carrier& carrier, bool is_lost);
  void on_link_lost(Member peer);
  Time flush();

  // Whether this rank has that cut, though it no longer leads the range.
  [[nodiscard]] bool keeps_cut(RangeId id, std::string_view name) const;
  [[nodiscard]] const Replica* replica(RangeId id) const;
  [[nodiscard]] std::optional<Head> head_of(std::string_view key) const;  // As in Location.
  [[nodiscard]] uint64_t memory_bytes() const;
  void add_to(Stats& stats) const;

 private:
  [[nodiscard]] Range* find(RangeId id) const;
  [[nodiscard]] Range* find_current(Term term) const;
  [[nodiscard]] Primary* primary_for(const Request& request) const;  // Null if it is refused.
  [[nodiscard]] uint64_t freeing_bytes() const;
  [[nodiscard]] uint64_t largest_value() const;
  void ask_writer(Request&& request);
  void refer_to_owner(Request&& request, Member owner);
  Range& add(RangeId id);
  void add_listed();
  void update_charges();

  RepairShare repair_;
  Services services_;
  // For the rows of cuts, the entries that are kept for the benched, and discarded tables.
  MemoryAccount::Charge held_{services_.context.memory, MemoryAccount::Use::kHeld};
  KeyIndexes key_indexes_{services_};
  std::vector<std::unique_ptr<Range>> ranges_;  // About as many as there are copies.
};

}  // namespace holdfast::core
