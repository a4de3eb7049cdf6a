#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "protocol/membership/membership.h"

namespace holdfast::core {

using namespace std::chrono_literals;

struct Letter {
  Member from;
  Member to;
  Envelope envelope;

  template <class Body>
  [[nodiscard]] bool is() const {
    const auto* message = std::get_if<MembershipMessage>(&envelope.message);
    return message != nullptr && std::holds_alternative<Body>(*message);
  }
};

// A job of bare Membership machines, for scripts that decide the fate of single messages.
class Troupe {
 public:
  enum class State : uint8_t { kRunning, kPaused, kFrozen, kSilent, kKilled };
  enum class Fate : uint8_t { kDeliver, kDrop, kHold, kReject };
  using Letters = std::function<bool(const Letter&)>;

  // One process. A frozen one is paused with its clock stopped.
  class Actor : public Host, public RouterHost {
   public:
    Actor(Troupe& troupe, Member self, ViewPtr view);
    void send(Member to, const Address& address, Envelope&& envelope) override;
    [[nodiscard]] LinkState link_to(Member peer) const override {
      return troupe_.link_state ? troupe_.link_state(context.self, peer) : LinkState::kOpen;
    }
    [[nodiscard]] Time last_heard(Member peer) const override {
      return troupe_.streams && troupe_.streams(peer, context.self) ? context.now : Time::min();
    }
    void complete(CallId call, Outcome&& outcome) override;
    void log(std::string_view line) override { troupe_.log.emplace_back(line); }
    Outcome snapshot(RangeId /*range*/, std::string_view /*description*/) override { return {}; }
    bool job_has_ended() override {
      return troupe_.record_says_ended || (troupe_.directory_reachable && troupe_.view().closing());
    }
    std::optional<std::vector<Restart>> restarts_read() override { return troupe_.restarts; }
    bool has_exited(Member who, const Address& /*address*/, ListenerId /*listener*/) override {
      const auto found = troupe_.actors_.find(who);
      const Layout& layout = context.layout();
      const bool is_here =
          troupe_.one_machine || layout.node_of(who.rank) == layout.node_of(context.self.rank);
      return is_here && found != troupe_.actors_.end() && found->second->state == State::kKilled;
    }
    [[nodiscard]] Time now() const override { return context.now; }
    [[nodiscard]] bool is_up(Rank rank) const override { return context.view->is_up(rank); }
    void send_routing(Rank to, RoutingMessage message) override { context.send(to, message); }
    void step();

    Context context;
    Router router;
    Membership membership;
    State state = State::kRunning;
    bool exits_on_outcome = false;
    std::deque<Letter> inbox;
    std::deque<std::pair<Member, LinkLoss>> losses;
    std::set<Member> links;
    size_t wake_ups = 0;

   private:
    Troupe& troupe_;
    Duration clock_behind_{};
    Time due_ = Time::min();
  };

  explicit Troupe(std::vector<Site> sites, uint32_t links = 384, SavePlan plan = {});
  Troupe(uint32_t nodes, uint32_t ranks_per_node, uint32_t nodes_per_domain, uint32_t links = 384)
      : Troupe(uniform_sites(nodes, ranks_per_node, nodes_per_domain), links) {}

  void run(Duration duration);
  // How long it took for `done` to hold, or `limit`.
  Duration run_until(const std::function<bool()>& done, Duration limit = 60s);
  // The same for all_agree_on(suspended).
  Duration settle(const std::vector<Rank>& suspended, Duration limit = 60s) {
    return run_until([&] { return all_agree_on(suspended); }, limit);
  }
  void set(const std::vector<Rank>& ranks, State state);
  // Starts the ranks at different moments of a heartbeat period, as real ones do.
  void stagger();
  void drop(const Letters& which) { treat(which, Fate::kDrop); }
  void reject(const Letters& which) { treat(which, Fate::kReject); }  // As a firewall does.
  void hold(const Letters& which) { treat(which, Fate::kHold); }
  void cut_off(Rank rank);  // Drops all that it sends and is sent.
  void release_held();
  CallId call(Rank rank, Call call);
  Outcome await(CallId id);
  // Joins through `sponsor`, and starts the new process if that succeeds.
  Status restart(Rank rank, Rank sponsor);
  CallId ask(Rank sponsor, const Join& join);

  Actor& actor(Rank rank) { return *std::prev(actors_.lower_bound({rank.next()}))->second; }
  [[nodiscard]] const View& view() const { return *latest_; }  // The latest that anyone holds.
  [[nodiscard]] const Layout& layout() const { return latest_->layout(); }
  [[nodiscard]] std::vector<Rank> ranks_where(const std::function<bool(Rank)>& wanted) const;
  [[nodiscard]] std::vector<Rank> node_of(Rank rank) const;
  [[nodiscard]] std::vector<Rank> domain_of(Rank rank) const;
  // Whether every running process holds the latest view, and it suspends exactly `ranks`.
  [[nodiscard]] bool all_agree_on(std::vector<Rank> ranks) const;
  [[nodiscard]] uint64_t count(std::string_view event) const;

  std::function<Fate(const Letter&)> fate;
  std::function<LinkState(Member from, Member to)> link_state;  // If unset, all are open.
  std::function<bool(Member from, Member to)> streams;  // Bytes of a long message are arriving.
  bool directory_reachable = false;
  bool record_says_ended = false;  // Whatever is true.
  std::vector<Restart> restarts;   // On record.
  bool one_machine = true;         // So that a rank can tell when another has exited.
  std::vector<std::string> log;
  std::map<CallId, Outcome> outcomes;
  std::set<Rank> ever_suspended;

 private:
  void treat(const Letters& which, Fate chosen);
  void deliver(Letter&& letter);
  void check_agreement(const ViewPtr& view);

  Settings settings_;
  Time now_;
  std::map<Member, std::unique_ptr<Actor>> actors_;
  std::vector<Letter> in_flight_;
  std::vector<Letter> held_;
  ViewPtr latest_;
  std::map<Epoch, ViewPtr> views_;
  CallId last_call_ = 0;
};

// One that has run for a second.
struct WarmTroupe : Troupe {
  WarmTroupe(uint32_t nodes, uint32_t ranks_per_node, uint32_t per_domain, uint32_t links = 384)
      : Troupe(nodes, ranks_per_node, per_domain, links) {
    run(1s);
  }
};

using State = Troupe::State;

Outcome recover(Troupe& job, Rank through, const Recovery& recovery);

}  // namespace holdfast::core
