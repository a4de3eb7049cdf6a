#include "replication/services.h"

namespace holdfast::core {
namespace {

// An answer this large may queue for longer than its origin waits before it asks again.
constexpr size_t kAnnouncedBytes = size_t{1} << 20;

}  // namespace

void Replier::answer(ReturnPath path, Outcome outcome) {
  if (outcome.value.large()) {
    // Hops never carry large values, but must learn that the read which they forwarded is over.
    if (!path.hops.empty() || outcome.value.size() >= kAnnouncedBytes) {
      pass_back({path, Verdict::kStreaming});
    }
    path.hops.clear();
  }
  pass_back({std::move(path), Verdict::kAnswered, std::move(outcome)});
}

void Replier::pass_back(Reply&& reply) {
  auto& hops = reply.path.hops;
  if (!hops.empty()) {
    const Rank hop = hops.back();
    hops.pop_back();
    if (hop.value < context_.layout().size()) context_.send(hop, std::move(reply));
  } else if (const Member origin = reply.path.origin; origin == context_.self) {
    own.push_back(std::move(reply));
  } else {
    context_.send(origin, std::move(reply));
  }
}

}  // namespace holdfast::core
