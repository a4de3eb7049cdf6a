#include "protocol/coding/whole_blocks.h"

#include "protocol/coding/policy.h"

namespace holdfast::core {

void WholeBlocks::keep(RangeId range, const Head& head, const Value& block,
                       std::weak_ptr<const void> rewrite) {
  if (kept_.empty()) review_at_ = parts_.context.now + kResendBackstop;
  if (kept_.insert_or_assign(head.name, Block{range, head, block, std::move(rewrite)}).second) {
    tell_list(range);
  }
  parts_.has_news = true;
}

void WholeBlocks::release(StripeName name) {
  if (const auto block = kept_.extract(name)) tell_list(block.mapped().range);
}

const Value* WholeBlocks::find(StripeName name) const {
  const auto found = kept_.find(name);
  return found != kept_.end() ? &found->second.bytes : nullptr;
}

HasBlocks WholeBlocks::notice_of(RangeId range) const {
  HasBlocks notice{range};
  for (const auto& [name, block] : kept_) {
    if (block.range == range) notice.names.push_back(name);
  }
  return notice;
}

std::vector<StripeName> WholeBlocks::known_of(RangeId range) const {
  std::vector<StripeName> known = notice_of(range).names;
  const auto others = elsewhere_.find(range);
  if (others == elsewhere_.end()) return known;
  for (const auto& [who, names] : others->second) {
    if (!parts_.context.view->is_gone(who)) known.insert(known.end(), names.begin(), names.end());
  }
  return known;
}

void WholeBlocks::tell_list(RangeId range) {
  for (const Member who : parts_.context.view->range(range).list()) {
    if (who != parts_.context.self) parts_.send(who, notice_of(range));
  }
}

Time WholeBlocks::fetch(RangeId range, const Head& head) {
  const Time now = parts_.context.now;
  Wanted& wanted = wanted_.try_emplace(head.name, Wanted{range, head, now}).first->second;
  if (now < wanted.ask_at) return wanted.ask_at;
  wanted.ask_at = now + kResendBackstop;
  for (const auto& [who, names] : elsewhere_[range]) {
    if (!wanted.is_arriving && std::ranges::count(names, head.name) > 0) {
      parts_.send(who, AskBlock{range, head.name});
    }
  }
  return wanted.ask_at;
}

void WholeBlocks::on(Member from, HasBlocks&& notice) {
  if (notice.range.value >= parts_.context.layout().size()) return;
  auto& others = elsewhere_[notice.range];
  std::erase_if(others, [&](const auto& each) { return parts_.context.view->is_gone(each.first); });
  others[from] = std::move(notice.names);
}

void WholeBlocks::on(Member from, const AskBlock& ask) {
  const Value* block = find(ask.name);
  if (block == nullptr) return parts_.send(from, notice_of(ask.range));
  parts_.send(from, OfferBlock{ask.name, sender_.offer(from, *block)});
}

void WholeBlocks::on(Member from, const OfferBlock& offer) {
  const StripeName name = offer.name;
  const auto asked = wanted_.find(name);
  if (asked == wanted_.end() || offer.handle.source != from ||
      std::exchange(asked->second.is_arriving, true)) {
    return;
  }
  const auto on_arrival = [this, name](const Value& block, BlockReceiver::Arrival how) {
    const auto wanted = wanted_.find(name);
    if (how == BlockReceiver::Arrival::kBegun || wanted == wanted_.end()) return;
    wanted->second.is_arriving = false;
    if (how != BlockReceiver::Arrival::kWhole || block.is_refused()) return;
    parts_.context.count("whole_block_fetched");
    keep(wanted->second.range, wanted->second.head, block, {});
  };
  parts_.receiver.fetch(offer.handle, {.priority = BlockReceiver::Priority::kUrgentCopy,
                                       .is_wanted = [this, name] { return wanted_.contains(name); },
                                       .on_arrival = on_arrival});
}

bool WholeBlocks::is_needed(Block& block) const {
  const Context& context = parts_.context;
  if (!block.rewrite.expired()) return true;
  block.kept_until = std::min(block.kept_until, context.now + kPromisedBound);
  const Head& head = block.head;
  const RowSet present = head.rows_where([&](uint32_t row) {
    return head.sure.has(row) && context.view->is_up(head.rows[row].keeper);
  });
  return context.now < block.kept_until || present.size() < head.data_rows;
}

// It is listed like a fragment, in a row that no stripe has, and so is dropped like one.
void WholeBlocks::ask_if_replaced(const Block& block) {
  const View& view = *parts_.context.view;
  const std::optional<Member> primary = view.primary(block.range);
  if (!primary || !view.serves(block.range)) return;
  parts_.send(*primary, Inventory{.term = {block.range, view.range(block.range).generation},
                                  .names = {{block.head.name, kMostRows}}});
}

Time WholeBlocks::tick() {
  if (kept_.empty()) charge_.set(0);
  if (kept_.empty() && wanted_.empty()) return kNever;
  const Time now = parts_.context.now;
  if (now < review_at_) return review_at_;
  review_at_ = now + kResendBackstop;
  std::erase_if(wanted_,
                [&](const auto& each) { return now >= each.second.ask_at + kPromisedBound; });
  uint64_t bytes = 0;
  for (auto next = kept_.begin(); next != kept_.end();) {
    Block& block = next++->second;
    if (!is_needed(block)) {
      release(block.head.name);
      continue;
    }
    tell_list(block.range);
    bytes += block.head.size;
    if (block.rewrite.expired()) ask_if_replaced(block);
  }
  charge_.set(bytes);
  return review_at_;
}

}  // namespace holdfast::core
