#pragma once

#include "node/directory/job_search.h"

namespace holdfast::core {

// Dials one rank, and keeps the connection only if that rank has no doubt of its place in the job.
// It gives up after a call's time.
class GatewayScout {
 public:
  GatewayScout(Reactor& reactor, JobRecord job);

  [[nodiscard]] bool is_over() const { return !end_.is_set(); }
  // Null unless such a rank has been found.
  ConnectionPtr take();

 private:
  void ask(ConnectionPtr rank);
  void drop();

  std::optional<JobSearch> search_;
  ConnectionPtr rank_;
  bool is_sound_ = false;
  Timer end_;
};

}  // namespace holdfast::core
