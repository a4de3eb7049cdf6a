#pragma once

#include <span>
#include <vector>

#include "protocol/membership/context.h"
#include "protocol/membership/detector/detector_timeouts.h"

namespace holdfast::core {

inline constexpr size_t kWitnesses = 2;

// Of `candidates`, the first that share the least hardware with the asker and the suspect.
Members best_witnesses(const View& view, Rank asker, Rank suspect,
                       std::span<const Rank> candidates);
// The best of the ranks after the asker on the ring. If it watches the suspect, they have lasting
// links to both.
Members first_witnesses(const View& view, Rank asker, Rank suspect);

// Probes a suspect for another rank, and tells that rank what it found.
class Witness {
 public:
  Witness(const Context& context, const DetectorTimeouts& timeouts)
      : context_(context), timeouts_(timeouts) {}

  void on_ask(Member asker, const AskWitness& ask);
  void on_probe_answer(Member from, Time sent);
  void on_broken(Member peer);
  void on_refused(Member peer);
  void on_own_pause();
  Time tick();

 private:
  struct Check {
    Member asker;
    Member suspect;
    uint64_t stamp;
    Time began;
    Time probe_at;
    Duration slack;
    Time left = kNever;  // When the probe was sent, or its dial began.
    int round_trips = 1;
    uint32_t breaks = 0;
    bool has_said_heard = false;
  };

  void testify(Finding finding, absl::FunctionRef<bool(const Check&)> applies);

  const Context& context_;
  const DetectorTimeouts& timeouts_;
  std::vector<Check> checks_;
};

}  // namespace holdfast::core
