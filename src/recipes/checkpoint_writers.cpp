#include "recipes/checkpoint_writers.h"

#include <algorithm>

namespace holdfast::core {
namespace {

constexpr size_t kMostWithdrawn = 8192;  // Any more stay silent, which is safe.

Moment look_of(const PartWriter& writer) { return writer.look.at; }

bool differ(const ResumeLook& one, const ResumeLook& other) {
  return one.base && other.base && one.base != other.base;
}

// Whether one process has resumed through both handles, and has given the older up.
bool has_started_again(const PartWriter& older, const PartWriter& newer) {
  if (!older.look.base || !newer.look.base || !newer.is_only_handle) return false;
  if (older.seat && newer.seat) return older.seat->name == newer.seat->name;
  return older.owner.is_rank && newer.owner.is_rank && older.owner.member == newer.owner.member;
}

}  // namespace

class PartWriters::SilentTickets {
 public:
  // Guests that closed were readers, unless a writer has closed too, as when a model is stopped.
  explicit SilentTickets(const PartWriters& writers)
      : SilentTickets(writers, std::ranges::any_of(writers.writers_, &PartWriter::has_closed)
                                   ? std::vector<uint64_t>{}
                                   : writers.closed_) {}
  SilentTickets(const PartWriters& writers, std::vector<uint64_t> excused)
      : held_(std::move(excused)) {
    held_.insert(held_.end(), writers.withdrawn_.begin(), writers.withdrawn_.end());
    for (const PartWriter& writer : writers.writers_) {
      if (writer.look.at.has_ticket()) held_.push_back(writer.look.at.tickets());
    }
    std::ranges::sort(held_);
    held_.erase(std::unique(held_.begin(), held_.end()), held_.end());
  }

  // It may be one that nobody has taken yet.
  [[nodiscard]] Moment first_after(Moment moment) const {
    uint64_t ticket = moment.tickets() + 1;
    for (auto held = std::ranges::lower_bound(held_, ticket);
         held != held_.end() && *held == ticket; ++held) {
      ++ticket;
    }
    return Moment::of_ticket(ticket);
  }

 private:
  std::vector<uint64_t> held_;
};

const PartWriter* PartWriters::find(uint64_t handle) const {
  const auto found = std::ranges::find(writers_, handle, &PartWriter::handle);
  return found != writers_.end() ? &*found : nullptr;
}

PartWriter* PartWriters::find_own(uint64_t handle) {
  const auto found = std::ranges::find(writers_, handle, &PartWriter::handle);
  return found != writers_.end() ? &*found : nullptr;
}

const PartWriter* PartWriters::writer_of(uint32_t part) const {
  const auto found = std::ranges::find_if(writers_, [&](const PartWriter& writer) {
    return std::ranges::count(writer.parts, part) > 0;
  });
  return found != writers_.end() ? &*found : nullptr;
}

PartWriters::Handles PartWriters::joined_before(Moment moment) const {
  Handles handles;
  for (const PartWriter& writer : writers_) {
    if (writer.joined < moment) handles.push_back(writer.handle);
  }
  std::ranges::sort(handles);
  return handles;
}

std::vector<uint32_t> PartWriters::parts_of(const Handles& handles) const {
  std::vector<uint32_t> parts;
  for (const PartWriter& writer : writers_) {
    if (!std::ranges::binary_search(handles, writer.handle)) continue;
    parts.insert(parts.end(), writer.parts.begin(), writer.parts.end());
  }
  std::ranges::sort(parts);
  return parts;
}

std::optional<Moment> PartWriters::last_join_of_newer(const Handles& handles,
                                                      uint64_t writer) const {
  const Moment look = find(writer)->look.at;
  std::optional<Moment> last;
  for (const PartWriter& each : writers_) {
    if (each.handle != writer && each.look.at >= look &&
        std::ranges::binary_search(handles, each.handle))
      last = std::max(last.value_or(each.joined), each.joined);
  }
  return last;
}

Moment PartWriters::after(uint64_t tickets) const {
  return {2 * std::max(tickets, tickets_) + 1, joins_};
}

bool PartWriters::has_silent_look(uint64_t tickets) const {
  return SilentTickets(*this).first_after(floor_) < after(tickets);
}

bool PartWriters::has_put_after_look() const {
  return std::ranges::any_of(writers_, &PartWriter::has_put_after_look);
}

bool PartWriters::has_rank_that_goes_on(const Crew& crew) const {
  const auto only_puts = [&](const PartWriter& each) {
    return each.owner.is_rank && !crew.has_stopped(each.owner) && !each.has_looked_again;
  };
  return are_established_ && std::ranges::any_of(writers_, only_puts);
}

// Survivors all look before any puts. After a kill, even a rank that has not may be one that hangs.
bool PartWriters::may_share_out_a_rank(const Crew& crew) const {
  const bool goes_on = has_rank_that_goes_on(crew);
  return std::ranges::any_of(writers_, [&](const PartWriter& each) {
    return crew.has_died(each.owner) && !(goes_on && crew.was_drained(each.owner));
  });
}

bool PartWriters::has_read_back_besides(uint64_t handle) const {
  return std::ranges::any_of(writers_, [&](const PartWriter& each) {
    return each.has_read_back && each.handle != handle;
  });
}

bool PartWriters::has_held_look(uint64_t tickets, const std::vector<uint64_t>& freed) const {
  std::vector<uint64_t> excused = closed_;
  excused.insert(excused.end(), freed.begin(), freed.end());
  return SilentTickets(*this, std::move(excused)).first_after(floor_) < after(tickets);
}

PartWriters::Handles PartWriters::left_behind(uint32_t parts, uint64_t tickets) const {
  const SilentTickets silent(*this);
  Moment look = floor_;
  const size_t size = established_size_ > 0 ? established_size_ : parts;
  for (size_t seen = writers_.size(); seen <= std::max(size, writers_.size()); ++seen) {
    look = silent.first_after(look);
    if (look > after(tickets)) return {};
  }
  Handles earlier;
  for (const PartWriter& writer : writers_) {
    if (differ(writer.look, writers_.back().look)) earlier.push_back(writer.handle);
  }
  std::ranges::sort(earlier);
  return earlier;
}

bool PartWriters::resumed_apart_from(const ResumeLook& look) const {
  return std::ranges::any_of(writers_,
                             [&](const PartWriter& each) { return differ(each.look, look); });
}

// A life has one writer for each part. So of two handles that put the same part, the one that
// looked earlier is of an earlier life, and so is any that had put before the other looked. A
// newcomer also succeeds such a writer if it has read that one's part.
std::optional<PartWriters::Handles> PartWriters::in_the_way(const PartWriter& newcomer,
                                                            uint32_t part) const {
  const bool is_writer = find(newcomer.handle) != nullptr;
  if (!is_writer && is_outdated(newcomer.look.at)) return std::nullopt;
  if (!writers_.empty() && writers_.front().owner.job != newcomer.owner.job) return all();
  const PartWriter* rival = writer_of(part);
  if (rival != nullptr) {
    if (rival->look.at >= newcomer.look.at || (is_writer && are_established_)) return std::nullopt;
    if (are_established_) return all();
  }
  const auto is_overtaken = [&](const PartWriter& each) { return each.joined < newcomer.look.at; };
  const auto is_succeeded = [&](const PartWriter& each) {
    return is_overtaken(each) &&
           std::ranges::any_of(each.parts, [&](uint32_t own) { return newcomer.has_read(own); });
  };
  if (rival == nullptr && std::ranges::none_of(writers_, is_succeeded)) return Handles{};
  Handles earlier;
  for (const PartWriter& writer : writers_) {
    if (is_overtaken(writer) || (rival != nullptr && writer.look.at <= rival->look.at)) {
      earlier.push_back(writer.handle);
    }
  }
  std::ranges::sort(earlier);
  return earlier;
}

PartWriters::Handles PartWriters::gone_back_with(const PartWriter& newcomer) const {
  Handles handles;
  for (const PartWriter& writer : writers_) {
    const bool has_met = writer.barrier != 0 && writer.barrier == newcomer.barrier;
    if (writer.has_read_back && !has_met) handles.push_back(writer.handle);
  }
  std::ranges::sort(handles);
  return handles;
}

Moment PartWriters::life_begins_after(const PartWriter& writer) const {
  return writer.look.at > ended_puts_ ? std::max(settled_, ended_looks_) : settled_;
}

// Ranks that went from their looks to the same barrier have waited for each other.
bool PartWriters::have_met() const {
  return std::ranges::all_of(writers_, [&](const PartWriter& writer) {
    return writer.barrier != 0 && writer.barrier == writers_.front().barrier;
  });
}

// A life's handles all look before any of them puts. A program that does not see to that has slow
// starters, which pass if the others are known to live and nothing else points to a restart.
PartWriters::Handles PartWriters::overtaken(LivenessOf liveness_of) const {
  if (writers_.empty()) return {};
  const PartWriter& newest = writers_.back();
  std::vector<const PartWriter*> restarted;
  for (const PartWriter& writer : writers_) {
    if (writer.owner.member.incarnation != Incarnation{}) restarted.push_back(&writer);
  }
  bool is_restart = has_silent_look(tickets_);
  Handles earlier;
  for (const PartWriter& writer : writers_) {
    const bool is_of_ended_life = writer.look.at <= ended_looks_ && newest.look.at > ended_puts_;
    if (writer.joined >= newest.look.at && !is_of_ended_life) continue;
    earlier.push_back(writer.handle);
    is_restart |=
        is_of_ended_life || has_started_again(writer, newest) ||
        std::ranges::any_of(restarted, [&](const PartWriter* each) {
          return writer.joined < each->look.at && writer.look.restarts < each->look.restarts;
        });
  }
  std::ranges::sort(earlier);
  return is_restart || liveness_of(earlier) != Liveness::kAlive ? earlier : Handles{};
}

// If the writers up to `older` are of one life and the rest of a later one, then each of the two
// has a handle that is not among them. The earlier life's looked before `newer`. The later life's
// looked after that one and after `older`, and before `newer` put.
PartWriters::Handles PartWriters::doubted(LivenessOf liveness_of, bool has_looked_again,
                                          uint64_t tickets) const {
  if (Handles earlier = overtaken(liveness_of); !earlier.empty() || have_met()) return earlier;
  // Guests that closed their stores may stand for one of those two handles, but not for both.
  const SilentTickets silent(*this);
  const SilentTickets silent_or_closed(*this, {});
  // Whether a look that left no silent ticket may stand for that of the earlier life.
  const bool has_unseen = has_unseen_ || std::ranges::any_of(writers_, [](const PartWriter& each) {
                            return each.look.follows_another || !each.look.at.has_ticket();
                          });
  const auto may_part = [&](const PartWriter& older, const PartWriter& newer,
                            const SilentTickets& earlier, const SilentTickets& later) {
    Moment first_silent = earlier.first_after(life_begins_after(older));
    // A writer that was replaced need not have had a ticket.
    if (older.look.at <= ended_puts_) first_silent = std::min(first_silent, floor_);
    // A ticket that was withdrawn is stood for by a later one.
    const Moment until = withdrawn_.empty() ? newer.joined : after(tickets);
    if (older.look.at == newer.look.at && !newer.look.follows_another) return false;
    if (!has_unseen && first_silent > newer.look.at) return false;
    const Moment from = has_unseen ? older.look.at : std::max(older.look.at, first_silent);
    const bool is_own_successor = has_looked_again && first_silent < newer.look.at;
    return is_own_successor || later.first_after(from) < until;
  };
  for (size_t index = 1; index < writers_.size(); ++index) {
    const PartWriter& older = writers_[index - 1];
    const PartWriter& newer = writers_[index];
    // The others are judged again when they next have all parts.
    if (may_part(older, newer, silent_or_closed, silent) ||
        may_part(older, newer, silent, silent_or_closed)) {
      return {writers_.front().handle};
    }
  }
  return {};
}

// A writer that was replaced may stand for the earlier life's missing handle, and one that has
// looked since its put for the later life's. Where writers are known to poll, that is all that they
// ever do, so another sign is needed.
PartWriters::Handles PartWriters::awaited() const {
  if (!has_unseen_ || has_refused_poller_ || have_met()) return {};
  const PartWriter& newest = writers_.back();
  for (const PartWriter& each : writers_) {
    if (!each.has_looked_again || each.last_put > newest.joined || &each == &newest) continue;
    if (each.has_read_back) return {each.handle};
    if (!do_writers_poll_ || each.joined < newest.look.at) {
      Handles older = all();
      std::erase(older, newest.handle);
      return older;
    }
  }
  return {};
}

// Two that have both reopened before any put may just run one program, which looks twice.
bool PartWriters::may_have_reopened_to_resume() const {
  if (have_met()) return false;
  return std::ranges::any_of(writers_, [&](const PartWriter& newer) {
    const auto may_have_gone_back = [&](const PartWriter& each) {
      return &each != &newer && each.has_looked_again && each.last_put <= newer.joined &&
             (each.joined < newer.look.at || !each.look.has_reopened);
    };
    return newer.look.has_reopened && std::ranges::any_of(writers_, may_have_gone_back);
  });
}

void PartWriters::add(const PartWriter& newcomer, uint32_t part) {
  auto own = std::ranges::find(writers_, newcomer.handle, &PartWriter::handle);
  if (own == writers_.end()) {
    own = writers_.insert(std::ranges::upper_bound(writers_, newcomer.look.at, {}, look_of),
                          newcomer);
    tickets_ = std::max({tickets_, newcomer.joined.tickets(), newcomer.look.at.tickets()});
    ++joins_;
    doubted_.clear();
  }
  own->parts.push_back(part);
}

void PartWriters::remove(const Handles& handles, uint32_t parts) {
  const auto goes = [&](const PartWriter& each) {
    return std::ranges::binary_search(handles, each.handle);
  };
  if (const auto first = std::ranges::find_if(writers_, goes);
      first != writers_.end() && !are_established_) {
    // Its life had at most one more handle for each part that it is not known to have put.
    size_t fellows = parts;
    for (const PartWriter& writer : writers_) {
      if (goes(writer) || writer.look.at <= first->joined) fellows -= writer.parts.size();
    }
    const SilentTickets silent(*this);
    Moment last = life_begins_after(*first);
    for (; fellows > 0 && silent.first_after(last) < first->joined; --fellows) {
      last = silent.first_after(last);
    }
    ended_looks_ = std::max(last, first->look.at);
    // It never goes back, as the looks of a later life that has ended too may be among those.
    ended_puts_ = std::max(ended_puts_, first->joined);
    for (const PartWriter& writer : writers_) {
      if (!goes(writer)) continue;
      ended_looks_ = std::max(ended_looks_, writer.look.at);
      ended_puts_ = std::max(ended_puts_, writer.joined);
    }
  }
  for (const PartWriter& writer : writers_) {
    if (!goes(writer)) continue;
    outdate(writer.look.at);
    has_unseen_ |= writer.has_looked_again;
  }
  std::erase_if(writers_, goes);
  are_established_ = false;
}

// It counts as a join, so that every look from now on is later.
void PartWriters::outdate(Moment look) {
  floor_ = std::max(floor_, look);
  tickets_ = std::max(tickets_, look.tickets());
  joins_ = std::max(joins_, look.joins + 1);
}

void PartWriters::note_whole_step() {
  do_writers_poll_ |= has_put_after_look();
  for (PartWriter& writer : writers_) writer.has_put_after_look = false;
  if (std::exchange(are_established_, true)) return;
  has_unseen_ = has_refused_poller_ = false;
  established_size_ = writers_.size();
  settled_ = writers_.back().look.at;
  outdate(settled_);
  const auto is_settled = [&](uint64_t ticket) { return ticket <= settled_.tickets(); };
  std::erase_if(withdrawn_, is_settled);
  std::erase_if(closed_, is_settled);
}

bool PartWriters::note_closing(uint64_t ticket, uint64_t guest_name) {
  bool has_changed = ticket > settled_.tickets() && closed_.size() < kMostWithdrawn;
  if (has_changed) closed_.push_back(ticket);
  for (PartWriter& writer : writers_) {
    if (!writer.seat || writer.seat->name != guest_name) continue;
    writer.seat.reset();
    writer.has_closed = true;
    writer.has_looked_again = false;
    has_changed = true;
  }
  return has_changed;
}

bool PartWriters::note_standby(Moment look) {
  if (look <= standby_ || is_outdated(look)) return false;
  standby_ = look;
  return true;
}

bool PartWriters::note_look(uint64_t handle) {
  PartWriter* own = find_own(handle);
  return !std::exchange(own != nullptr ? own->has_looked_again : has_unseen_, true);
}

bool PartWriters::note_read_back(uint64_t handle, bool may_have_gone_back) {
  PartWriter* own = find_own(handle);
  return own != nullptr && (!are_established_ || may_have_gone_back) &&
         !std::exchange(own->has_read_back, true);
}

bool PartWriters::note_refused_poller(uint64_t handle) {
  return std::ranges::binary_search(doubted_, handle) && !std::exchange(has_refused_poller_, true);
}

void PartWriters::note_put(uint64_t handle, std::optional<GuestSeat> seat, bool follows_look) {
  PartWriter& own = *find_own(handle);
  own.seat = seat;
  own.last_put = after(0);
  own.has_read_back = false;
  own.has_put_after_look |= follows_look;
}

bool PartWriters::withdraw(uint64_t ticket) {
  if (ticket <= settled_.tickets() || withdrawn_.size() >= kMostWithdrawn ||
      std::ranges::count(withdrawn_, ticket) > 0) {
    return false;
  }
  withdrawn_.push_back(ticket);
  return true;
}

}  // namespace holdfast::core
