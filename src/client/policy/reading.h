#pragma once

#include <chrono>
#include <vector>

#include "node/runtime/endpoint.h"
#include "protocol/membership/view/safety.h"
#include "wire/survey.h"

namespace holdfast::core {

// A job at one moment.
struct Reading {
  ViewPtr view;
  std::vector<bool> answered;      // By rank. Those that are down are not asked.
  std::vector<NodeFigures> nodes;  // By NodeId. Each rank that answered is in its node's, once.
  std::vector<KeyLoad> keys;       // The busiest first.
  std::chrono::steady_clock::time_point time;
};

// Surveys every rank that is up in `view`.
Reading read_job(Endpoint& job, ViewPtr view);

// These refer to the view, which must outlast them.
Safety safety_in(const Reading& reading);
// How many ranges lack a copy that no rank has room for.
size_t ranges_without_room(const Reading& reading);
// Surveys the job only if it codes blocks. Otherwise it believes the view.
Safety read_safety(Endpoint& job, const ViewPtr& view);

}  // namespace holdfast::core
