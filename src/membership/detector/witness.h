#pragma once

#include <vector>

#include "membership/context.h"
#include "membership/detector/detector_timeouts.h"

namespace holdfast::core {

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
    uint32_t breaks = 0;
  };

  void testify(Finding finding, absl::FunctionRef<bool(const Check&)> applies);

  const Context& context_;
  const DetectorTimeouts& timeouts_;
  std::vector<Check> checks_;
};

}  // namespace holdfast::core
