#pragma once

#include <map>
#include <memory>

#include "protocol/coding/scatter.h"

namespace holdfast::core {

// Runs a rank's scatters, oldest first: those of its own primaries, and those that other primaries
// have ordered for the blocks that this rank is writing.
class Scatters {
 public:
  Scatters(CodingParts& parts, const Keeper& keeper, BlockSender& blocks)
      : parts_(parts), keeper_(keeper), blocks_(blocks) {}

  // It is given up soon after the result is dropped, which must not outlive this object.
  [[nodiscard]] std::shared_ptr<const Scatter> begin(Scatter::Task task);

  void on(Member from, ScatterOrder&& order);
  void on(Member from, const Kept& kept);
  void on(const Drop& drop);
  // The fragment that is pulled, or null. Its pieces go by `send`.
  const Value* on(Member from, const Pull& pull);
  void send(Member keeper, Piece&& piece) { sender_.send(keeper, std::move(piece)); }
  void on_view();
  void on_link_lost(Member peer);
  Time tick();

 private:
  struct Order {
    Member primary;
    Term term;
    BlockId block;
    Time deadline;
    std::shared_ptr<const Scatter> scatter;
    bool has_advised = false;  // That it is slow.
    bool has_reported = false;
  };

  [[nodiscard]] Scatter* find(StripeName name) const;
  void report(WriteId id, Order& order);
  void forget_unwanted();

  CodingParts& parts_;
  const Keeper& keeper_;
  BlockSender& blocks_;
  FragmentSender sender_{parts_.context};
  std::vector<std::shared_ptr<Scatter>> line_;
  std::map<StripeName, Scatter*> by_name_;
  std::map<WriteId, Order> orders_;
};

}  // namespace holdfast::core
