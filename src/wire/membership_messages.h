#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/value.h"
#include "wire/activity.h"
#include "wire/view_image.h"

namespace holdfast::core {

// Failure detection. A `stamp` is a reading of the asker's clock, which the answer repeats, so
// that an answer that was delayed is not taken for a fresh one.

struct Heartbeat {
  Address address;      // The sender's, so that it can be told if a restart has replaced it.
  uint8_t started = 0;  // This many ranks before the sender on the ring are known to have started.
  bool hears_nobody = false;
  uint16_t period_ms = 0;  // The next one follows after so long.
  uint16_t slack_ms = 0;   // The sender is slow, and asks for so much patience.
  HOLDFAST_FIELDS(address, started, hears_nobody, period_ms, slack_ms)
};

struct Probe {
  uint64_t stamp = 0;
  HOLDFAST_FIELDS(stamp)
};

struct ProbeAnswer {
  enum class Work : uint8_t {
    kGoesOn,
    kFinished,  // The sender has called close or leave.
    kMustGo,    // It leaves even if the floor needs it.
    kLast = kMustGo,
  };

  uint64_t stamp = 0;
  Work work = Work::kGoesOn;
  bool ended = false;  // It takes the job for ended.
  HOLDFAST_FIELDS(stamp, work, ended)
};

// Asks another rank to probe the suspect, and to answer with a Testimony.
struct AskWitness {
  Member suspect;
  uint64_t stamp = 0;
  uint16_t slack_ms = 0;  // What the asker allows the suspect beyond the usual wait.
  HOLDFAST_FIELDS(suspect, stamp, slack_ms)
};

enum class Finding : uint8_t { kAnswers, kSilent, kRefuses, kLast = kRefuses };

struct Testimony {
  Member suspect;
  uint64_t stamp = 0;
  Finding finding = Finding::kAnswers;
  bool node_heard = false;  // Bytes came from its node all the same, or that node is starved.
  HOLDFAST_FIELDS(suspect, stamp, finding, node_heard)
};

// Asks another watcher of the suspect's node for a NodeHeard, if it hears from that node in time.
struct AskCoWatcher {
  Member suspect;
  uint64_t stamp = 0;
  uint16_t for_ms = 0;
  HOLDFAST_FIELDS(suspect, stamp, for_ms)
};

struct NodeHeard {
  Member suspect;
  uint64_t stamp = 0;
  HOLDFAST_FIELDS(suspect, stamp)
};

// Tells a watcher that a range cannot go on without the suspect. It follows the routes.
struct Stalled {
  Member suspect;
  Rank watcher;
  uint8_t hops_left = 8;
  HOLDFAST_FIELDS(suspect, watcher, hops_left)
};

// A probe that fills whole packets, and travels with large values. Its answer is as large.
struct FullProbe {
  uint64_t stamp = 0;
  bool is_answer = false;
  Value padding;
  HOLDFAST_FIELDS(stamp, is_answer, padding)
};

// Asks for a test of the path to `suspect`, and a PathReport: as a second opinion, or from a
// suspended rank about itself.
struct AskPathTest {
  Member suspect;
  HOLDFAST_FIELDS(suspect)
};

struct PathReport {
  Member suspect;
  bool works = false;  // Or else large packets are lost or slow. An unclear result is not reported.
  HOLDFAST_FIELDS(suspect, works)
};

// A probe that waits where work does: with calls, or with blocks if it has padding. Its answer
// repeats it, and adds the activity.
struct SpeedProbe {
  uint64_t stamp = 0;
  Value padding;
  std::optional<Activity> activity;
  std::optional<ProcessorUse> processors;  // An empty one in the probe asks for it.
  HOLDFAST_FIELDS(stamp, padding, activity, processors)
};

// For how long a rank, or another of its node, has kept rounds and blocks waiting.
struct HoldUp {
  Member by;
  uint64_t small_us = 0;
  uint64_t blocks_us = 0;
  uint64_t block_bytes = 0;
  uint64_t longest_us = 0;  // Of the single waits in `small_us`.
  HOLDFAST_FIELDS(by, small_us, blocks_us, block_bytes, longest_us)
};

// Asks a node's first rank to test the speed of these nodes.
struct HoldUps {
  std::vector<HoldUp> worst;
  HOLDFAST_FIELDS(worst)
};

// A suspended rank asks for a test of its node's speed, and a SpeedReport.
struct AskSpeedTest {
  HOLDFAST_FIELDS()
};

struct SpeedReport {
  bool has_passed = false;
  HOLDFAST_FIELDS(has_passed)
};

// The sender's node has a standing queue of this length, and would rather not pass calls on.
struct Congested {
  uint16_t queue_ms = 0;
  HOLDFAST_FIELDS(queue_ms)
};

// Requests to the council. An `epoch` is the view in which the request arose.

struct Accusation {
  Member suspect;
  bool dead = false;
  Member accuser;
  Epoch epoch;
  bool whole_node = false;  // The other ranks of the suspect's node are silent too.
  HOLDFAST_FIELDS(suspect, dead, accuser, epoch, whole_node)
};

// The path to a rank that runs has held up the accuser's writes. The fault may lie at either end.
struct Complaint {
  Member suspect;
  PathFault fault = PathFault::kCut;
  Member accuser;
  Epoch epoch;
  // Some block could not be read from the other keepers that are up, which the view cannot show.
  bool suspect_is_vital = false;
  bool accuser_is_vital = false;
  HOLDFAST_FIELDS(suspect, fault, accuser, epoch, suspect_is_vital, accuser_is_vital)
};

// A suspended rank asks to be counted as up again.
struct ResumeRequest {
  Member member;
  Epoch epoch;
  bool needed = false;  // A range cannot serve without it.
  HOLDFAST_FIELDS(member, epoch, needed)
};

// A rank that is up has heard from a suspended one, which has yet to finish.
struct Sighting {
  Member member;
  Epoch epoch;
  HOLDFAST_FIELDS(member, epoch)
};

struct Requests {
  std::vector<Accusation> accusations;
  std::vector<ResumeRequest> resumes;
  std::vector<Member> finished;
  std::vector<Join> joins;
  std::vector<Promotion> promotions;
  std::vector<LoadReport> loads;
  std::vector<Leave> leaves;
  std::vector<Complaint> complaints;
  std::vector<Member> exited;
  std::vector<SaveReport> saves;
  std::vector<Member> stops;  // The ranks that have passed on `holdfast serve --stop`.
  std::vector<Drain> drains;
  std::vector<Sighting> sightings;
  std::vector<GuestLife> lives;
  std::vector<Member> seals;  // The ranks that have passed on Op::kSeal.
  std::vector<ThinState> thin;
  std::vector<ThinEnds> thin_ends;
  HOLDFAST_FIELDS(accusations, resumes, finished, joins, promotions, loads, leaves, complaints,
                  exited, saves, stops, drains, sightings, lives, seals, thin, thin_ends)
};

// Travels hop by hop to one seat of the council. A hop merges those for the same seat.
struct Petition {
  Rank seat;
  uint8_t hops = 0;
  Epoch epoch;  // No request in it arose in a later view.
  Requests requests;
  HOLDFAST_FIELDS(seat, hops, epoch, requests)
};

// A seat hands requests to an earlier one, so that only one seat proposes.
struct Referral {
  uint64_t stamp = 0;
  Epoch epoch;  // As in Petition.
  Requests requests;
  HOLDFAST_FIELDS(stamp, epoch, requests)
};

// The answer to a Referral, from a seat that is able to act on it.
struct Receipt {
  uint64_t stamp = 0;
  HOLDFAST_FIELDS(stamp)
};

// Single-decree Paxos on the successor of the view whose epoch is on the envelope.

struct Ballot {
  uint32_t round = 0;  // From 1.
  Member proposer;
  auto operator<=>(const Ballot&) const = default;
  HOLDFAST_FIELDS(round, proposer)
};

struct Prepare {
  Ballot ballot;
  HOLDFAST_FIELDS(ballot)
};

struct Promise {
  Ballot ballot;
  Ballot accepted;  // Round 0 if the voter has accepted nothing.
  Change change;
  HOLDFAST_FIELDS(ballot, accepted, change)
};

struct Accept {
  Ballot ballot;
  Change change;
  std::vector<Rank> excluded;  // Declared dead by a recovery that bypasses the council.
  HOLDFAST_FIELDS(ballot, change, excluded)
};

struct Accepted {
  Ballot ballot;
  HOLDFAST_FIELDS(ballot)
};

// The answer to a Prepare or Accept that the voter rejects.
struct Outbid {
  Ballot by;
  HOLDFAST_FIELDS(by)
};

// A recovery needs every survivor's vote. It has one of each block of IDs ask the others.
struct Canvass {
  Ballot ballot;
  std::optional<Accept> accept;  // None to ask for promises.
  std::vector<Rank> voters;
  HOLDFAST_FIELDS(ballot, accept, voters)
};

struct PromiseOf {
  Rank voter;
  Promise promise;
  HOLDFAST_FIELDS(voter, promise)
};

// The votes that a Canvass has brought in since the last Tally.
struct Tally {
  Ballot ballot;
  bool accepted = false;            // Otherwise they have promised.
  std::vector<PromiseOf> promises;  // One for each ballot that a voter has accepted before.
  std::vector<Rank> voters;         // All the others.
  HOLDFAST_FIELDS(ballot, accepted, promises, voters)
};

// The broadcast of views.

struct Decided {
  Epoch epoch;  // Of the view that `change` makes.
  Change change;
  uint32_t level = 0;        // For Router::spread.
  bool within_node = false;  // The node has its copy, and hands it on to its ranks.
  HOLDFAST_FIELDS(epoch, change, level, within_node)
};

// Carries only the epoch on its envelope, so that a rank that is behind fetches the view.
struct Nudge {
  HOLDFAST_FIELDS()
};

// Asks for everything after the epoch on its envelope.
struct FetchView {
  HOLDFAST_FIELDS()
};

// Part of an encoded ViewImage, which leaves out the sites at launch.
struct ImagePage {
  Epoch epoch;
  uint32_t total_bytes = 0;
  uint32_t offset = 0;
  std::string bytes;
  Address address;  // The sender's, as the receiver's view may not have it.
  HOLDFAST_FIELDS(epoch, total_bytes, offset, bytes, address)
};

// Asks for the next page of an image.
struct FetchPage {
  Epoch epoch;
  uint32_t offset = 0;
  Address address;  // The sender's, as a restart may have replaced it.
  HOLDFAST_FIELDS(epoch, offset, address)
};

// The changes of one era that lead up to view `epoch`, or else a page of an image. The sender may
// hold a later view still.
struct ViewUpdate {
  Epoch epoch;
  std::vector<Change> changes;
  std::optional<ImagePage> page;
  HOLDFAST_FIELDS(epoch, changes, page)
};

// Why a rank takes the job for ended.
struct Grounds {
  enum class Kind : uint8_t {
    kHearsay,  // The job's record says so, and no council answers.
    kRoll,     // A roll has passed every rank in view `epoch`.
    kView,     // The council has closed the job.
    kLast = kView
  };
  Kind kind = Kind::kHearsay;
  Epoch epoch;
  HOLDFAST_FIELDS(kind, epoch)
};

// The sender takes the job for ended.
struct Farewell {
  Grounds grounds;
  bool is_answer = false;
  HOLDFAST_FIELDS(grounds, is_answer)
};

// The sender and every rank before the receiver on the ring have finished or exited.
struct Roll {
  HOLDFAST_FIELDS()
};

using MembershipMessage =
    std::variant<Heartbeat, Probe, ProbeAnswer, AskWitness, Testimony, AskCoWatcher, NodeHeard,
                 FullProbe, AskPathTest, PathReport, Petition, Referral, Receipt, Prepare, Promise,
                 Accept, Accepted, Outbid, Canvass, Tally, Decided, Nudge, FetchView, FetchPage,
                 ViewUpdate, Farewell, Roll, Congested, SpeedProbe, HoldUps, AskSpeedTest,
                 SpeedReport, Stalled>;

}  // namespace holdfast::core
