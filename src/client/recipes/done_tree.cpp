#include "client/recipes/done_tree.h"

#include <bit>

namespace holdfast::core {
namespace {

constexpr uint64_t kDoneFanOut = 32;

}  // namespace

DoneTree::DoneTree(Client& client, std::string prefix, uint64_t pages,
                   std::function<void(const std::string&)> on_created)
    : client_(client),
      prefix_(std::move(prefix)),
      widths_{pages},
      on_created_(std::move(on_created)) {
  do {
    widths_.push_back((widths_.back() + kDoneFanOut - 1) / kDoneFanOut);
  } while (widths_.back() > 1);
}

SharedRecord<DoneTree::Node> DoneTree::node(size_t level, uint64_t index) const {
  return {client_, fmt::format("{}done/{}/{}", prefix_, level, index)};
}

uint32_t DoneTree::children_of(size_t level, uint64_t index) const {
  return (uint64_t{1} << std::min(kDoneFanOut, widths_[level - 1] - index * kDoneFanOut)) - 1;
}

bool DoneTree::mark(size_t level, uint64_t index) {
  if (level + 1 == widths_.size()) return true;
  SharedRecord<Node> parent = node(level + 1, index / kDoneFanOut);
  const uint32_t bit = 1U << index % kDoneFanOut;
  parent.read();
  const bool has_written = parent.update(
      [&](Node& state) { return (std::exchange(state.marks, state.marks | bit) & bit) == 0; });
  if (has_written && parent->marks == bit) on_created_(parent.key());
  return parent->marks == children_of(level + 1, index / kDoneFanOut) &&
         mark(level + 1, index / kDoneFanOut);
}

// It climbs only as far as it must, so the root is seldom read.
std::optional<uint64_t> DoneTree::first_unmarked(size_t level, uint64_t index, uint64_t end) {
  const uint64_t parents_end = (end + kDoneFanOut - 1) / kDoneFanOut;
  for (bool was_sent_here = false; index < end;) {
    const uint64_t parent = index / kDoneFanOut;
    const uint32_t unmarked =
        ~node(level + 1, parent).read().marks & children_of(level + 1, parent);
    if (const uint32_t ahead = unmarked >> index % kDoneFanOut; ahead != 0) {
      index += std::countr_zero(ahead);
      return index < end ? std::optional(index) : std::nullopt;
    }
    if (was_sent_here) mark(level + 1, parent);  // Whoever filled it has not got that far.
    was_sent_here = parent + 2 < parents_end;    // A single neighbour is read without climbing.
    const std::optional<uint64_t> next_parent =
        was_sent_here ? first_unmarked(level + 1, parent + 1, parents_end) : parent + 1;
    if (!next_parent) break;
    index = *next_parent * kDoneFanOut;
  }
  return std::nullopt;
}

std::vector<uint64_t> DoneTree::all_unmarked(uint64_t end) {
  std::vector<uint64_t> unmarked(widths_.back(), 0);
  for (size_t level = widths_.size() - 1; level > 0; --level) {
    const std::vector<uint64_t> parents = std::exchange(unmarked, {});
    client_.run_all(
        parents.size(), kSmallCallWindow,
        [&](size_t index) {
          return Call{Op::kGet, node(level, parents[index]).key()};
        },
        [&](size_t index, Outcome&& outcome) {
          const uint64_t parent = parents[index];
          uint32_t rest = ~node(level, parent).adopt(outcome).marks & children_of(level, parent);
          for (; rest != 0; rest &= rest - 1) {
            unmarked.push_back(parent * kDoneFanOut + std::countr_zero(rest));
          }
        });
    const size_t bits_below = (level - 1) * std::countr_zero(kDoneFanOut);
    std::erase_if(unmarked, [&](uint64_t index) { return index << bits_below >= end; });
  }
  return unmarked;
}

}  // namespace holdfast::core
