#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/membership/council/acceptor.h"

namespace holdfast::core {

struct Electorate {
  std::vector<Member> voters;  // Sorted.
  size_t quorum = 0;
  std::vector<Rank> excluded;  // See Accept::excluded.
  bool forks = false;  // Begins an era, so an accepted change is adopted only if it does too.
};

// The view's council, of which a majority decides.
Electorate council_electorate(const View& view);

// Runs Paxos for the successor of the current view, until some change is decided.
class Proposer {
 public:
  // Called once a quorum has promised, so that the change is as fresh as can be. Giving no
  // change ends the attempt.
  using Draft = std::function<std::optional<Change>()>;

  Proposer(const Context& context, Acceptor& acceptor, std::function<void(const Change&)> decide)
      : context_(context), acceptor_(acceptor), decide_(std::move(decide)) {}

  // Replaces any attempt that is under way.
  void propose(Electorate electorate, Draft draft);
  void stop() { phase_ = Phase::kIdle; }
  [[nodiscard]] bool idle() const { return phase_ == Phase::kIdle; }
  [[nodiscard]] bool is_outbid() const { return phase_ == Phase::kYielding && defeats_ > 0; }
  // How long it is since a quorum or a rival last answered, and who has not answered since.
  [[nodiscard]] Duration waited() const { return context_.now - waiting_since_; }
  [[nodiscard]] std::vector<Member> unanswered() const;

  // Takes a Promise, Accepted or Outbid that was sent in the current view.
  void on_vote(Member from, MembershipMessage&& vote);
  void on_tally(Tally&& tally);
  void on_view();
  Time tick();

 private:
  // kYielding is the wait before a new ballot: none at first, and a random one after being outbid.
  enum class Phase : uint8_t { kIdle, kYielding, kPreparing, kAccepting, kDecided };

  void enter(Phase phase);
  void ask();
  void canvass(Block block, const Canvass& question);
  bool count_vote(Member from);
  void on_promise(Member from, Promise&& promise);

  const Context& context_;
  Acceptor& acceptor_;
  std::function<void(const Change&)> decide_;
  Electorate electorate_;
  Draft draft_;
  Phase phase_ = Phase::kIdle;
  Ballot ballot_;
  uint32_t highest_round_ = 0;
  Ballot adopted_;  // The highest ballot that a promising voter has accepted; `change_` is its.
  Change change_;
  std::vector<bool> answered_;
  size_t answers_ = 0;
  uint32_t repeats_ = 0;
  uint32_t defeats_ = 0;
  Time due_;
  Time waiting_since_;
};

}  // namespace holdfast::core
