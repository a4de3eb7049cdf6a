#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/value.h"
#include "wire/batch_job.h"
#include "wire/memory_limits.h"
#include "wire/view_image.h"

// What ranks tell each other before the job runs.
namespace holdfast::core {

// How one rank would take part in one network.
struct Attachment {
  enum class Kind : uint8_t {
    kNone,
    kRouted,  // Only through an interface that seems to be on another network.
    kDirect,  // In the same subnet, or through an interface of the same name.
    kLast = kDirect
  };
  Kind kind = Kind::kNone;
  Address address;  // With no IP, the rank is on rank 0's host and uses its address.
  HOLDFAST_FIELDS(kind, address)
};

// What a rank knows of the machine that it runs on.
struct MachineFacts {
  bool named_by_user = false;
  std::string kernel;  // Its boot ID. Empty if that cannot be read.
  std::vector<Address> addresses;
  std::vector<MemoryLimit> memory_limits;
  ListenerId listener;
  HOLDFAST_FIELDS(named_by_user, kernel, addresses, memory_limits, listener)
};

// The store that a launcher's restarts were meant to rejoin, none of whose ranks is left.
struct DeadJob {
  uint64_t launch = 0;       // 0 if there is no record, and so perhaps was no such store.
  uint64_t snapshot_id = 0;  // That it was launched from.
  bool has_finished = false;
  uint32_t restarts = 0;  // Of the present rank 0, whoever chooses.
  HOLDFAST_FIELDS(launch, snapshot_id, has_finished, restarts)
};

// How far a series goes, as one rank's node sees it.
struct SeriesExtent {
  std::string directory;  // Absolute. Empty if the rank names none.
  uint64_t newest = 0;    // The highest number of a snapshot there.
  Rank rank;
  std::string
      from_here{};  // Relative to the working directory, which a rank may have failed to enter.
  HOLDFAST_FIELDS(directory, newest, rank, from_here)
};
struct SeriesExtents {
  SeriesExtent series;   // HOLDFAST_SNAPSHOT_DIR.
  SeriesExtent restore;  // HOLDFAST_RESTORE.
  HOLDFAST_FIELDS(series, restore)
};

// What a new job starts from, as one rank decides it for all.
struct Outset {
  Generation first_generation{1};
  SavePlan plan;
  HOLDFAST_FIELDS(first_generation, plan)
};
struct OutsetQuestion {
  std::optional<DeadJob> dead;
  SeriesExtents furthest;  // Of rank 0's directories, by any rank.
  uint64_t meeting = 0;    // The ID of rank 0's, if an heir could put another in its place.
  HOLDFAST_FIELDS(dead, furthest, meeting)
};
struct OutsetAnswer {
  Outset outset;
  std::string failure;
  bool could_not_read = false;  // So another rank may fare better.
  HOLDFAST_FIELDS(outset, failure, could_not_read)
};

// Tells rank 0 that a rank is ready to start. The rank repeats it while it waits.
struct Registration {
  Rank rank;
  uint32_t size = 0;
  uint32_t copies = 0;
  Generation first_generation;
  uint64_t snapshot_id = 0;
  BatchJob batch_job;
  Site site;
  MachineFacts machine;
  Address address;                      // At which rank 0 can reach it now.
  bool fixed = false;                   // HOLDFAST_ADDRESS gave the address.
  std::vector<Attachment> attachments;  // One for each address of the meeting.
  uint64_t process = 0;              // A random number, which tells two claimants of a rank apart.
  uint64_t replaces = 0;             // An earlier claimant that was found dead.
  uint64_t budget = 0;               // HOLDFAST_MEMORY, if that is set.
  bool has_series = false;           // HOLDFAST_SNAPSHOT_DIR is set.
  std::optional<uint32_t> restarts;  // If its launcher counts them.
  bool shares_directory = false;     // It has seen rank 0's meeting in its own HOLDFAST_DIR.
  std::optional<SeriesExtents> extents;
  std::optional<OutsetAnswer> answer;  // Once rank 0 has asked.
  uint64_t limits = 0;                 // A hash of HOLDFAST_LIMITS, if that is set.
  HOLDFAST_FIELDS(rank, size, copies, first_generation, snapshot_id, batch_job, site, machine,
                  address, fixed, attachments, process, replaces, budget, has_series, restarts,
                  shares_directory, extents, answer, limits)
};

// One try to launch the job, on one network.
struct Trial {
  uint64_t leader = 0;  // The launch's ID: rank 0's process, or another if it begins again.
  uint32_t number = 0;
  bool last = true;  // There is no other network to fall back on.
  bool operator==(const Trial&) const = default;
  HOLDFAST_FIELDS(leader, number, last)
};

// A rank through which to reach a running job.
struct Contact {
  Rank rank;
  Address address;
  bool up = true;  // And in the even sample of such ranks. Other contacts are tried last.
  Incarnation incarnation;
  ListenerId listener;
  bool operator==(const Contact&) const = default;
  HOLDFAST_FIELDS(rank, address, up, incarnation, listener)
};

// How the start stands. It answers a Registration or a Roster, and ends the start.
struct Progress {
  enum class Stage : uint8_t {
    kWaiting,
    kTaken,  // Another process has registered as this rank.
    kReady,
    kUnconnected,  // This network does not connect all ranks; another may.
    kLaunched,
    kFailed,
    kLast = kFailed
  };
  Stage stage = Stage::kWaiting;
  std::string reason;    // What the job waits for, or why it failed.
  Address address;       // For kTaken: the process that has the rank. For kWaiting: its collector.
  uint64_t process = 0;  // For kTaken.
  Trial trial;           // For kWaiting: the one under way. With `contacts`: their launch's.
  std::vector<Contact> contacts;           // For kLaunched, from a job that already runs.
  std::optional<OutsetQuestion> question;  // For kWaiting, if this rank is to choose for all.
  // For kWaiting, if this rank is to take over should rank 0 die: the ranks of rank 0's node.
  std::vector<Registration> estate;
  HOLDFAST_FIELDS(stage, reason, address, process, trial, contacts, question, estate)
};

// From a collector to rank 0, and back: one answer for each registration, in the same order.
struct Registrations {
  std::vector<Registration> all;
  HOLDFAST_FIELDS(all)
};
struct RegistrationAnswers {
  std::vector<Progress> all;
  HOLDFAST_FIELDS(all)
};

// What view 0 is made from.
struct Roster {
  std::vector<Site> sites;
  std::vector<Address> addresses;
  std::vector<uint64_t> budgets;
  std::vector<Kernel> kernels;
  Outset outset;
  std::vector<Rank> absent;  // Sorted. They have died since they registered, and get no roster.
  std::vector<ListenerId> listeners;
  Rank root;  // Of the tree.
  HOLDFAST_FIELDS(sites, addresses, budgets, kernels, outset, absent, listeners, root)
};

// A Roster on its way down the tree, encoded once for all of a rank's children.
struct EncodedRoster {
  Trial trial;
  Value bytes;
  HOLDFAST_FIELDS(trial, bytes)
};

}  // namespace holdfast::core
