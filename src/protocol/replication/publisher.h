#pragma once

#include <optional>

#include "protocol/replication/pipeline.h"

namespace holdfast::core {

// Keeps the answers on a primary's Board true, for the gets that walk past its node.
class Publisher {
 public:
  Publisher(const Services& services, const Replica& replica, const Pipeline& pipeline, Term term)
      : services_(services), replica_(replica), pipeline_(pipeline), term_(term) {}

  void on_commit(const Entry& entry);  // Before anybody hears of it, and before it is applied.
  // The answer to a get, which is also put on the board. Nothing if only a round may give it.
  std::optional<Outcome> answer(std::string_view key);

 private:
  // An earlier primary may have acknowledged any part of the inherited tail.
  [[nodiscard]] bool has_caught_up() const { return replica_.committed() >= pipeline_.inherited(); }

  const Services& services_;
  const Replica& replica_;
  const Pipeline& pipeline_;
  Term term_;
  Board* board_ = services_.context.host.own_board();
};

}  // namespace holdfast::core
