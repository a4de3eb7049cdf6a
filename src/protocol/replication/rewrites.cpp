// How a block is rewritten, and at what pace.
#include "protocol/replication/rewrites.h"

namespace holdfast::core {
namespace {

constexpr Duration kLongestRewritePause = seconds(8);
constexpr Duration kScanStepPause = std::chrono::microseconds(200);

// A turn of the budget lets a range rewrite one block after another. Where even that is too much,
// and calls fail for the network's queue, it rests in between.
Duration rest_after_rewrite(const Context& context) {
  constexpr int kRestPerQueue = 32;
  const Duration queue = context.queue_of_repair();
  return std::clamp(kRestPerQueue * (queue - 2 * kMostQueueDelay), Duration::zero(),
                    kLongestRewritePause);
}

}  // namespace

Time Rewrites::ready_at(Urgency urgency) const {
  if (urgency <= Urgency::kCritical) return paused_until_;
  const Time paced = std::max({paused_until_, rests_until_, services_.repair.rewrite_rate.free_at(),
                               services_.repair.rate.free_at() + kSetbackPause});
  using enum BackgroundBudget::Work;
  return std::max(paced, urgency <= Urgency::kThin
                             ? services_.context.background_turn_at(unsafe_since_, kBlocksInDanger)
                             : services_.context.background_turn_at(due_since_, kBlocks));
}

// Returns when to try again, if none has begun.
Time Rewrites::begin_next() {
  const Context& context = services_.context;
  while (!line_.empty()) {
    if (const Time ready = ready_at(line_.begin()->urgency); context.now < ready) return ready;
    const Need first = std::move(line_.extract(line_.begin()).value());
    const std::optional<Row> row = replica_.table.find(first.key);
    std::optional<Need> need = row ? need_of(*row) : std::nullopt;
    if (!row || !need) continue;
    if (*need > first) {
      line_.insert(std::move(*need));
      continue;
    }
    if (need->urgency > Urgency::kCritical) {
      // The block comes in, and its fragments go out.
      services_.repair.rewrite_rate.spend(context.now, 2 * row->whole_size(),
                                          context.settings.repair_rate);
    }
    Job& job = job_.emplace(Job{std::move(*need), row->version(), row->stripe()});
    if (const std::optional<Head> head = row->head()) {
      job.notice = stripes_.note_rewrite(head->name);
      if (const Value* block = services_.coding.whole_blocks.find(head->name)) {
        keep_and_write(job, *head, Value(*block));
        break;
      }
      job.gather = services_.coding.gathers.begin(*head, Gather::Purpose::kRewrite, kNever);
      job.hold = stripes_.hold(*head);
    } else {
      write(job, row->value());
    }
    break;
  }
  return kNever;
}

// It is a put_if whose answer goes nowhere, and whose result is not kept.
void Rewrites::write(Job& job, const Value& block) {
  const Context& context = services_.context;
  const WriteId id{{kRewriter, {term_.generation.value}},
                   (uint64_t{term_.ballot} << kSequenceBits) + ++last_number_};
  Request request{.path = {context.self},
                  .target = context.self.rank,
                  .range = term_.range,
                  .generation = term_.generation,
                  .op = Op::kPutIf,
                  .key = job.need.key,
                  .value = block,
                  .argument = job.version,
                  .released = id.number + 1,
                  .guest = id,
                  .began = context.now};
  BlockRoom::Ticket room = ask_for_room_(request);
  job.write = room;
  context.stats.repair_bytes_sent += block.size();
  writes_.add({.request = std::move(request),
               .room = std::move(room),
               .is_optional = is_optional(job.need.urgency)});
}

void Rewrites::keep_and_write(Job& job, Head head, const Value& block) {
  head.sure = stripes_.confirmed(head);
  services_.coding.whole_blocks.keep(term_.range, head, block, job.notice);
  write(job, block);
}

// Returns whether the job is over.
bool Rewrites::advance(Job& job) {
  if (job.gather) {
    const bool is_needed = replica_.table.heads().keys().contains(job.gather->head().name);
    if (is_needed && job.gather->state() == Gather::State::kUnderWay) return false;
    const std::shared_ptr<const Gather> gather = std::move(job.gather);
    job.hold.reset();
    stripes_.on_denied(gather->head(), gather->denied());
    if (is_needed && gather->state() == Gather::State::kWhole && !gather->block().is_refused()) {
      services_.context.stats.repair_bytes_received += gather->block().size();
      keep_and_write(job, gather->head(), gather->block());
    }
  }
  return job.write.expired();
}

void Rewrites::end(const Job& job) {
  const Context& context = services_.context;
  if (job.stripe) hurried_.erase(*job.stripe);
  rests_until_ = context.now + rest_after_rewrite(context);
  const std::optional<Row> row = replica_.table.find(job.need.key);
  if (!row || row->version() != job.version) return context.count("rewrite_overtaken");
  if (row->stripe() != job.stripe) {
    failures_ = 0;
    return context.count("block_rewritten");
  }
  context.count("rewrite_failed");
  if (job.stripe) failed_.insert(*job.stripe);
  paused_until_ = context.now + doubled(kSetbackPause, failures_++, kLongestRewritePause);
  // The others in line go first.
  Time& again_at = job.stripe ? scan_at_ : walk_at_;
  again_at = std::min(again_at, paused_until_ + kPromisedBound);
}

Time Rewrites::tick() {
  const Context& context = services_.context;
  const View& view = *context.view;
  if (!view.codes_blocks()) return kNever;
  if (std::exchange(epoch_, view.epoch()) != view.epoch()) {
    takes_writes_ = view.serves(term_.range) && !view.is_sealed() && !view.closing() &&
                    !view.awaits_reserve(term_.range);
    on_view();
  }
  if (!takes_writes_) return kNever;
  if (line_.empty() && !job_) due_since_ = context.now;
  const auto is_unsafe = [](const Need& need) { return need.urgency <= Urgency::kThin; };
  if ((line_.empty() || !is_unsafe(*line_.begin())) && !(job_ && is_unsafe(job_->need))) {
    unsafe_since_ = context.now;
  }
  const Time ask_at = rescue_last_copies();
  scan_heads();
  scan_whole_blocks();
  if (job_ && advance(*job_)) end(*std::exchange(job_, std::nullopt));
  const Time begin_at = job_ ? kNever : begin_next();
  if (scan_from_ || walk_from_) return context.now + kScanStepPause;
  return std::min(
      {begin_at, ask_at, scan_at_, walk_at_, job_ ? context.now + kSetbackPause : kNever});
}

}  // namespace holdfast::core
