#pragma once

#include <map>
#include <memory>

#include "protocol/coding/parts.h"
#include "protocol/transfer/block_sender.h"

namespace holdfast::core {

// The blocks that have been gathered for rewrites. If more keepers fail meanwhile, such a block is
// the last copy. So it outlasts its primary's generation, the range's other members know of it, and
// the next primary can fetch it.
class WholeBlocks {
 public:
  WholeBlocks(CodingParts& parts, BlockSender& sender) : parts_(parts), sender_(sender) {}

  // It is kept while `rewrite` lasts, and then for as long as the head's sure rows are too few.
  void keep(RangeId range, const Head& head, const Value& block, std::weak_ptr<const void> rewrite);
  void release(StripeName name);                       // Its keepers can give it again.
  void forget(StripeName name) { kept_.erase(name); }  // Its head has been replaced.

  [[nodiscard]] const Value* find(StripeName name) const;
  // Those that are here, or that a rank which is not gone has said it has.
  [[nodiscard]] std::vector<StripeName> known_of(RangeId range) const;
  // Asks the ranks that have it. Returns when to call again, unless it has arrived by then.
  Time fetch(RangeId range, const Head& head);

  void on(Member from, HasBlocks&& notice);
  void on(Member from, const AskBlock& ask);
  void on(Member from, const OfferBlock& offer);
  void on_view() { review_at_ = parts_.context.now; }
  Time tick();

 private:
  struct Block {
    RangeId range;
    Head head;
    Value bytes;
    std::weak_ptr<const void> rewrite;
    Time kept_until = kNever;  // By then the view shows the failures that ended the rewrite.
  };
  struct Wanted {
    RangeId range;
    Head head;
    Time ask_at;
    bool is_arriving = false;
  };

  [[nodiscard]] HasBlocks notice_of(RangeId range) const;
  void tell_list(RangeId range);
  [[nodiscard]] bool is_needed(Block& block) const;
  void ask_if_replaced(const Block& block);

  CodingParts& parts_;
  BlockSender& sender_;
  std::map<StripeName, Block> kept_;
  std::map<StripeName, Wanted> wanted_;
  std::map<RangeId, std::map<Member, std::vector<StripeName>>> elsewhere_;
  Time review_at_;
  // As live data they would take the next one's room.
  MemoryAccount::Charge charge_{parts_.context.memory, MemoryAccount::Use::kUnderWay};
};

}  // namespace holdfast::core
