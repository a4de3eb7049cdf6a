#include "protocol/replication/copy.h"

#include "protocol/replication/learner.h"

namespace holdfast::core {
namespace {

constexpr size_t kLeastPageBytes = size_t{16} << 10;
constexpr size_t kPacedPageBytes = size_t{256} << 10;
constexpr size_t kUrgentPageBytes = size_t{8} << 20;
// The share of a copy that is not urgent: its pages are spaced out on a full link, but never so
// far that the table would take longer than this.
constexpr seconds kLongestCopy{30};
// With more keys noted than this, the learner follows the log for the rest of the walk.
constexpr size_t kMostChanges = size_t{1} << 14;

}  // namespace

Copy::Copy(const Services& services, const Replica& replica, Pipeline& pipeline, Term term,
           Member learner, uint32_t number, bool is_urgent, Sequence first, bool is_log_only)
    : services_(services),
      replica_(replica),
      pipeline_(pipeline),
      term_(term),
      learner_(learner),
      number_(number),
      is_urgent_(is_urgent),
      is_log_only_(is_log_only),
      source_(replica, first) {
  services_.context.count("copy_started");
  const bool walks_first = first == kWholeLog && pipeline.find(learner) == nullptr;
  walks_first ? start() : follow_log();
}

Copy::~Copy() { services_.repair.pages.abandon(page_); }

void Copy::start() {
  const Context& context = services_.context;
  context.send(learner_, CopyStart{term_, number_, replica_.memory_bytes(), is_urgent_,
                                   follows_after_, first(), is_log_only_});
  start_again_at_ = context.now + context.backstop();
  silent_since_ = std::min(silent_since_, context.now);
}

// From here on nothing commits without the learner, so it needs no entry that is gone.
void Copy::follow_log() {
  const bool is_new = pipeline_.find(learner_) == nullptr;
  follows_after_ = replica_.committed();
  source_.follow_log(services_.version_at(term_, 0), is_new);
  has_joined_ = !is_new;
  start();
  if (is_new) pipeline_.add_learner(learner_, number_);
}

bool Copy::is_complete() const {
  if (!done() || !follows_after_) return false;
  const Pipeline::Link& link = *pipeline_.find(learner_);
  // The inherited tail may hold acknowledged writes that this primary cannot tell from the rest.
  return link.round >= last_round_ && link.matched >= pipeline_.inherited();
}

Time Copy::stuck_since() const {
  return losses_ > 1 ? std::min(first_lost_at_, silent_since_) : silent_since_;
}

void Copy::on_link_lost() {
  services_.repair.pages.abandon(page_);
  start_again_at_ = std::min(start_again_at_, services_.context.now + kSetbackPause);
}

void Copy::on(CopyAsk&& ask) {
  const Context& context = services_.context;
  context.stats.repair_bytes_received += repair_bytes(ask);
  silent_since_ = kNever;
  if (!follows_after_ || has_joined_) start_again_at_ = kNever;
  const auto order = std::tuple(ask.step, Cursor::at(ask.from), ask.first) <=>
                     std::tuple(step_, Cursor::at(from_), first_);
  if (order < 0) return;
  // A block may take long to arrive, and its learner asks again meanwhile.
  if (order == 0 && page_bytes_ > 0 && !ask_ && (!was_offered_ || ask.follows_loss)) {
    first_lost_at_ = std::min(first_lost_at_, context.now);
    ++losses_;
  }
  if (order > 0) {
    was_offered_ = false;
    losses_ = 0;
    first_lost_at_ = kNever;
    services_.repair.pages.on_answer(page_, context.now);
    page_bytes_ = 0;
  }
  step_ = ask.step;
  if (done()) claim_.set(Precedence::Need::kNothing);
  from_ = ask.from;
  first_ = ask.first;
  ask_ = done() ? std::nullopt : std::optional(std::move(ask));
}

Time Copy::tick() {
  const Context& context = services_.context;
  if (!follows_after_ && (step_ > CopyStep::kRows || source_.changes() > kMostChanges)) {
    follow_log();
  }
  if (follows_after_ && !has_joined_ && pipeline_.find(learner_)->round > 0) {
    has_joined_ = true;
    start_again_at_ = silent_since_ = kNever;
  }
  if (context.now >= start_again_at_) start();
  claim_.set(need_of(
      !done() && context.now >= contends_from_ && context.now - kLongestPage < contends_from_,
      is_urgent_));
  if (!ask_) return start_again_at_;
  if (const Time send_at = may_send_at(); send_at > context.now) {
    return std::min(send_at, start_again_at_);
  }

  // Urgent copies have a track of the window to themselves, and each has a page under way however
  // small the window is.
  Window& window = services_.repair.pages;
  window.abandon(page_);
  const Time review_at = window.review(context.now);
  const size_t limit = std::clamp<size_t>(window.size() / 2, kLeastPageBytes,
                                          is_urgent_ ? kUrgentPageBytes : kPacedPageBytes);
  Time room_at = window.room_at(is_urgent_ ? Track::kSmall : Track::kBulk, limit);
  if (room_at != kNever) room_at = std::min(room_at, overdue_at_);
  if (!is_urgent_ && room_at > context.now) {
    has_waited_for_rate_ = false;
    return std::min({room_at, review_at, start_again_at_});
  }
  send_page(limit);
  return start_again_at_;
}

Time Copy::may_send_at() {
  const Context& context = services_.context;
  // The learner clears its records when it begins to follow the log.
  if (step_ == CopyStep::kChanges && !has_joined_) return kNever;
  if (is_urgent_) return Time::min();
  const Time free_at = services_.repair.rate.free_at();
  has_waited_for_rate_ = has_waited_for_rate_ || free_at > context.now;
  // A learner that follows the log is not kept waiting, as calls depend on it meanwhile.
  return follows_after_ ? free_at : std::max(free_at, paused_until_);
}

void Copy::send_page(size_t byte_limit) {
  const Context& context = services_.context;
  CopyPage page = source_.page_for(*std::exchange(ask_, std::nullopt), byte_limit);
  page.is_urgent = is_urgent_;
  page.is_at_rate = std::exchange(has_waited_for_rate_, false);
  contends_from_ = context.now + (page.is_at_rate ? kWayBack : Duration{});
  if (page.step == CopyStep::kChanges && page.next == 0 &&
      source_.relies_on_log(services_.version_at(term_, 0))) {
    last_round_ = pipeline_.want_round();
  }
  page_bytes_ = repair_bytes(page);
  // An offer that is repeated moves no bytes again.
  if (!was_offered_) {
    context.stats.repair_bytes_sent += page_bytes_;
    context.precedence.on_copied(page_bytes_, context.now);
    if (!is_urgent_)
      services_.repair.rate.spend(context.now, page_bytes_, context.settings.repair_rate);
  }
  overdue_at_ = context.now + Duration(kLongestCopy) * page_bytes_ /
                                  std::max<uint64_t>({replica_.table.data_bytes(), page_bytes_, 1});
  // The learner paces a value that is only offered, and takes its time to ask again.
  was_offered_ = services_.blocks.send(learner_, std::move(page), byte_limit, kNever);
  if (!was_offered_) {
    const uint64_t cost = std::max<uint64_t>(page_bytes_, 1);
    page_ =
        services_.repair.pages.take(is_urgent_ ? Window::Cost{cost} : Window::Cost{.bulk = cost},
                                    learner_.rank.value, context.now);
  }
}

}  // namespace holdfast::core
