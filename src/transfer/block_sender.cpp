#include "transfer/block_sender.h"

namespace holdfast::core {

bool BlockSender::send(Member to, Carrier&& carrier, size_t credit, Time deadline) {
  Value* payload = payload_of(carrier);
  const bool large = payload != nullptr && payload->large();
  if (std::holds_alternative<Request>(carrier)) credit = kMostLoggedBytes;
  const auto known = large ? ids_.find(payload->bytes().data()) : ids_.end();
  if (!large || (payload->size() <= credit &&
                 (known == ids_.end() || std::holds_alternative<Request>(carrier)))) {
    std::visit([&](auto& message) { context_.send(to, std::move(message)); }, carrier);
    return false;
  }

  const auto size = static_cast<uint32_t>(payload->size());
  const BlockId id = known != ids_.end() ? known->second : BlockId{context_.self, ++last_number_};
  ids_.emplace(payload->bytes().data(), id);
  Block& block = blocks_.try_emplace(id, Block{*payload, size}).first->second;
  Receiver& receiver = block.receivers[to];
  ++receiver.offers;
  receiver.heard = context_.now;
  *payload = {};
  context_.count("block_offered");
  context_.send(
      to, Offer{id, size, static_cast<uint32_t>(block.value.bytes().size()), block.value.checksum(),
                block.ready, TimeLeft::until(deadline, context_.now), std::move(carrier)});
  return true;
}

Value BlockSender::find_whole(BlockId id) const {
  const auto block = blocks_.find(id);
  const bool is_whole = block != blocks_.end() && block->second.ready == block->second.value.size();
  return is_whole ? block->second.value : Value{};
}

void BlockSender::on_filling(BlockId id, const Value& value) {
  blocks_[id] = {value};
  ids_[value.bytes().data()] = id;
}

void BlockSender::on_filled(BlockId id, uint32_t bytes) {
  const auto block = blocks_.find(id);
  block->second.ready = bytes;
  for (const auto& [to, receiver] : block->second.receivers) context_.send(to, Ready{id, bytes});
  forget_if_unused(block);
}

void BlockSender::on_abandoned(BlockId id) {
  const auto block = blocks_.find(id);
  for (const auto& [to, receiver] : block->second.receivers) {
    context_.send(to, Ready{id, 0, Supply::kGone});
  }
  forget(block);
}

void BlockSender::on(Member from, const Pull& pull) {
  const auto found = blocks_.find(pull.block);
  if (found == blocks_.end() || !found->second.receivers.contains(from) ||
      uint64_t{pull.offset} + pull.bytes > found->second.ready) {
    return context_.send(from, Ready{pull.block, 0, Supply::kGone});
  }
  Block& block = found->second;
  block.receivers[from].heard = context_.now;
  // This answer comes after the pieces of all earlier pulls, so those that are missing are lost.
  if (pull.bytes == 0)
    return context_.send(from, Ready{pull.block, block.ready, Supply::kInterrupted});
  context_.send(from, Piece{pull.block, pull.offset, block.value.slice(pull.offset, pull.bytes)});
}

void BlockSender::on(Member from, const Release& release) {
  const auto block = blocks_.find(release.block);
  if (block == blocks_.end()) return;
  auto& receivers = block->second.receivers;
  const auto receiver = receivers.find(from);
  if (receiver == receivers.end()) return;
  receiver->second.offers -= std::min(receiver->second.offers, release.offers);
  if (receiver->second.offers == 0) receivers.erase(receiver);
  forget_if_unused(block);
}

void BlockSender::on_view(const ViewNews& news) {
  if (news.down.empty()) return;
  drop_receivers(
      [&](Member to, const Receiver&) { return std::ranges::count(news.down, to.rank) > 0; });
}

void BlockSender::on_link_lost(Member peer) {
  for (const auto& [id, block] : blocks_) {
    if (block.receivers.contains(peer))
      context_.send(peer, Ready{id, block.ready, Supply::kInterrupted});
  }
}

Time BlockSender::tick() {
  if (blocks_.empty()) return sweep_at_ = kNever;
  const Time now = context_.now;
  if (now >= sweep_at_) {
    const Time silent_since = now - kSilentBackstops * context_.backstop();
    drop_receivers([&](Member, const Receiver& receiver) { return receiver.heard < silent_since; });
    sweep_at_ = kNever;
  }
  return sweep_at_ = std::min(sweep_at_, now + kResendBackstop);
}

void BlockSender::drop_receivers(absl::FunctionRef<bool(Member, const Receiver&)> unwanted) {
  for (auto block = blocks_.begin(); block != blocks_.end(); block = forget_if_unused(block)) {
    absl::erase_if(block->second.receivers,
                   [&](const auto& entry) { return unwanted(entry.first, entry.second); });
  }
}

BlockSender::Blocks::iterator BlockSender::forget(Blocks::iterator block) {
  ids_.erase(block->second.value.bytes().data());
  return blocks_.erase(block);
}

// Returns the next block.
BlockSender::Blocks::iterator BlockSender::forget_if_unused(Blocks::iterator block) {
  const auto& [value, ready, receivers] = block->second;
  return receivers.empty() && ready == value.size() ? forget(block) : std::next(block);
}

}  // namespace holdfast::core
