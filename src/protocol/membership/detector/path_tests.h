#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/kademlia/router.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

class CouncilClient;

// Vets a rank that wants to return, and finds out whether the path to a follower that runs is
// broken: it is cut, or drops large packets. A path that is only slow is for SlowNodes.
//
// A test sends the same full-sized probe to the suspect and to a third node, the control. If the
// fault is at this rank's own port, the control does not answer either. A node whose small probes
// are slow has a queue, and gets more time. A probe that is late is sent once more.
//
// A node that loses packets at random looks like either fault now and then. So a complaint needs a
// path to it on which nothing was lost.
//
//   The suspect answers             The control finds that it      Complaint
//   all small probes, no large one  -                              Slow
//   the same for the second time    takes large packets            LargeCut
//   some small probes, twice        loses nothing                  LargeCut
//   some small probes, or none      drops just large packets       Slow
//   only a witness                  answers everything at once     Cut
//   only a detour, but is heard     the same                       LargeCut
//
// If the control answers only small probes, it is asked to test this rank.
class PathTests {
 public:
  PathTests(const Context& context, const Router& router, CouncilClient& council_client)
      : context_(context), router_(router), council_client_(council_client) {}

  // `follower` is holding up a write that the others have finished.
  void doubt(Member follower);
  // `follower` does not answer, and Suspicions probes it. Only if it stays silent is it tested.
  void on_silent(Member follower) { start(follower, Purpose::kSilence); }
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
    uint32_t answers = 0;
    uint32_t delayed_answers = 0;
    Time answered_full = kNever;

    [[nodiscard]] bool answered_small() const { return round_trip != Duration::max(); }
  };
  struct Test {
    End suspect;
    End control;
    Purpose purpose;
    Time opened;
    Epoch epoch;
    std::optional<Member> voucher;  // A witness that has reached the suspect.
    uint32_t breaks = 0;
    Time probed = kNever;    // With full-sized probes, once the suspect is known to run.
    Time repeated = kNever;  // When that probe was late, and was sent once more.
    Time last_probe = Time::min();
    Time probe_at = kNever;                         // The next small probe.
    std::optional<bool> works_for_control;          // The second opinion.
    std::vector<std::pair<Member, Member>> askers;  // For this second opinion, with their suspects.
    Members returning;  // Suspended ranks of the suspect's node that wait for the result.
  };
  struct Result {
    Time holds_until;
    std::optional<Epoch> passed_in;
  };
  struct Slow {
    NodeId node;
    Time at;
    bool passes_at_times = false;  // So a test that it passes does not clear it.
  };
  struct Filed {
    PathFault fault;
    Time since;
  };

  Test* start(Member suspect, Purpose purpose);
  [[nodiscard]] std::optional<Member> control_for(Member suspect) const;
  // Each returns when the test next needs attention, or kNever if it is over.
  Time advance(Test& test);
  Time send_full_probes(Test& test);
  Time pass(const Test& test);
  Time on_both_answered(Test& test);
  Time on_late(Test& test);
  [[nodiscard]] Time verdict_at(const Test& test) const;
  [[nodiscard]] bool lost_nothing_small(const End& end) const;
  [[nodiscard]] bool loses_only_between(const Test& test) const;
  [[nodiscard]] std::optional<PathFault> verdict(const Test& test) const;
  void complain(Member suspect, PathFault fault);
  void report(Test& test, bool works);
  Time probe_again(Test& test);
  Time abstain(Test& test);
  Time give_up(const Test& test);
  void test_for_return(Member suspect);
  [[nodiscard]] NodeId node_of(Member who) const { return context_.layout().node_of(who.rank); }

  const Context& context_;
  const Router& router_;
  CouncilClient& council_client_;
  std::vector<Test> tests_;
  std::map<NodeId, Result> results_;  // A node is not tested again while its result holds.
  std::map<Member, Filed> complaints_;
  std::optional<Slow> last_slow_;  // Unless it has passed a test since.
};

}  // namespace holdfast::core
