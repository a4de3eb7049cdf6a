#include "protocol/replication/publisher.h"

#include "protocol/storage/board.h"

namespace holdfast::core {

// Until the primary has caught up, the board has nothing of this term to correct.
void Publisher::on_commit(const Entry& entry) {
  if (board_ == nullptr || !has_caught_up()) return;
  if (entry.effect == Effect::kStore && !entry.value.is_head() &&
      entry.key.size() + entry.value.size() <= Board::kMostItemBytes) {
    const Epoch epoch = services_.replier.epoch();
    board_->publish(term_, entry.key,
                    {.version = entry.result.version, .value = entry.value, .epoch = epoch});
  } else {
    for_each_key(entry, [&](const std::string& key) { board_->forget(key); });
  }
}

std::optional<Outcome> Publisher::answer(std::string_view key) {
  if (!has_caught_up() || pipeline_.keeps_learners() ||
      (replica_.recent && !replica_.knows(key, services_.own_first(term_.range)))) {
    return std::nullopt;
  }
  const std::optional<Row> row = replica_.table.find(key);
  if (row && row->is_head()) return std::nullopt;
  if (key.size() + (row ? row->value_size() : 0) > Board::kMostItemBytes) return std::nullopt;
  Outcome outcome =
      row ? Outcome{.version = row->version(), .value = row->value()} : Outcome{Status::kNotFound};
  outcome.epoch = services_.replier.epoch();
  if (board_ != nullptr) board_->publish(term_, key, outcome);
  return outcome;
}

}  // namespace holdfast::core
