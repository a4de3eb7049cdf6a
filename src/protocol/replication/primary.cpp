#include "protocol/replication/primary.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxUnconfirmed = size_t{1} << 18;
constexpr size_t kMaxBacklogBytes = size_t{16} << 20;
constexpr size_t kMaxUnconfirmedIfCritical = 1024;
constexpr Duration kRoomRetry = milliseconds(10);
constexpr uint64_t kLeastBlockRoom = uint64_t{32} << 20;

size_t queued_bytes_of(const Request& request) {
  return sizeof(Request) + request.key.size() + request.value.size();
}

}  // namespace

Primary::Primary(const Services& services, Replica& replica, Term term, const RanksUntil& awaited,
                 BlockRoom& block_room, const Mandate& mandate)
    : services_(services),
      replica_(replica),
      serves_(services.context.view->serves(term.range)),
      pipeline_(services, replica, term, mandate),
      stripes_(services, replica, pipeline_, term),
      census_(services, replica, pipeline_, stripes_, term.range),
      coded_writes_(services, replica, pipeline_, stripes_, term),
      uploads_(services, replica, stripes_),
      rewrites_(services, replica, stripes_, coded_writes_, term,
                [this](const Request& each) { return ask_for_room(each, each.value.size()); }),
      held_answers_(services, replica, stripes_, rewrites_),
      writes_(services, replica, pipeline_, term.generation, &held_answers_),
      staging_(services, replica, pipeline_, term),
      reads_(services, replica, stripes_, term),
      publisher_(services, replica, pipeline_, term),
      repair_(services, replica, pipeline_, term, awaited),
      block_room_(block_room) {}

// A write's value goes out to each follower, or to the first of a chain if it is a block. A read's
// comes from the table.
void Primary::charge(Request& request) {
  const Context& context = services_.context;
  // Origins that have yet to hear of the rest must not fill the link that their answers need.
  if (context.precedence.is_share_spent(context.now) && is_write(request.op) &&
      request.value.size() >= Precedence::kLeastHeldBytes && !request.is_block() &&
      request.expires != kNever) {
    context.count("write_yielded_to_repair");
    request.cancel();
  }
  uint64_t bytes = request.value.size() * (request.is_block() ? 1 : pipeline_.links().size());
  if (request.op == Op::kGet) {
    const std::optional<Row> row = replica_.table.find(request.key);
    bytes = row ? row->whole_size() : 0;
    if (const auto part = Excerpt::asked_by(request.value))
      bytes = part->bytes_before(bytes, bytes);
  }
  const bool is_block = request.op == Op::kGet ? bytes > kMostLoggedBytes : request.is_block();
  request.path.ask_for_rest(
      context.precedence.charge(bytes, context.now, Precedence::Direction::kOut, is_block));
}

void Primary::on(Request&& request) {
  request.path.rest_ms = 0;
  request.path.deputy = pipeline_.is_deputy() ? pipeline_.term().ballot : 0;
  if (request.is_upload() && renew(request, services_.context.self, nullptr)) return;
  if (services_.context.precedence.is_copying()) charge(request);
  if (request.op == Op::kCut) replica_.cuts.on_asked(request, services_.context.now);
  if (!is_write(request.op)) {
    // The round begins after the read arrived. If every follower confirms it, no later generation
    // can have served before then, however long this rank was paused and whatever its clock says.
    return await_round(unconfirmed_, pipeline_.want_read_round(), std::move(request));
  }
  const WriteId id = request.write_id();
  if (!writes_.admit(request)) return staging_.on_missed(id);
  if (request.is_commit()) return take_commit(std::move(request));
  if (writes_.lacks_memory_for(request)) request.value = Value::refused(request.value.size());
  if (!request.is_block() && (writes_.is_backed_up() || !backlog_.empty() || is_held())) {
    add_to_backlog(std::move(request));
  } else if (request.is_block() && !request.value.is_refused() && !pipeline_.links().empty() &&
             !writes_.would_conflict(request)) {
    const bool is_coded = codes(request, request.value.size(), request.value.checksum());
    take_block(std::move(request), is_coded);
  } else {
    if (request.is_block()) staging_.on_missed(id);
    const bool is_unsent = !request.value.is_refused() && !pipeline_.links().empty();
    request.is_upload() ? uploads_.add(std::move(request), is_unsent) : order(std::move(request));
  }
}

bool Primary::renew(const Request& upload, Member source, const std::function<void()>& pull) {
  return writes_.is_new(upload) &&
         (uploads_.renew(upload) || coded_writes_.renew(upload, source, pull) ||
          staging_.renew(upload));
}

// A commit that is late leaves its upload to the next try.
void Primary::take_commit(Request&& commit) {
  using enum ReadyUploads::Claim;
  const auto claim = services_.context.now < commit.expires ? uploads_.claim(commit) : kMissing;
  if (claim == kRepeat)
    return services_.replier.pass_back({std::move(commit.path), Verdict::kHeld});
  if (claim == kMissing || (claim == kUnsent && !writes_.would_conflict(commit))) {
    services_.context.count("commit_without_upload");
    commit.cancel();
  }
  order(std::move(commit));
}

// A write that has begun in one way goes on in that way.
bool Primary::codes(const Request& request, size_t bytes, uint32_t checksum) {
  const WriteId id = request.write_id();
  return coded_writes_.has(id) ||
         (bytes > kMostLoggedBytes && !staging_.has(id) && coded_writes_.code() != nullptr &&
          !coded_writes_.was_too_slow(request.key, checksum));
}

void Primary::take_block(Request&& request, bool is_coded) {
  const BlockRoom::Ticket ticket = ask_for_room(request, request.value.size());
  if (is_coded) return coded_writes_.add({std::move(request), ticket});
  staging_.add(std::move(request), ticket, /*is_whole=*/true);
}

bool Primary::leave_at_origin(const Request& request, const BlockHandle& offer,
                              const std::function<void()>& pull) {
  const CodeChoice* choice = coded_writes_.code();
  if (choice == nullptr || offer.size > kMaxValueBytes ||
      !services_.context.view->is_up(offer.source) || !codes(request, offer.size, offer.checksum) ||
      !services_.coding.suits(offer.source, fragment_size(offer.size, choice->code.data)) ||
      !writes_.is_new(request) || writes_.would_conflict(request)) {
    return false;
  }
  // The origin keeps the block for as long as its call lasts.
  services_.context.send(offer.source, Release{offer.block, offer.series, 1});
  coded_writes_.add({request, ask_for_room(request, offer.size), offer, pull});
  return true;
}

void Primary::take_coded_writes() {
  for (Request& request : coded_writes_.take_ready()) {
    if (!writes_.admit(request)) continue;
    const bool is_whole = request.is_block() && !request.value.is_refused();
    is_whole ? take_block(std::move(request), /*is_coded=*/false) : order(std::move(request));
  }
}

// A keeper may have failed, or been told that it can leave, while the head waited for its turn.
void Primary::cancel_if_unsafe(Request& request) const {
  const std::optional<Head> head = head_in(request.value);
  if (head && !stripes_.may_order(request, *head)) request.cancel();
}

void Primary::on(Member from, const Inventory& inventory) {
  if (inventory.lacks_room) {
    coded_writes_.give_up_idle();
    uploads_.cancel_idle();
  }
  if (inventory.holds_too_much) reads_.make_cuts_give_way();
  stripes_.on(from, inventory);
}

void Primary::on_filling(Request&& request) {
  if (uploads_.has(request.write_id()) ||
      codes(request, request.value.size(), request.value.checksum()))
    return;
  if (is_write(request.op) && !pipeline_.links().empty() && writes_.is_new(request) &&
      !writes_.lacks_memory_for(request) && !writes_.would_conflict(request)) {
    const BlockRoom::Ticket ticket = ask_for_room(request, request.value.size());
    staging_.add(std::move(request), ticket, /*is_whole=*/false);
  }
}

std::vector<Request> Primary::take_gets() {
  reads_.refuse_gathering();
  std::vector<Request> gets;
  for (Unconfirmed& each : std::exchange(unconfirmed_, {})) {
    each.request.op == Op::kGet ? gets.push_back(std::move(each.request))
                                : unconfirmed_.push_back(std::move(each));
  }
  return gets;
}

void Primary::send_back() {
  Replier& replier = services_.replier;
  for (const Unconfirmed& each : unconfirmed_) replier.send_back(each.request.path);
  for (const Unconfirmed& each : short_of_room_) replier.send_back(each.request.path);
  for (const Request& request : postponed_) replier.send_back(request.path);
  for (const Request& request : backlog_) replier.send_back(request.path);
  writes_.send_back();
  held_answers_.send_back();
  reads_.send_back();
  staging_.send_back();
  coded_writes_.send_back();
  stripes_.leave_to_primary();
}

void Primary::shed(Request&& request) {
  services_.context.count("request_shed");
  services_.replier.pass_back({std::move(request.path), Verdict::kRefused});
}

void Primary::add_to_backlog(Request&& request) {
  if (backlog_bytes_ > kMaxBacklogBytes || backlog_.size() >= queue_limit()) {
    return shed(std::move(request));
  }
  backlog_bytes_ += queued_bytes_of(request);
  backlog_.push_back(std::move(request));
}

size_t Primary::queue_limit() const {
  return services_.spare_memory().critical ? kMaxUnconfirmedIfCritical : kMaxUnconfirmed;
}

// A holder has about as many ranges as there are copies. Together their blocks may take half of
// the room for data that the fullest holder has, and some more so that a full store still moves.
uint64_t Primary::block_limit() const {
  return (kLeastBlockRoom + pipeline_.room().now / 2) / services_.context.layout().copies();
}

// Room may have been freed since the followers last reported, so ask them before saying "full".
void Primary::order(Request&& request) {
  if (is_held() && !request.is_upload()) return postpone(std::move(request));
  // A block's write is never ordered once it has expired, and the network makes no copies of an
  // offer. So an origin that has made no other attempt need not wait for the round.
  if ((request.is_block() || request.was_block) && services_.context.now >= request.expires) {
    const bool was_offered = request.upload == 0 || request.upload == request.path.number;
    request.cancel();
    if (was_offered && request.path.hops.empty()) {
      services_.replier.pass_back({request.path, Verdict::kDropped});
    }
  }
  cancel_if_unsafe(request);
  if (request.is_upload()) return uploads_.add(std::move(request), /*is_unsent=*/false);
  if (!writes_.order(request, /*room_is_fresh=*/false)) {
    await_round(short_of_room_, pipeline_.want_round(), std::move(request));
  }
}

void Primary::await_round(std::deque<Unconfirmed>& queue, uint64_t round, Request&& request) {
  if (queue.size() >= queue_limit()) return shed(std::move(request));
  queue.push_back({round, std::move(request)});
}

void Primary::on(Member from, const Appended& appended) {
  pipeline_.on(from, appended);
  if (appended.lack == Lack::kValue) staging_.on_lacking(from);
}

void Primary::on(Member from, const Staged& staged) {
  if (staged.result == StageResult::kNoMemory) repair_.on_value_refused(from);
  if (!staging_.on(from, staged) && staged.result == StageResult::kKept)
    pipeline_.on_value_restaged(from);
}

void Primary::on_link_lost(Member peer) {
  pipeline_.on_link_lost(peer);
  staging_.on_link_lost(peer);
  repair_.on_link_lost(peer);
}

bool Primary::is_held() const {
  return replica_.cuts.hold_left(services_.context.now) > Duration::zero();
}

// A snapshot's cut holds commits, but not those that an earlier primary may have acknowledged.
Sequence Primary::committable() {
  if (replica_.cuts.allow_commits(services_.context.now)) return pipeline_.matched();
  return std::min(pipeline_.matched(), pipeline_.inherited());
}

void Primary::answer_reads() {
  for (const uint64_t readable = unconfirmed_.empty() ? 0 : pipeline_.confirmed();
       !unconfirmed_.empty() && unconfirmed_.front().round <= readable; unconfirmed_.pop_front()) {
    Request& request = unconfirmed_.front().request;
    if (request.op == Op::kWait) request.path.ask_for_rest(pipeline_.rest());
    if (services_.context.now < request.expires) reads_.answer(std::move(request));
  }
}

void Primary::advance() {
  // With too few holders up, a write on all of them is still not on every listed holder.
  if (!serves_) return answer_reads();
  replica_.keep_after(pipeline_.matched_by_list());
  for (const Sequence matched = committable(); replica_.committed() < matched;) {
    publisher_.on_commit(replica_.at(replica_.committed() + 1));
    reads_.on_commit(replica_.at(replica_.committed() + 1));
    repair_.on_commit(replica_.at(replica_.committed() + 1));
    rewrites_.on_commit(replica_.at(replica_.committed() + 1));
    census_.on_commit(replica_.at(replica_.committed() + 1));
    writes_.commit_next();
  }
  for (; !backlog_.empty() && !writes_.is_backed_up() && !is_held(); backlog_.pop_front()) {
    Request& request = backlog_.front();
    backlog_bytes_ -= queued_bytes_of(request);
    if (services_.context.now >= request.expires) request.cancel();
    if (writes_.admit(request)) order(std::move(request));
  }
  // An earlier primary may have acknowledged any part of the inherited tail.
  if (replica_.committed() < pipeline_.inherited()) return;
  answer_reads();
  if (is_held()) return;
  for (; !short_of_room_.empty() && short_of_room_.front().round <= pipeline_.confirmed();
       short_of_room_.pop_front()) {
    Request& request = short_of_room_.front().request;
    cancel_if_unsafe(request);
    if (!writes_.admit(request) || writes_.order(request, /*room_is_fresh=*/true)) continue;
    services_.context.count("write_awaited_room");
    postpone(std::move(request));
  }
}

void Primary::postpone(Request&& request) {
  postponed_.push_back(std::move(request));
  retry_at_ = std::min(retry_at_, services_.context.now + kRoomRetry);
}

void Primary::retry_postponed() {
  retry_at_ = kNever;
  for (Request& request : std::exchange(postponed_, {})) {
    if (services_.context.now >= request.expires) request.cancel();
    if (writes_.admit(request)) order(std::move(request));
  }
}

Time Primary::flush() {
  if (services_.context.now >= retry_at_) retry_postponed();
  if (services_.context.precedence.wants_answer(services_.context.now)) pipeline_.want_round();
  // Followers count as full until they have answered a round.
  if (pipeline_.round() == 0 && !block_room_.is_idle()) pipeline_.want_round();
  pipeline_.bench().review_lineup();
  const bool is_deputy = pipeline_.is_deputy();
  Time repair_at = is_deputy ? kNever : std::min({repair_.tick(), rewrites_.tick()});
  take_coded_writes();
  for (Request& request : staging_.take_ready()) {
    if (writes_.admit(request)) order(std::move(request));
  }
  for (Request& request : uploads_.take_cancelled()) {
    if (writes_.admit(request)) order(std::move(request));
  }
  advance();
  Time pipeline_at = pipeline_.flush();
  // With no follower to wait for, a round is confirmed as it begins.
  while (pipeline_.links().empty() &&
         (!unconfirmed_.empty() || (!short_of_room_.empty() && !is_held()) ||
          (serves_ && replica_.committed() < committable()))) {
    advance();
    pipeline_at = pipeline_.flush();
  }
  if (rewrites_.is_between_blocks()) repair_at = services_.context.now;
  // The receiver begins a block that has got its room in the next turn.
  const Time room_at = block_room_.is_idle() ? kNever : block_room_.review(block_limit());
  return std::min({repair_at, pipeline_at, staging_.tick(), reads_.tick(), retry_at_,
                   coded_writes_.due(), uploads_.due(), held_answers_.tick(), stripes_.tick(),
                   is_deputy ? kNever : census_.tick(), room_at});
}

}  // namespace holdfast::core
