#include "protocol/transfer/block_sender.h"

#include <algorithm>

namespace holdfast::core {
namespace {

// A reader that was referred here waits for one to two of these for this rank's own answer.
constexpr Duration kOfferSweep = kResendBackstop / 4;
// Readers that trail a slow one ask to pull from here. If this rank's own link is what is slow,
// each that may slows the others.
constexpr size_t kMostDirectReaders = 2;

}  // namespace

BlockSender::Blocks::iterator BlockSender::block_for(const Value& value) {
  const auto [known, is_new] = ids_.try_emplace(value.bytes().data());
  if (!is_new) return blocks_.find(known->second);
  value.note_offered();
  known->second = {host_.self(), ++last_number_};
  const auto size = static_cast<uint32_t>(value.size());
  return blocks_.insert_or_assign(known->second, Block{State::kWhole, value, size}).first;
}

BlockHandle BlockSender::handle_of(Blocks::const_iterator block) const {
  const Value& value = block->second.value;
  return {.block = block->first,
          .size = static_cast<uint32_t>(value.size()),
          .kept = static_cast<uint32_t>(value.bytes().size()),
          .checksum = value.checksum(),
          .source = host_.self(),
          .ready = block->second.ready,
          .digest = value.digest()};
}

BlockHandle BlockSender::offer(Member to, const Value& value) {
  return offer_block(to, block_for(value));
}

// It is not listed in ids_, as a row begins at the same address as its whole block.
BlockHandle BlockSender::offer_filling(Member to, const Value& value) {
  const BlockId id{host_.self(), ++last_number_};
  return offer_block(to, blocks_.emplace(id, Block{State::kArriving, value}).first);
}

BlockHandle BlockSender::offer_block(Member to, Blocks::iterator block) {
  Receiver& receiver = block->second.receivers[to];
  if (receiver.offers++ == 0) receiver.series = ++last_series_;
  receiver.heard = host_.now();
  host_.count("block_offered");
  BlockHandle handle = handle_of(block);
  handle.series = receiver.series;
  return handle;
}

BlockHandle BlockSender::share(const ReaderTree::Reader& reader, const Value& value,
                               bool wants_direct) {
  const auto block = block_for(value);
  block->second.is_shared = true;
  if (wants_direct && block->second.receivers.size() < kMostDirectReaders) {
    host_.count("failed_reader_served_directly");
    return offer(reader.member, value);
  }
  const std::optional<Member> source = block->second.readers.add(reader);
  if (!source) return offer(reader.member, value);
  host_.count("reader_referred");
  keep(block->first);
  BlockHandle handle = handle_of(block);
  handle.source = *source;
  handle.ready = 0;
  handle.referral = ++block->second.referrals_made;
  return handle;
}

bool BlockSender::send(Member to, Carrier&& carrier, size_t credit, Time deadline) {
  Value* payload = payload_of(carrier);
  if (payload == nullptr || !payload->large() || payload->size() <= credit) {
    std::visit([&](auto& message) { host_.send(to, std::move(message)); }, carrier);
    return false;
  }
  const BlockHandle handle = offer(to, std::exchange(*payload, {}));
  host_.send(to, Offer{handle, TimeLeft::until(deadline, host_.now()), std::move(carrier)});
  return true;
}

std::shared_ptr<void> BlockSender::hold_name(const Value& value) {
  const auto block = block_for(value);
  ++block->second.holds;
  return {this, [this, id = block->first](void* /*sender*/) {
            const auto found = blocks_.find(id);
            if (found == blocks_.end() || found->second.holds == 0) return;
            --found->second.holds;
            forget_if_unused(found);
          }};
}

bool BlockSender::has_left(BlockId id) const {
  const auto block = blocks_.find(id);
  return block == blocks_.end() || block->second.sent == block->second.value.size();
}

std::shared_ptr<bool> BlockSender::make_watcher(const Value& value) {
  const auto owner =
      std::make_shared<std::pair<bool, std::shared_ptr<void>>>(false, hold_name(value));
  return {owner, &owner->first};
}

void BlockSender::watch(const Value& value, const std::shared_ptr<bool>& has_left) {
  Block& block = blocks_.at(ids_.at(value.bytes().data()));
  if (block.sent == value.size()) *has_left = true;
  if (std::ranges::count(block.watchers, has_left, &std::weak_ptr<bool>::lock) == 0) {
    block.watchers.push_back(has_left);
  }
}

// The older values stay, so that slow readers of a key that keeps changing still get through.
void BlockSender::on_replaced(const Value& value, uint64_t limit) {
  const auto id = ids_.find(value.bytes().data());
  if (id == ids_.end() || !blocks_.at(id->second).is_shared) return;
  blocks_.at(id->second).is_replaced = true;
  uint64_t largest = 0;
  for (const auto& [name, block] : blocks_) {
    if (block.is_replaced) largest = std::max<uint64_t>(largest, block.value.size());
  }
  if (replaced_bytes() - largest <= limit) return;
  host_.count("replaced_value_withdrawn");
  withdraw(value);
}

uint64_t BlockSender::replaced_bytes() const {
  uint64_t sum = 0;
  for (const auto& [name, block] : blocks_) sum += block.is_replaced ? block.value.size() : 0;
  return sum;
}

void BlockSender::withdraw(const Value& value) {
  const auto id = ids_.find(value.bytes().data());
  if (id == ids_.end() || blocks_.at(id->second).state != State::kWhole) return;
  on_abandoned(id->second, /*may_resume=*/false);
}

Value BlockSender::find_whole(BlockId id) const {
  const auto block = blocks_.find(id);
  return block != blocks_.end() && block->second.state == State::kWhole ? block->second.value
                                                                        : Value{};
}

bool BlockSender::is_awaited(BlockId id) const {
  const auto block = blocks_.find(id);
  return block != blocks_.end() && !block->second.receivers.empty();
}

// A reader that was referred before this rank was, was sent to an earlier get of this rank's. The
// present get may be pulling from that reader, and then each would wait for the other.
bool BlockSender::is_too_late(const Block& block, uint32_t referral) {
  return block.state != State::kWhole && referral != 0 && referral < block.own_referral;
}

void BlockSender::on_expected(BlockId id, uint32_t referral) {
  Block& block = blocks_[id];
  block.state = State::kArriving;
  block.own_referral = referral;
  absl::erase_if(block.receivers, [&](const auto& entry) {
    if (!is_too_late(block, entry.second.referral)) return false;
    host_.send(entry.first, Ready{id, 0, Supply::kGone});
    return true;
  });
}

void BlockSender::on_filling(BlockId id, const Value& value) {
  blocks_[id].value = value;
  ids_[value.bytes().data()] = id;
}

void BlockSender::on_filled(BlockId id, uint32_t bytes) {
  const auto block = blocks_.find(id);
  block->second.ready = bytes;
  for (auto& [to, receiver] : block->second.receivers) {
    std::erase_if(receiver.early, [&, to = to](const Pull& pull) {
      if (pull.offset + pull.bytes > bytes) return false;
      answer(to, block->second, pull);
      return true;
    });
    if (receiver.early.empty()) host_.send(to, Ready{id, bytes});
  }
  if (bytes < block->second.value.size()) return;
  block->second.state = State::kWhole;
  note_ended(id);
  forget_if_unused(block);
}

void BlockSender::on_abandoned(BlockId id, bool may_resume) {
  const auto block = blocks_.find(id);
  for (const auto& [to, receiver] : block->second.receivers) {
    host_.send(to, Ready{id, 0, Supply::kGone});
  }
  if (!may_resume) note_ended(id);
  forget(block);
}

void BlockSender::keep(BlockId id) {
  auto place = std::ranges::find(kept_, id, &Kept::first);
  if (place == kept_.end()) place = std::ranges::min_element(kept_, {}, &Kept::second);
  *place = {id, host_.now() + kResumeWithin};
}

void BlockSender::note_ended(BlockId id) { ended_[endings_++ % ended_.size()] = id; }

void BlockSender::on(Member from, const Pull& pull) {
  auto found = blocks_.find(pull.block);
  if (found == blocks_.end() && pull.bytes == 0 && pull.block.first_sender != host_.self() &&
      std::ranges::count(ended_, pull.block) == 0) {
    found = blocks_.try_emplace(pull.block).first;
  }
  if (found == blocks_.end() || uint64_t{pull.offset} + pull.bytes > found->second.value.size() ||
      is_too_late(found->second, pull.referral)) {
    return host_.send(from, Ready{pull.block, 0, Supply::kGone});
  }
  Block& block = found->second;
  if (block.is_shared && pull.bytes == 0 && block.receivers.size() >= kMostDirectReaders &&
      !block.receivers.contains(from)) {
    return;
  }
  const auto [receiver, is_new] = block.receivers.try_emplace(from);
  if (is_new || block.state != State::kAskedFor) receiver->second.heard = host_.now();
  if (pull.referral != 0) receiver->second.referral = pull.referral;
  if (pull.bytes == 0) {
    // This answer comes after the pieces of all earlier pulls, so those that are missing are lost.
    receiver->second.early.clear();
    host_.send(from, Ready{pull.block, block.ready, Supply::kInterrupted});
  } else if (pull.offset + pull.bytes > block.ready) {
    receiver->second.early.push_back(pull);
  } else {
    answer(from, block, pull);
  }
}

std::optional<BlockId> BlockSender::name_of(const Value& value) const {
  const auto id = ids_.find(value.bytes().data());
  return id != ids_.end() ? std::optional(id->second) : std::nullopt;
}

double BlockSender::share_moved(const Value& value) const {
  const std::optional<BlockId> id = name_of(value);
  if (!id) return 0;
  const Block& block = blocks_.at(*id);
  return std::max(block.share_scattered, block.sent / static_cast<double>(value.size()));
}

void BlockSender::note_scattered(BlockId id, double share) {
  const auto block = blocks_.find(id);
  if (block != blocks_.end()) block->second.share_scattered = share;
}

void BlockSender::note_sent(Block& block, uint32_t bytes) {
  block.sent = std::max(block.sent, bytes);
  if (block.sent < block.value.size()) return;
  for (const auto& watcher : std::exchange(block.watchers, {})) {
    if (const std::shared_ptr<bool> has_left = watcher.lock()) *has_left = true;
  }
}

void BlockSender::answer(Member to, Block& block, const Pull& pull) {
  note_sent(block, pull.offset + pull.bytes);
  host_.send(to, Piece{pull.block, pull.offset, block.value.slice(pull.offset, pull.bytes)});
}

void BlockSender::on(Member from, const Release& release) {
  const auto found = blocks_.find(release.block);
  if (found == blocks_.end()) return;
  Block& block = found->second;
  const auto receiver = block.receivers.find(from);
  if (receiver == block.receivers.end()) return;
  // Only the first sender's name for the value has to last.
  if (release.may_resume && release.block.first_sender == host_.self()) keep(release.block);
  if (release.series == receiver->second.series) {
    receiver->second.offers -= std::min(receiver->second.offers, release.offers);
  }
  if (receiver->second.offers == 0) block.receivers.erase(receiver);
  block.readers.on_left(from);
  forget_if_unused(found);
}

void BlockSender::on_down(absl::FunctionRef<bool(Member)> is_down) {
  drop_receivers([&](const Block&, Member to, const Receiver&) { return is_down(to); });
}

void BlockSender::on_link_lost(Member peer) {
  for (const auto& [id, block] : blocks_) {
    if (block.receivers.contains(peer))
      host_.send(peer, Ready{id, block.ready, Supply::kInterrupted});
  }
}

Time BlockSender::tick() {
  if (blocks_.empty()) return sweep_at_ = kNever;
  const Time now = host_.now();
  if (now >= sweep_at_) {
    for (const auto& [id, block] : blocks_) {
      if (block.state != State::kAskedFor) continue;
      for (const auto& [to, receiver] : block.receivers) {
        if (receiver.heard + kOfferSweep <= now) host_.send(to, Ready{id, 0, Supply::kGone});
      }
    }
    const Duration silence = kSilentBackstops * host_.backstop();
    drop_receivers([&](const Block& block, Member, const Receiver& receiver) {
      return receiver.heard + (block.state == State::kAskedFor ? kOfferSweep : silence) <= now;
    });
    sweep_at_ = kNever;
  }
  return sweep_at_ = std::min(sweep_at_, now + kOfferSweep);
}

void BlockSender::drop_receivers(
    absl::FunctionRef<bool(const Block&, Member, const Receiver&)> unwanted) {
  for (auto found = blocks_.begin(); found != blocks_.end(); found = forget_if_unused(found)) {
    Block& block = found->second;
    absl::erase_if(block.receivers, [&](const auto& entry) {
      if (!unwanted(block, entry.first, entry.second)) return false;
      block.readers.on_left(entry.first);
      return true;
    });
  }
}

// The bytes may have a newer name by now, if their put has been repeated.
BlockSender::Blocks::iterator BlockSender::forget(Blocks::iterator block) {
  const auto id = ids_.find(block->second.value.bytes().data());
  if (id != ids_.end() && id->second == block->first) ids_.erase(id);
  return blocks_.erase(block);
}

// Returns the next block.
BlockSender::Blocks::iterator BlockSender::forget_if_unused(Blocks::iterator found) {
  const Block& block = found->second;
  const bool is_used = !block.receivers.empty() || block.holds > 0 ||
                       block.state == State::kArriving ||
                       std::ranges::any_of(kept_, [&](const auto& kept) {
                         return kept.first == found->first && host_.now() < kept.second;
                       });
  return is_used ? std::next(found) : forget(found);
}

}  // namespace holdfast::core
