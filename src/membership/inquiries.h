#pragma once

#include <optional>
#include <vector>

#include "membership/context.h"
#include "membership/patience.h"

namespace holdfast::core {

class Heartbeats;
class Petitions;

enum class Doubt : uint8_t {
  kOverdue,  // Its heartbeat is late.
  kDeaf,     // It says that it hears nobody. Only an answer to a probe clears it.
  kBlocks,   // It holds up one of this rank's ranges. Only an answer to a probe clears it.
};

// Follows up doubts about other ranks. A rank is accused only once a witness on another node has
// also failed to reach it, so a rank that is itself cut off, deaf or starved accuses nobody.
class Inquiries {
 public:
  Inquiries(Context& context, const Patience& patience, const Heartbeats& heartbeats,
            Petitions& petitions)
      : context_(context), patience_(patience), heartbeats_(heartbeats), petitions_(petitions) {}

  void open(Member suspect, Doubt doubt);
  void on_heard(Member from);
  void on_probe_answer(Member from, Time sent);
  void on_testimony(const Testimony& testimony);
  void on_broken(Member peer);
  void on_refused(Member peer);
  void on_view();
  void listen_afresh();
  Time tick();

  // Whether an inquiry drags on, as all do once a restart has replaced this process.
  [[nodiscard]] bool is_stuck() const;

 private:
  struct Inquiry {
    Member suspect;
    Epoch epoch;
    Time opened;
    Time ask_at;
    Time probe_at = kNever;
    Time first_asked = kNever;
    uint32_t rounds = 0;
    uint32_t breaks = 0;
    uint32_t depth = 0;  // How many watchers in doubt lie between this rank and the suspect.
    bool needs_answer = false;
    bool blocks = false;
    bool refused = false;
    std::optional<Finding> finding;  // The latest testimony.
    std::optional<Member> accused;
    bool accused_dead = false;
  };

  Inquiry* find(Member suspect);
  Inquiry* start(Member suspect, uint32_t depth);
  void close_if(absl::FunctionRef<bool(const Inquiry&)> ends);
  void ask_witnesses(Inquiry& inquiry);
  [[nodiscard]] Members witnesses_for(Rank suspect, uint32_t round) const;
  Time judge(Inquiry& inquiry);
  void accuse(Inquiry& inquiry, Member who, bool dead);
  [[nodiscard]] Member end_to_suspend(Member suspect);

  Context& context_;
  const Patience& patience_;
  const Heartbeats& heartbeats_;
  Petitions& petitions_;
  std::vector<Inquiry> inquiries_;
  NodeId last_cut_node_;
  Time last_cut_counts_until_ = Time::min();
};

}  // namespace holdfast::core
