#pragma once

#include "protocol/coding/excerpt_gathers.h"
#include "protocol/coding/gathers.h"
#include "protocol/coding/keeper.h"
#include "protocol/coding/need_polls.h"
#include "protocol/coding/read_shedder.h"
#include "protocol/coding/scatters.h"
#include "protocol/coding/whole_blocks.h"

namespace holdfast::core {

// All that a rank does with fragments. It moves and holds bytes, and primaries make every decision.
class Coding {
  CodingParts parts_;
  uint64_t last_serial_ = 0;
  ReadShedder shedder_;

 public:
  Coding(const Context& context, BlockSender& sender, BlockReceiver& receiver)
      : parts_{context, receiver}, scatters(parts_, keeper, sender), whole_blocks(parts_, sender) {}

  NodeLine incoming_line{parts_.context, Board::Line::kIncoming};  // BlockDownloads ticks it.
  Keeper keeper{parts_};
  Scatters scatters;
  Gathers gathers{parts_, keeper, incoming_line};
  NeedPolls polls{parts_, keeper};
  ExcerptGathers excerpts{parts_, keeper};
  WholeBlocks whole_blocks;

  [[nodiscard]] uint64_t draw_serial() { return ++last_serial_; }  // For a StripeName.
  // Whether the caller should move fragments of this size to or from their keepers by itself.
  [[nodiscard]] bool suits(Member caller, size_t fragment_bytes) const;
  // Then the rest of the block is less for its caller to send than the fragments would be.
  [[nodiscard]] bool has_part_of(const BlockHandle& block) const {
    return parts_.receiver.has_part_of(block);
  }
  void set_room(std::function<uint64_t(bool)> room) { parts_.room = std::move(room); }
  // Also to this rank itself. The peer picks those messages up.
  void send(Member to, CodingMessage&& message) { parts_.send(to, std::move(message)); }
  [[nodiscard]] std::vector<CodingMessage> take_own() { return std::exchange(parts_.own, {}); }

  void on(Member from, Keep&& keep) { keeper.on(from, std::move(keep)); }
  void on(Member /*from*/, const Drop& drop) {
    keeper.on(drop);
    scatters.on(drop);
    for (const StripeName name : drop.names) whole_blocks.forget(name);
  }
  void on(Member /*from*/, const NeedAnswer& answer) { polls.on(answer); }
  void on(Member from, const Kept& kept) { scatters.on(from, kept); }
  void on(Member from, ScatterOrder&& order) { scatters.on(from, std::move(order)); }
  void on(Member from, const CutFragment& ask) { excerpts.on(from, ask); }
  void on(Member from, const FragmentExcerpt& answer) { excerpts.on(from, answer); }
  void on(Member from, const PassedOver& passed);
  void on(Member from, HasBlocks&& notice) { whole_blocks.on(from, std::move(notice)); }
  void on(Member from, const AskBlock& ask) { whole_blocks.on(from, ask); }
  void on(Member from, const OfferBlock& offer) { whole_blocks.on(from, offer); }
  // Returns whether the message was for this object alone.
  bool take(Member from, const TransferMessage& message);
  void on_view();
  void on_link_lost(Member peer);
  // Runs the receiver's tick too, as scatters and gathers go before it and the keeper after.
  Time tick();
  [[nodiscard]] bool has_news() const { return parts_.has_news || !parts_.own.empty(); }

 private:
  void answer(Member from, const Pull& pull);
};

}  // namespace holdfast::core
