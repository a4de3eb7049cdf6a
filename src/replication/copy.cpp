#include "replication/copy.h"

#include "replication/learner.h"

namespace holdfast::core {
namespace {

constexpr size_t kPageRows = 4096;
constexpr size_t kPacedPageBytes = size_t{256} << 10;
constexpr size_t kUrgentPageBytes = size_t{8} << 20;
// Small values travel in the frame itself, which neither end can refuse memory for.
constexpr size_t kPageInlineBytes = size_t{1} << 20;
// A copy goes no faster than it must to take this long, since every byte competes with the job.
constexpr seconds kTimeAtFloor{12};
constexpr seconds kTimeAboveFloor{15};
constexpr Duration kLeastStagger = seconds(1);
constexpr uint64_t kLeastRate = uint64_t{2} << 20;

}  // namespace

Copy::Copy(const Services& services, const Replica& replica, Term term, Member learner,
           uint32_t number)
    : services_(services),
      replica_(replica),
      term_(term),
      learner_(learner),
      number_(number),
      began_at_(make_version(term.generation, replica.committed())) {
  services_.context.count("copy_started");
  start();
}

// Nothing commits until the learner has answered, so a second CopyStart equals the first.
void Copy::start() {
  services_.context.send(learner_, CopyStart{term_, number_, replica_.committed(),
                                             replica_.memory_bytes(), replica_.records.image()});
  start_again_at_ = services_.context.now + services_.context.backstop();
}

Copy::~Copy() { services_.repair.pages.abandon(page_); }

void Copy::on_link_lost() {
  services_.repair.pages.abandon(page_);
  if (start_again_at_ != kNever) {
    start_again_at_ = std::min(start_again_at_, services_.context.now + kSetbackPause);
  }
}

void Copy::on(CopyAsk&& ask) {
  const Context& context = services_.context;
  start_again_at_ = kNever;
  context.stats.repair_bytes_received += repair_bytes(ask);
  if (ask.step == CopyStep::kDone || ask.from != reached_)
    services_.repair.pages.on_answer(page_, context.now);
  if (ask.rest > Duration{})
    pacer_.hold_until(
        std::max(pacer_.free_at(), context.now + std::min<Duration>(ask.rest, kTimeAboveFloor)));
  if (!std::exchange(asked_, true) && replica_.table.data_bytes() > kPacedPageBytes) {
    // A learner that holds most of the range already is sent little.
    const Duration window = ask.manifest.empty() ? stagger() : kLeastStagger;
    pacer_.hold_until(context.now + Duration(context.random() % window.count()));
  }
  if (ask.step == CopyStep::kDone) {
    done_ = true;
    ask_.reset();
  } else if (!done_ && Cursor::at(ask.from) >= Cursor::at(reached_)) {
    reached_ = ask.from;
    ask_ = std::move(ask);
  }
}

seconds Copy::time_allowed() const {
  const View& view = *services_.context.view;
  return view.range(term_.range).holders.size() <= view.floor().nodes ? kTimeAtFloor
                                                                      : kTimeAboveFloor;
}

uint64_t Copy::rate() const {
  return std::max<uint64_t>(kLeastRate, replica_.table.data_bytes() / time_allowed().count());
}

// All of a failure's copies begin with the same view, and a page may be one block that is worth
// seconds of the rate. So a copy that has time to spare starts later.
Duration Copy::stagger() const {
  const Duration length = milliseconds(replica_.table.data_bytes() * 1000 / rate());
  return std::max(kLeastStagger, std::min(length / 2, time_allowed() + kLeastStagger - length));
}

Time Copy::tick(Pipeline& pipeline) {
  const Context& context = services_.context;
  if (pipeline.find(learner_)->round > 0) start_again_at_ = kNever;
  if (context.now >= start_again_at_) start();
  if (!ask_) return start_again_at_;

  // A range that cannot serve waits for no budget.
  const bool paced = context.view->serves(term_.range);
  const Time free_at = std::max(pacer_.free_at(), services_.repair.out.free_at());
  if (paced && context.now < free_at) return free_at;

  // Those that cannot serve have a lane of the window to themselves.
  Window& window = services_.repair.pages;
  window.abandon(page_);
  const Time overdue_at = window.review(context.now);
  const size_t limit = std::clamp<size_t>(window.size() / 2, kLargeValueBytes,
                                          paced ? kPacedPageBytes : kUrgentPageBytes);
  if (const Time room_at = window.room_at(paced ? Lane::kBulk : Lane::kSmall, limit);
      room_at > context.now) {
    return std::min(room_at, overdue_at);
  }

  CopyPage page = page_for(*ask_, limit);
  ask_.reset();
  if (page.to.empty() && make_version(term_.generation, replica_.committed()) > began_at_) {
    last_round_ = pipeline.want_round();
  }
  const uint64_t bytes = repair_bytes(page);
  context.stats.repair_bytes_sent += bytes;
  if (paced) {
    pacer_.spend(context.now, bytes, rate());
    services_.repair.out.spend(context.now, bytes, context.settings.repair_rate);
  }
  // The learner paces a value that is only offered, and takes its time to ask again.
  if (!services_.blocks.send(learner_, std::move(page), limit, kNever)) {
    const uint64_t cost = std::max<uint64_t>(bytes, 1);
    page_ = window.take(paced ? Window::Cost{.bulk = cost} : Window::Cost{cost},
                        learner_.rank.value, context.now);
  }
  return kNever;
}

CopyPage Copy::page_for(const CopyAsk& ask, size_t byte_limit) const {
  CopyPage page{term_, number_, ask.from, ask.to};
  auto known = ask.manifest.begin();
  // What the learner has before `key`, or before the end, and has not been matched, is gone.
  const auto drop_before = [&](std::string_view key) {
    for (; known != ask.manifest.end() && known->key != key; ++known) {
      if (!key.empty() && Cursor::at(known->key) > Cursor::at(key)) return;
      page.drop.push_back(*known);
    }
  };
  const Cursor end = Cursor::at(ask.to);
  size_t rows = 0;
  size_t bytes = 0;
  size_t inline_bytes = 0;
  replica_.table.walk(Cursor::at(ask.from), [&](uint64_t position, const Row& row) {
    if (!ask.to.empty() && Cursor{position, row.key()} >= end) return false;
    if (rows++ >= kPageRows || bytes >= byte_limit || inline_bytes >= kPageInlineBytes) {
      page.to = row.key();
      return false;
    }
    drop_before(row.key());
    if (known != ask.manifest.end() && known->key == row.key()) {
      const Fingerprint& same_key = *known++;
      if (same_key.version == row.version()) return true;
      page.drop.push_back(same_key);
    }
    if (row.version() <= began_at_) {
      bytes += row.key().size() + row.value_size();
      page.items.push_back({std::string(row.key()), row.version(), row.value()});
      inline_bytes += row.key().size() + inline_size(page.items.back().value);
    }
    return true;
  });
  drop_before(page.to);
  return page;
}

}  // namespace holdfast::core
