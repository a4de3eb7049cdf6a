#pragma once

#include <list>

#include "protocol/replication/replica.h"
#include "protocol/replication/services.h"

namespace holdfast::core {

// Answers this rank's own exports of a cut that it took, once it no longer leads the range. A
// checked cut never changes, so that needs no round, and goes on while the rank is suspended.
class CutReader {
 public:
  CutReader(const Services& services, Replica& replica) : services_(services), replica_(replica) {}

  void on(Request&& request);
  void clear() { reads_.clear(); }  // Their origins ask again.
  Time tick();

 private:
  struct Read {
    Request request;
    Version cut = 0;
    std::shared_ptr<const Gather> gather;
  };

  [[nodiscard]] bool try_to_answer(Read& read);

  const Services& services_;
  Replica& replica_;
  std::list<Read> reads_;
};

}  // namespace holdfast::core
