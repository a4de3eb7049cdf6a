#include "protocol/replication/coded_writes.h"

namespace holdfast::core {
namespace {

// An origin offers its block again more often than this, for as long as it waits.
constexpr Duration kOriginSilence = 2 * kSilentBackstops * kResendBackstop;
// Their fragments are charged to the keepers, who say when those must go.
constexpr size_t kMostFailedTries = 1024;
// With less room than this part of its budget, a rank is short of memory.
constexpr uint64_t kBudgetPerAmpleRoom = 8;

// A head that describes only the block.
Head head_for(const CodedWrites::Write& write) {
  const Value& value = write.request.value;
  const BlockHandle block =
      write.offer.value_or(BlockHandle{.size = static_cast<uint32_t>(value.size()),
                                       .checksum = value.checksum(),
                                       .digest = value.digest()});
  return {.size = block.size, .checksum = block.checksum, .digest = block.digest};
}

Members keepers_of(const Head& head, RowSet rows) {
  Members keepers;
  for (uint32_t row = 0; row < head.rows.size(); ++row) {
    if (rows.has(row)) keepers.push_back(head.rows[row].keeper);
  }
  return keepers;
}

bool is_stored(std::optional<ScatterResult> result) {
  return result == ScatterResult::kSafe || result == ScatterResult::kThin;
}

// A row's bytes depend only on the block and the number of data rows. So a keeper that is given the
// row that it had needs none sent.
void keep_rows_in_place(const Head& old, Head& head) {
  for (size_t row = 0; row < std::min(old.rows.size(), head.rows.size()); ++row) {
    const auto same = std::ranges::find(head.rows, old.rows[row].keeper, &Head::Fragment::keeper);
    if (same != head.rows.end()) std::swap(*same, head.rows[row]);
  }
}

}  // namespace

const CodeChoice* CodedWrites::code() {
  const View& view = *services_.context.view;
  if (std::exchange(chosen_in_, view.epoch()) != view.epoch()) {
    choice_ = code_in(view, term_.range);
    lean_choice_ = choice_ ? leaner_code(view.layout(), term_.range, *choice_) : std::nullopt;
    whole_until_ = Time::min();
  }
  if (!choice_ || services_.context.now < whole_until_) return nullptr;
  if (!lean_choice_) return &*choice_;
  // What fitted before a keeper was lost must fit again, when it is overwritten or restored.
  const uint64_t ample = services_.context.settings.memory_budget / kBudgetPerAmpleRoom;
  return view.restoring() || services_.room_beside_live().later < ample ? &*lean_choice_
                                                                        : &*choice_;
}

bool CodedWrites::can_be_full(const Head& head) const {
  return level_in(*services_.context.view, head, RowSet::all()) == Level::kFull;
}

// In an overload others are late each time. Before the block would take twice its usual room, or go
// to whole copies, a put tries those again that it left out earlier. A rewrite has no deadline, so
// it gives up.
std::optional<CodeChoice> CodedWrites::code_without_missing(const Pending& pending) const {
  const View& view = *services_.context.view;
  const Head& head = pending.stripe.head;
  const Keepers answered = keepers_in(head, head.sure);
  const Keepers missing = keepers_in(head, {~head.sure.bits});
  std::optional<CodeChoice> choice = choose_code(view.layout(), term_.range, [&](Rank rank) {
    return view.takes_roles(rank) && std::ranges::count(answered, rank) > 0;
  });
  if (choice && choice_ && 2 * choice->code.data >= choice_->code.data) return choice;
  if (is_rewrite(pending.request.write_id())) return std::nullopt;
  return choose_code(view.layout(), term_.range, [&](Rank rank) {
    return view.takes_roles(rank) && std::ranges::count(missing, rank) == 0;
  });
}

// A block that is only thin waits for its keepers, unless the view leaves too few for any code.
bool CodedWrites::may_store_whole(const Pending& pending) const {
  if (pending.is_optional) return false;
  if (!choice_ || !is_rewrite(pending.request.write_id())) return true;
  const std::optional<Head> old = stripes_.head_of(pending.request.key);
  return !old || !stripes_.is_safe(*old);
}

bool CodedWrites::was_too_slow(std::string_view key, uint32_t checksum) const {
  return std::ranges::any_of(slow_, [&](const SlowTry& each) {
    return each.checksum == checksum && each.key == key && services_.context.now < each.until;
  });
}

// A later attempt at the same write takes the place of the earlier one, and keeps its stripe.
void CodedWrites::add(Write&& write) {
  const auto [entry, is_new] = pending_.try_emplace(write.request.write_id());
  Pending& pending = entry->second;
  if (!is_new && !pending.offer) {
    write.request.value = pending.request.value;
    write.offer.reset();
  } else if (pending.result != ScatterResult::kSafe) {
    pending.began = kNever;
    pending.result.reset();
  }
  static_cast<Write&>(pending) = std::move(write);
}

// The origin is sent its order again, as that tells it of the new deadline.
bool CodedWrites::renew(const Request& upload, Member source, const std::function<void()>& pull) {
  const auto found = pending_.find(upload.write_id());
  if (found == pending_.end()) return false;
  Pending& pending = found->second;
  if (pending.offer) {
    if (pending.offer->source != source || upload.path.coder == Coder::kPrimary) return false;
    pending.began = kNever;
    pending.pull = pull;  // The earlier one has the earlier deadline.
  }
  core::renew(pending.request, upload);
  return true;
}

void CodedWrites::forget_stripe(Pending& pending) {
  pending.stripe = {};
  pending.scatter.reset();
  pending.result.reset();
  pending.began = kNever;
  pending.is_set_aside = false;
}

// As in keep_for_repeat, a stripe without a digest could not be found again.
std::vector<CodedWrites::Unfinished> CodedWrites::unfinished() const {
  std::vector<Unfinished> stripes;
  const auto add = [&](const std::string& key, const Stripe& stripe, const auto& scatter,
                       Time until) {
    if (!stripe.hold || stripe.head.digest == 0) return;
    stripes.push_back({key, stripe.head, stripe.made_in, stripe.mends, scatter, until});
  };
  for (const FailedTry& each : failed_) add(each.key, each.stripe, each.scatter, each.until);
  for (const auto& [id, pending] : pending_) {
    add(pending.request.key, pending.stripe, pending.scatter,
        services_.context.now + kExpectedBack);
  }
  return stripes;
}

void CodedWrites::adopt(std::vector<Unfinished>&& stripes) {
  for (auto& [key, head, made_in, mends, scatter, until] : stripes) {
    Stripes::Hold hold = stripes_.hold(head);
    stripes_.set_aside(head, true);
    failed_.push_back({std::move(key),
                       {std::move(head), made_in, std::move(hold), mends},
                       until,
                       std::move(scatter)});
  }
}

void CodedWrites::give_up_idle() {
  const Time now = services_.context.now;
  failed_.clear();
  for (auto& [id, pending] : pending_) {
    if (now < idle_from(pending.request) || !pending.stripe.hold) continue;
    forget_stripe(pending);
    pending.request.expires = now;
  }
}

void CodedWrites::set_aside(Pending& pending, bool is_aside) {
  if (!pending.stripe.hold || std::exchange(pending.is_set_aside, is_aside) == is_aside) return;
  stripes_.set_aside(pending.stripe.head, is_aside);
}

void CodedWrites::on(Member from, Scattered&& scattered) {
  const auto found = pending_.find(scattered.id);
  if (found == pending_.end()) return;
  Pending& pending = found->second;
  if (!pending.offer || pending.offer->source != from || !pending.stripe.hold ||
      pending.stripe.head.name != scattered.head.name || !scattered.head.is_well_formed()) {
    return;
  }
  if (scattered.result == ScatterResult::kSlow) {
    pending.is_slow = true;
    return;
  }
  pending.stripe.head = std::move(scattered.head);
  pending.result = scattered.result;
}

// The order or the report may have been lost.
void CodedWrites::on_link_lost(Member peer) {
  for (auto& [id, pending] : pending_) {
    if (pending.offer && pending.offer->source == peer && !pending.result) {
      pending.result = ScatterResult::kFailed;
    }
  }
}

CodedWrites::Stripe CodedWrites::take_failed_try(const std::string& key, const Head& block) {
  const auto found = std::ranges::find_if(failed_, [&](const FailedTry& each) {
    const Head& head = each.stripe.head;
    return head.digest == block.digest && head.size == block.size && each.key == key &&
           can_be_full(head);
  });
  if (found == failed_.end()) return {};
  services_.context.count("stripe_resumed");
  Stripe stripe = std::move(found->stripe);
  failed_.erase(found);
  stripes_.set_aside(stripe.head, false);
  return stripe;
}

// Calm reads use only the data rows, so each stripe begins at another keeper.
CodedWrites::Stripe CodedWrites::new_stripe(const Pending& pending, const CodeChoice& choice) {
  const Context& context = services_.context;
  Head block = head_for(pending);
  block.name = {context.self, services_.coding.draw_serial()};
  block.data_rows = std::min<uint32_t>(choice.code.data, pending.most_data_rows);
  const size_t first = context.random();
  for (size_t row = 0; row < choice.keepers.size(); ++row) {
    const Rank keeper = choice.keepers[(first + row) % choice.keepers.size()];
    block.rows.push_back({context.view->member(keeper)});
  }
  std::optional<StripeName> mends;
  if (is_rewrite(pending.request.write_id())) {
    const std::optional<Head> old = stripes_.head_of(pending.request.key);
    if (old && old->data_rows == block.data_rows) {
      keep_rows_in_place(*old, block);
      mends = old->name;
    }
  }
  Stripes::Hold hold = stripes_.hold(block);
  return {std::move(block), context.view->epoch(), std::move(hold), mends};
}

KeepTerms CodedWrites::terms_for(const Pending& pending) const {
  const Head& head = pending.stripe.head;
  KeepTerms terms{.range = term_.range,
                  .made_in = pending.stripe.made_in,
                  .is_rewrite = is_rewrite(pending.request.write_id()),
                  .may_leave_out_full = pending.request.op == Op::kRestore,
                  .mends = pending.stripe.mends};
  const std::optional<Row> row = replica_.table.find(pending.request.key);
  if (!row) return terms;
  const std::optional<Head> old = row->head();
  const auto replaced = static_cast<uint32_t>(
      fragment_size(row->whole_size(), old ? old->data_rows : head.data_rows));
  terms.replaced_bytes = replaced;
  const Members owners = old ? keepers_of(*old, stripes_.confirmed(*old))
                             : services_.context.view->range(term_.range).holders;
  terms.replacing = head.rows_where(
      [&](uint32_t each) { return std::ranges::count(owners, head.rows[each].keeper) > 0; });
  terms.may_use_repair_room = terms.is_rewrite
                                  ? !pending.is_optional || head.fragment_bytes() <= replaced
                                  : head.size <= row->whole_size();
  // New data stops at the fullest keeper, but what the store has already must stay writable and
  // safe. An optional rewrite that left keepers out would only be due again.
  terms.may_leave_out_full |= terms.may_use_repair_room && !pending.is_optional;
  return terms;
}

// With each data row less, a stripe does without one more keeper. Its cost may double at most.
bool CodedWrites::may_code_wider(const Pending& pending) const {
  return pending.request.op != Op::kRestore && choice_ &&
         pending.stripe.head.data_rows > std::max(2U, (choice_->code.data + 1U) / 2) &&
         terms_for(pending).may_leave_out_full;
}

bool CodedWrites::ends_full(const Pending& pending) const {
  return pending.result == ScatterResult::kFull && !may_code_wider(pending);
}

void CodedWrites::begin(WriteId id, Pending& pending) {
  const Context& context = services_.context;
  const Request& request = pending.request;
  Stripe& stripe = pending.stripe;
  pending.began = context.now;
  if (!stripe.hold) stripe = take_failed_try(request.key, head_for(pending));
  const bool is_repeat = stripe.hold != nullptr;
  if (!is_repeat) {
    const CodeChoice* choice = code();
    if (choice == nullptr) {
      pending.result = ScatterResult::kFailed;
      return;
    }
    stripe = new_stripe(pending, pending.narrower ? *pending.narrower : *choice);
  }
  if (pending.offer) {
    context.count("scatter_by_origin");
    services_.coding.send(
        pending.offer->source,
        ScatterOrder{term_, id, pending.offer->block, stripe.head, terms_for(pending), is_repeat,
                     TimeLeft::until(request.expires, context.now)});
  } else {
    context.count("scatter_by_primary");
    pending.scatter = services_.coding.scatters.begin(
        {stripe.head, terms_for(pending), request.value, is_repeat});
  }
}

// Without a digest, a repeat cannot be told from a write of other bytes.
void CodedWrites::keep_for_repeat(Pending& pending) {
  if (!pending.stripe.hold || pending.stripe.head.digest == 0) return;
  stripes_.set_aside(pending.stripe.head, true);
  failed_.push_back(
      {pending.request.key, std::move(pending.stripe), services_.context.now + kExpectedBack});
  if (failed_.size() > kMostFailedTries) failed_.pop_front();
}

// Whole copies must not fill a store that has room for coded blocks. Beside other writers, the slow
// link may be this rank's own, and copies would only load it more.
bool CodedWrites::is_better_whole(const Pending& pending) const {
  const bool is_slow = pending.scatter
                           ? pending.scatter->is_slower_than_copies(services_.coding.keeper)
                           : pending.is_slow && pending.stripe.hold;
  const Layout& layout = services_.context.layout();
  const auto is_of_same_node = [&](const auto& each) {
    return layout.node_of(each.second.request.path.origin.rank) ==
           layout.node_of(pending.request.path.origin.rank);
  };
  return is_slow && std::ranges::all_of(pending_, is_of_same_node) &&
         pipeline_.room().now >= services_.memory_bytes() + uint64_t{2} * pending.stripe.head.size;
}

// The stripe was never ordered. Its Drop stops the coder, whose link the whole block needs now.
void CodedWrites::turn_to_copies(Pending& pending, std::vector<Request>& ready) {
  const Context& context = services_.context;
  const Head& head = pending.stripe.head;
  context.count("slow_scatter_given_up");
  while (!slow_.empty() && context.now >= slow_.front().until) slow_.pop_front();
  slow_.push_back({pending.request.key, head.checksum, context.now + kExpectedBack});
  services_.coding.send(pending.offer ? pending.offer->source : context.self,
                        Drop{.range = term_.range, .names = {head.name}});
  if (pending.offer) return pulls_.push_back(std::move(pending.pull));
  ready.emplace_back(std::move(pending.request)).room = pending.room;
}

// An origin that is suspended but runs offers its block again, to be pulled.
bool CodedWrites::has_lost_its_origin(const Pending& pending) const {
  return pending.offer && pending.result != ScatterResult::kSafe &&
         !services_.context.view->is_up(pending.offer->source);
}

// These three return whether the write has come to an end here.
bool CodedWrites::begin_again(WriteId id, Pending& pending, std::vector<Request>& ready) {
  services_.context.count("stripe_begun_again");
  forget_stripe(pending);
  return advance(id, pending, ready);
}

bool CodedWrites::on_failed(WriteId id, Pending& pending, std::vector<Request>& ready) {
  const Context& context = services_.context;
  if (pending.result == ScatterResult::kFull) {
    pending.most_data_rows = pending.stripe.head.data_rows - 1;
    return begin_again(id, pending, ready);
  }
  const bool has_stripe = pending.stripe.hold != nullptr;
  if (has_stripe && is_stored(pending.result) && stripes_.is_safe(pending.stripe.head)) {
    // A narrower stripe would not improve one that has its margin.
    if (pending.is_optional && stripes_.head_of(pending.request.key)) return true;
    pending.narrower = code_without_missing(pending);
    if (pending.narrower) {
      context.count("stripe_narrowed");
      return begin_again(id, pending, ready);
    }
  }
  if (has_stripe && !is_safe(*context.view, pending.stripe.head, RowSet::all())) {
    pending.narrower.reset();
    return begin_again(id, pending, ready);
  }
  if (pending.offer) {
    context.count("scatter_taken_over");
    keep_for_repeat(pending);
    pulls_.push_back(std::move(pending.pull));
  } else if (may_store_whole(pending)) {
    context.count("block_stored_whole");
    if (has_stripe && pending.stripe.made_in == context.view->epoch()) {
      whole_until_ = context.now + kPromisedBound;
    }
    ready.emplace_back(std::move(pending.request)).room = pending.room;
  }
  return true;
}

// Begins it once there is room, and notes its result.
void CodedWrites::follow_scatter(WriteId id, Pending& pending) {
  const Time now = services_.context.now;
  if (pending.began == kNever && !pending.result && pending.room->is_granted) begin(id, pending);
  if (pending.scatter && pending.scatter->result()) {
    pending.result = pending.scatter->result();
    pending.stripe.head = pending.scatter->head();
  }
  const bool awaits_origin = !pending.result && pending.offer && pending.began != kNever;
  const Time silent_at = awaits_origin ? pending.began + kOriginSilence : kNever;
  if (now >= silent_at) pending.result = ScatterResult::kFailed;
  due_ = std::min(due_, silent_at);
}

bool CodedWrites::advance(WriteId id, Pending& pending, std::vector<Request>& ready) {
  const Time now = services_.context.now;
  Request& request = pending.request;
  if (now >= request.expires || pending.room->is_recalled || replica_.records.find(id) != nullptr ||
      replica_.records.is_stale(id)) {
    keep_for_repeat(pending);
    request.cancel();
  } else if (has_lost_its_origin(pending)) {
    services_.context.count("write_of_suspended_origin_refused");
    keep_for_repeat(pending);
    services_.replier.pass_back({std::move(request.path), Verdict::kRefused});
    return true;
  } else {
    follow_scatter(id, pending);
    if (!pending.result && is_better_whole(pending)) {
      turn_to_copies(pending, ready);
      return true;
    }
    set_aside(pending, !pending.result && now >= idle_from(request));
    if (!pending.result) {
      due_ = std::min(due_, now < idle_from(request) ? std::min(idle_from(request), request.expires)
                                                     : request.expires);
      return false;
    }
    if (ends_full(pending)) {
      request.value = Value::refused(pending.stripe.head.size);
    } else if (is_stored(pending.result) && stripes_.may_order(request, pending.stripe.head)) {
      request.value.note_stored();  // So that the receiver does not keep it for a repeat.
      request.value = value_of(pending.stripe.head);
      request.room = std::make_shared<std::pair<BlockRoom::Ticket, Stripes::Hold>>(
          pending.room, pending.stripe.hold);
    } else {
      return on_failed(id, pending, ready);
    }
  }
  request.was_block = true;
  ready.push_back(std::move(request));
  return true;
}

std::vector<Request> CodedWrites::take_ready() {
  std::vector<Request> ready;
  due_ = kNever;
  if (pending_.empty() && failed_.empty()) return ready;
  const Time now = services_.context.now;
  for (auto each = pending_.begin(); each != pending_.end();) {
    each = advance(each->first, each->second, ready) ? pending_.erase(each) : std::next(each);
  }
  // A block that this rank has already arrives at once, and is added here again.
  for (const auto& pull : std::exchange(pulls_, {})) {
    pull();
    due_ = now;
  }
  while (!failed_.empty() && now >= failed_.front().until) failed_.pop_front();
  if (!failed_.empty()) due_ = std::min(due_, failed_.front().until);
  return ready;
}

}  // namespace holdfast::core
