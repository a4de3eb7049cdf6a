#pragma once

#include "node/directory/job_search.h"

namespace holdfast::core {

// While a thin rank's gateway is late, this keeps asking another storer of its node whether the job
// has suspended it. So the rank moves when the store's own ranks do, and not for a mere delay.
class MateScout {
 public:
  MateScout(Reactor& reactor, JobRecord mates, Rank gateway);

  // The connection to that storer, once it has said so.
  ConnectionPtr take() { return is_suspended_ ? std::move(mate_) : nullptr; }

 private:
  void use(ConnectionPtr mate);
  void ask();

  const Reactor& reactor_;
  Time began_ = reactor_.now();
  Rank gateway_;
  std::optional<JobSearch> search_;
  ConnectionPtr mate_;
  bool is_suspended_ = false;
  Timer again_;
};

}  // namespace holdfast::core
