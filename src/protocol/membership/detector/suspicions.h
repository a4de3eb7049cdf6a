#pragma once

#include <optional>
#include <vector>

#include "protocol/membership/context.h"
#include "protocol/membership/detector/detector_timeouts.h"
#include "protocol/membership/detector/isolation.h"
#include "protocol/membership/detector/node_check.h"
#include "protocol/membership/detector/stall_reports.h"

namespace holdfast::core {

class Heartbeats;
class CouncilClient;

// Why a rank is suspected.
enum class Doubt : uint8_t {
  kOverdue,  // Its heartbeat is late.
  kDeaf,     // It says that it hears nobody. Only an answer to a probe clears it.
  kBlocks,   // It holds up one of this rank's ranges. Only an answer to a probe clears it.
};

// Follows up doubts about other ranks. A rank is accused only once a witness on another node has
// also failed to reach it, so a rank that is itself cut off, deaf or starved accuses nobody.
class Suspicions {
 public:
  Suspicions(const Context& context, const DetectorTimeouts& timeouts, const Heartbeats& heartbeats,
             const Router& router, const Isolation& isolation, CouncilClient& council_client)
      : context_(context),
        timeouts_(timeouts),
        heartbeats_(heartbeats),
        router_(router),
        isolation_(isolation),
        council_client_(council_client) {}

  void open(Member suspect, Doubt doubt);
  // Doubts a neighbour at random, and returns whether it did. On the small side of a cut a rank may
  // watch only ranks of that side, and would otherwise never get stuck.
  bool test_reach();
  void on_heard(Member from);
  void on_probe_answer(Member from, Time sent);
  void on_testimony(Member from, const Testimony& testimony);
  void on_node_heard(const NodeHeard& heard);
  void on_broken(Member peer);
  void on_refused(Member peer);
  void on_view();
  void on_own_pause();
  Time tick();

  [[nodiscard]] StallReports& stalls() { return stalls_; }
  [[nodiscard]] bool has_doubts() const { return !suspicions_.empty(); }
  // Whether a suspicion has gone through many rounds with no result, as all do once a restart has
  // replaced this process.
  [[nodiscard]] bool is_stuck() const;

 private:
  struct Suspicion {
    Member suspect;
    Epoch epoch;
    Time opened;
    Time ask_at;
    Time probe_at = kNever;
    Time first_asked = kNever;
    uint32_t rounds = 0;
    uint32_t breaks = 0;
    uint32_t depth = 0;  // How many suspected watchers lie between this rank and the suspect.
    std::optional<Member> watcher;  // Set while it is doubted only because its watcher is.
    Time probed = Time::min();
    Duration slack{};  // The most so far, as TCP backs off for long after a queue has drained.
    bool needs_answer = false;
    bool is_deaf = false;
    bool missed = false;  // Its heartbeat is overdue, or it is deaf.
    bool refused = false;
    std::optional<Finding> finding;  // The latest testimony.
    Members witnesses;
    bool witness_answered = false;  // Since they were last asked.
    std::optional<NodeCheck> node;
    Time witness_heard_node = Time::min();
    bool may_run = false;           // Its node answers, and no sibling has yet found it silent.
    std::optional<Epoch> spare_in;  // The view in which its ranges could all go on without it.
    bool domain_runs = false;       // Another of its domain's nodes does, if there is one.
    bool accused = false;
    bool accused_dead = false;

    [[nodiscard]] bool only_blocks() const { return needs_answer && !missed && !refused; }
    // Its node has been heard, and nobody there has found the rank silent.
    [[nodiscard]] bool seems_slow() const {
      if (accused || refused) return false;
      return node && node->first_heard() ? may_run : witness_heard_node != Time::min();
    }
  };

  Suspicion* find(Member suspect);
  Suspicion* start(Member suspect, uint32_t depth);
  void close_if(absl::FunctionRef<bool(const Suspicion&)> ends);
  [[nodiscard]] bool same_node(Member one, Member other) const;
  void ask(Member witness, Member suspect);
  void ask_co_watchers(const Suspicion& suspicion);
  void ask_witnesses(Suspicion& suspicion);
  void doubt_orphans(Member watcher, uint32_t depth);
  void forget_orphans_with_watchers();
  [[nodiscard]] Members witnesses_for(Rank suspect, uint32_t round) const;
  [[nodiscard]] Duration slack_for_answer(Member suspect) const;
  [[nodiscard]] bool is_domain_mate(Rank rank, Rank suspect) const;
  void probe_domain(Suspicion& suspicion);
  [[nodiscard]] bool is_spare(Suspicion& suspicion) const;
  Time judge_death(Suspicion& suspicion);
  Time judge(Suspicion& suspicion);
  void accuse(Suspicion& suspicion, bool dead, bool whole_node);

  const Context& context_;
  const DetectorTimeouts& timeouts_;
  const Heartbeats& heartbeats_;
  const Router& router_;
  const Isolation& isolation_;
  CouncilClient& council_client_;
  StallReports stalls_{context_, router_};
  std::vector<Suspicion> suspicions_;
  Time next_reach_test_ = Time::min();
};

}  // namespace holdfast::core
