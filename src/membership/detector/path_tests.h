#pragma once

#include <map>
#include <optional>
#include <vector>

#include "kademlia/router.h"
#include "membership/context.h"

namespace holdfast::core {

class CouncilClient;

// Vets a rank that wants to return, and finds out why a follower that runs is holding up writes:
// the path to it is cut, drops large packets, or has fallen to a fraction of its speed.
//
// A test sends the same full-sized probe to the suspect and to a third node, the control. So it
// needs no estimate of what is normal: if this rank's own port or the whole network is slow, the
// control is slow too. While both are prompt the probe grows, until it would show a low rate.
//
// A node whose small probes are slow too has a queue, which a large probe would only lengthen. It
// gets more time, and no test of its rate. A probe that is late is sent once more, so that a lost
// packet is no verdict.
//
// A node that loses packets at random looks like either fault now and then, and suspending it only
// moves its load to others. So a complaint needs a path to it on which nothing was lost.
//
//   The suspect answers             The control finds that it      Complaint
//   all small probes, no large one  -                              Slow
//   a grown probe late              -                              Slow
//   either, for the second time     takes that size in time        LargeCut
//   some small probes, twice        loses nothing                  LargeCut
//   some small probes, or none      drops just large packets       Slow
//   only a witness                  answers everything at once     Cut
//
// If the control answers only small probes, it is asked to test this rank.
//
// A slow control may have the suspect's fault. So a rank that was suspended for a bad path returns
// on that measure only if other controls are slow too.
class PathTests {
 public:
  PathTests(const Context& context, const Router& router, CouncilClient& council_client)
      : context_(context), router_(router), council_client_(council_client) {}

  // `follower` is holding up a write that the others have finished.
  void doubt(Member follower, bool of_rate);
  // `follower` does not answer, and Suspicions probes it. Only if it stays silent is it tested.
  void on_silent(Member follower) { start(follower, Purpose::kSilence, false); }
  void on_ask(Member from, const AskPathTest& ask);
  void on_probe_answer(Member from, Time sent);
  void on_full_answer(Member from, Time sent);
  void on_report(const PathReport& report);
  void on_vouched(Member witness, Member suspect);
  void on_broken(Member peer);
  void on_own_pause() { tests_.clear(); }
  Time tick();

 private:
  enum class Purpose : uint8_t { kSilence, kFirstOpinion, kSecondOpinion, kReturn };
  struct End {
    Member who;
    Duration round_trip = Duration::max();  // The least, of small probes.
    Duration slowest{};
    Time last_answer = Time::min();
    Time last_queued = Time::min();  // The last answer that met a long queue.
    uint32_t answers = 0;
    uint32_t delayed_answers = 0;
    uint32_t prompt_answers = 0;  // To small probes, in a row.
    Time answered_full = kNever;  // In the current step.

    [[nodiscard]] bool answered_small() const { return round_trip != Duration::max(); }
  };
  struct Test {
    End suspect;
    End control;
    Purpose purpose;
    Time opened;
    Epoch epoch;
    bool of_rate = false;
    bool was_idle = false;
    std::optional<Member> voucher;  // A witness that has reached the suspect.
    uint32_t breaks = 0;
    size_t bytes = 0;  // In the current step. None until the suspect is known to run.
    Time step_began;
    Time repeated = kNever;  // When the step was late, and its probe was sent once more.
    Time probe_at = kNever;  // The next small probe.
    std::optional<bool> works_for_control;          // The second opinion.
    std::vector<std::pair<Member, Member>> askers;  // For this second opinion, with their suspects.
    Members returning;      // Suspended ranks of the suspect's node that wait for the result.
    Members slow_controls;  // Those that this test has replaced.
  };
  struct Result {
    Time holds_until;
    std::optional<Epoch> passed_in;
  };
  struct Slow {
    NodeId node;
    Time at;
    size_t bytes;
  };
  struct Filed {
    PathFault fault;
    Time since;
  };

  Test* start(Member suspect, Purpose purpose, bool of_rate);
  [[nodiscard]] std::optional<Member> control_for(Member suspect, const Members& slow = {}) const;
  // Each returns when the test next needs attention, or kNever if it is over.
  Time advance(Test& test);
  Time begin_step(Test& test, size_t bytes);
  Time pass(const Test& test, Duration holds);
  Time grow(Test& test);
  Time on_slow_control(Test& test, Duration holds);
  Time on_late(Test& test);
  [[nodiscard]] Time verdict_at(const Test& test) const;
  [[nodiscard]] bool lost_nothing_small(const End& end) const;
  [[nodiscard]] bool loses_only_between(const Test& test) const;
  [[nodiscard]] std::optional<PathFault> verdict(const Test& test) const;
  void complain(Member suspect, PathFault fault);
  void report(Test& test, bool works);
  Time probe_again(Test& test);
  Time abstain(Test& test);
  Time refuse_return(const Test& test);
  Time give_up(const Test& test);
  void test_for_return(Member suspect);
  [[nodiscard]] NodeId node_of(Member who) const { return context_.layout().node_of(who.rank); }

  const Context& context_;
  const Router& router_;
  CouncilClient& council_client_;
  std::vector<Test> tests_;
  std::map<NodeId, Result> results_;  // A node is not tested again while its result holds.
  std::map<Member, Filed> complaints_;
  std::optional<Slow> last_slow_;  // Unless it has passed a test of that size since.
};

}  // namespace holdfast::core
