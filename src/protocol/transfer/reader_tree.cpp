#include "protocol/transfer/reader_tree.h"

#include <utility>

namespace holdfast::core {
namespace {

// Each link of a chain adds a piece's time and a round trip and a half.
constexpr size_t kChainedNodes = 8;
constexpr uint32_t kMostChildren = 2;

}  // namespace

std::optional<Member> ReaderTree::add(const Reader& reader) {
  if (const auto known = places_.find(reader.member); known != places_.end()) {
    if (known->second.calls.insert(reader.call).second) return known->second.source;
    // It repeats a call, so its source has failed it. Those behind it will ask again too.
    *this = {};
  }
  const std::optional<Member> source = source_for(reader);
  places_[reader.member] = {{reader.call}, source};
  return source;
}

// A chain is done when its head is, so later readers start a new one. A tree goes on for as long
// again, so they still try the first reader of their own node.
void ReaderTree::on_left(Member reader) {
  if (branches_.empty() || branches_.front().member != reader) return;
  auto by_node = std::move(by_node_);
  const bool was_tree = branches_.size() > kChainedNodes;
  *this = {};
  if (!was_tree) return;
  absl::erase_if(by_node, [&](const auto& first) { return first.second == reader; });
  by_node_ = std::move(by_node);
}

std::optional<Member> ReaderTree::source_for(const Reader& reader) {
  const auto first = by_node_.try_emplace(reader.node, reader.member).first;
  if (first->second != reader.member) return first->second;
  branches_.push_back({reader.member});
  if (branches_.size() == 1) return std::nullopt;
  while (branches_[first_with_room_].children >= kMostChildren) ++first_with_room_;
  Branch& parent =
      branches_[branches_.size() <= kChainedNodes ? branches_.size() - 2 : first_with_room_];
  ++parent.children;
  return parent.member;
}

}  // namespace holdfast::core
