#include "node/guest/gateway.h"

#include <algorithm>

#include "node/guest/thin_places.h"
#include "node/runtime/listener.h"
#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostVanishedGuests = 1024;
// A process that exits lets go of its name a moment after its connection.
constexpr Duration kTimeToExit = milliseconds(50);

// A process's exit closes its connection, or resets it if an answer was unread. But a guest that
// has given a silent gateway up also resets whatever arrives later, and its notice may have been
// lost.
bool shows_exit(const Connection& ended, Time now) {
  const bool may_have_moved = ended.was_reset() && now - ended.last_heard() >= kGuestSilence / 2;
  return !ended.was_cut() && !may_have_moved;
}

}  // namespace

// A guest whose host has lost power never closes, so one that is silent makes room. One that is at
// work is asked to move, as dropping it would leave its writes unknown. Meanwhile it has a spare
// place, and is dropped only if it stays while those run out.
// The node's thin ranks have places of their own, and never move for another.
bool Gateway::free_a_place() {
  const Numbering& numbering = view_().numbering();
  size_t kept = places_for_thin_ranks(numbering, self_.rank);  // And not taken by one.
  const size_t most = GuestWriteIds::kMostGrants - 1 - kept;
  std::vector<ClientPtr> movable;
  for (const ClientPtr& guest : guests_) {
    const bool has_own_place =
        kept > 0 && guest->beat && numbering.is_thin(guest->beat->rank) &&
        numbering.node_of(guest->beat->rank) == numbering.node_of(self_.rank);
    has_own_place ? void(--kept) : movable.push_back(guest);
  }
  const size_t places = kept + std::min(socket_allowance() / 16, most);
  if (movable.size() <= places) return true;
  const bool has_spare = movable.size() <= kept + std::min(socket_allowance() / 16 * 2, most);
  const auto is_joining = [&](const ClientPtr& guest) {
    return reactor_.now() < guest->joining_until;
  };
  const auto kept_until = [&](const ClientPtr& guest) {
    const Time heard = guest->connection->last_heard();
    const Time since = has_spare ? heard : std::min(heard, guest->asked_to_move);
    return std::max(since + kPromisedBound, guest->joining_until);
  };
  if (const ClientPtr& first = *std::ranges::min_element(movable, {}, kept_until);
      kept_until(first) <= reactor_.now()) {
    first->connection->send_last(GuestMove{});  // Or it would take another idle guest's place.
    dismiss(first);
    return true;
  }
  const auto stays = [](const ClientPtr& guest) { return guest->asked_to_move == kNever; };
  const ClientPtr idlest = *std::ranges::min_element(movable, {}, [&](const ClientPtr& guest) {
    return std::tuple(!stays(guest), is_joining(guest), guest->connection->last_heard());
  });
  if (std::cmp_less_equal(std::ranges::count_if(movable, stays), places)) return has_spare;
  if (is_joining(idlest)) return false;
  idlest->asked_to_move = reactor_.now();
  answer(idlest, GuestMove{});
  return has_spare;
}

void Gateway::adopt(ConnectionPtr connection, MemoryAccount& memory) {
  if (!charges_) charges_.emplace(memory);
  if (!free_a_place()) return;  // The newcomer tries another rank.
  GuestRoom::Sharer sharer{++last_serial_};
  if (const Address far = remote_address(connection->socket());
      far.ip != local_address(connection->socket()).ip && !is_loopback(far)) {
    sharer.host = far.ip;
  }
  const ClientPtr& guest =
      guests_.emplace_back(std::make_shared<Client>(reactor_, std::move(connection), sharer));
  const std::weak_ptr weak = guest;
  guest->connection->on.ended = [this, weak](Ending) {
    const ClientPtr ended = weak.lock();
    if (ended && shows_exit(*ended->connection, reactor_.now())) {
      if (ended->name != 0) vanished_.push_back(ended->name);
      if (ended->beat && thin_watch_ != nullptr)
        thin_watch_->on_parted(*ended->beat, reactor_.now(), /*shows_exit=*/true);
    }
    if (vanished_.size() > kMostVanishedGuests) vanished_.pop_front();
    dismiss(ended);
  };
  guest->connection->on.packet = [this, weak](Packet&& packet) {
    on_packet(weak.lock(), std::move(packet));
  };
}

bool Gateway::has_guest_vanished(uint64_t name) const {
  return std::ranges::count(vanished_, name) > 0;
}

void Gateway::announce_end() {
  for (const ClientPtr& guest : std::list(guests_)) {
    if (guest->beat) answer_beat(guest, *guest->beat);
    answer(guest, EndNotice{});
  }
}

void Gateway::close() {
  while (!guests_.empty()) dismiss(guests_.front());
}

void Gateway::on_packet(const ClientPtr& guest, Packet&& packet) {
  const Time now = reactor_.now();
  guest->presence.on_packet(now);
  if (std::exchange(guest->is_probed, false)) watch_idle_peer(guest->connection->socket(), false);
  if (auto* request = std::get_if<GuestCall>(&packet)) {
    if (request->call.author) guest->presence.on_date(Time(request->sent_at), now);
    silence_due_ = std::min(silence_due_, now + GuestPresence::kLongestGap);
    on_call(guest, std::move(*request));
  } else if (auto* envelope = std::get_if<Envelope>(&packet)) {
    guest->link.on(std::move(*envelope));
    note_transfers(guest);
  } else if (const auto* reads = std::get_if<GuestReads>(&packet)) {
    guest->link.let_read(reads->node == view_().layout().site_of(self_.rank).node);
  } else if (const auto* done = std::get_if<GuestDone>(&packet)) {
    on_done(*guest, done->number);
  } else if (const auto* echo = std::get_if<Echo>(&packet)) {
    guest->presence.on_date(Time(echo->sent_at), now);
    if (echo->is_in_doubt) machine_.test_reach();
    answer(guest, Echo{machine_.hears_nobody(), machine_.is_in_doubt()});
  } else if (const auto* clock = std::get_if<GatewayClock>(&packet)) {
    guest->presence.on_answer(Time(clock->now), now);
  } else if (std::holds_alternative<GuestMove>(packet)) {
    guest->name = 0;
    if (guest->beat && thin_watch_ != nullptr) thin_watch_->on_parted(*guest->beat, now);
  } else if (std::holds_alternative<GuestClose>(packet)) {
    guest->results.note_close();
  } else if (const auto* heard = std::get_if<GuestHeard>(&packet)) {
    guest->results.note(*heard);
  } else if (const auto* mark = std::get_if<GuestMark>(&packet)) {
    guest->results.note(*mark);
  } else if (const auto* beat = std::get_if<ThinBeat>(&packet)) {
    answer_beat(guest, guest->beat.emplace(*beat));
  } else if (std::holds_alternative<WriteIdGrant>(packet)) {
    renew_grant(guest);
  } else if (std::holds_alternative<Registration>(packet)) {
    // Its sender has missed the launch, or is a restart on a host that has no record of the job.
    answer(guest, launched_());
  }
  if (!guest->parked.empty() || !guest->writes.empty()) review_presence(guest);
}

void Gateway::answer_beat(const ClientPtr& guest, const ThinBeat& beat) {
  if (thin_watch_ == nullptr) return;
  ThinAnswer reply = thin_watch_->on_beat(view_(), beat, reactor_.now());
  if (job_ended_()) reply.verdict = ThinAnswer::Verdict::kJobEnded;
  const Epoch epoch = view_().epoch();
  if (std::exchange(contacts_in_, epoch) != epoch) contacts_ = launched_().contacts;
  if (std::exchange(guest->has_contacts_of, epoch) != epoch) reply.contacts = contacts_;
  answer(guest, reply);
}

void Gateway::review_presence(const ClientPtr& guest) {
  const Time now = reactor_.now();
  if (guest->presence.is_present(now)) return submit_parked(guest);
  if (guest->presence.should_ask(now)) answer(guest, GatewayClock{now.time_since_epoch()});
}

// A guest sends echoes while it has calls under way. One whose host has lost power never closes, so
// the kernel is to probe a silent one's host. A guest that is only paused keeps its waits.
void Gateway::review_silence() {
  const Time now = reactor_.now();
  silence_due_ = kNever;
  for (const ClientPtr& guest : guests_) {
    if (!guest->has_calls()) continue;
    const Time missing_at = guest->presence.missing_at();
    silence_due_ =
        std::min(silence_due_, now < missing_at ? missing_at : now + GuestPresence::kLongestGap);
    if (now < missing_at) continue;
    stop_writes(*guest);
    if (now < guest->connection->last_heard() + kPromisedBound) continue;
    if (!std::exchange(guest->is_probed, true)) watch_idle_peer(guest->connection->socket(), true);
  }
}

void Gateway::stop_writes(Client& guest) {
  for (const auto& [number, id] : std::exchange(guest.writes, {})) abandoned_.push_back(id);
}

void Gateway::note_transfers(const ClientPtr& guest) {
  if (!std::exchange(guest->has_transfers, true)) transferring_.push_back(guest);
}

bool Gateway::advance() {
  if (!guests_.empty()) review_guests();
  if (reactor_.now() >= silence_due_) review_silence();
  bool has_work = !held_.empty() && review_held();
  if (reactor_.now() >= waiting_due_ && review_waiting()) has_work = true;
  const Time transfers_due = advance_transfers();
  for (const CallId id : std::exchange(abandoned_, {})) {
    machine_.cancel(id);
    has_work = true;
  }
  if (release_results()) has_work = true;
  due_ = std::min({silence_due_, waiting_due_, transfers_due,
                   held_.empty() ? kNever : held_.begin()->first,
                   departed_.empty() ? kNever : departed_.front().due});
  return has_work;
}

// The pieces of failed puts are kept for their repeats, but for all guests together within one
// limit. Those of the guest that has kept transferring for longest stay in any case.
Time Gateway::advance_transfers() {
  Time next = kNever;
  uint64_t kept_bytes = 0;
  for (const auto& weak : std::exchange(transferring_, {})) {
    const ClientPtr guest = weak.lock();
    if (!guest) continue;
    const Time due = guest->link.tick();
    guest->has_transfers = false;
    if (due != kNever) note_transfers(guest);
    next = std::min(next, due);
    const uint64_t own = guest->link.kept_bytes();
    if (own > 0 && kept_bytes > 0 && !has_room_to_keep(kept_bytes + own)) {
      guest->link.give_up_kept();
    } else {
      kept_bytes += own;
    }
  }
  if (charges_) {
    charges_->room.set(room_.bytes());
    charges_->kept.set(kept_bytes);
  }
  return next;
}

bool Gateway::has_room_to_keep(uint64_t bytes) const {
  return charges_ && bytes <= charges_->kept.limit();
}

// A guest that has calls under way is heard from, unless it has stopped.
void Gateway::dismiss_a_stopped_guest() {
  const auto stopped = std::ranges::find_if(guests_, [&](const ClientPtr& guest) {
    return guest->moving_bytes > 0 &&
           reactor_.now() > guest->connection->last_heard() + kGuestSilence;
  });
  if (stopped != guests_.end()) dismiss(*stopped);
}

void Gateway::hold(Client& guest, uint64_t number, uint64_t bytes) {
  guest.moving[number] += bytes;
  guest.moving_bytes += bytes;
  room_.take(guest.sharer, bytes);
}

void Gateway::release(Client& guest, uint64_t number) {
  const auto held = guest.moving.extract(number);
  if (!held) return;
  guest.moving_bytes -= held.mapped();
  free_room(guest.sharer, held.mapped());
}

void Gateway::free_room(const GuestRoom::Sharer& sharer, uint64_t bytes) {
  room_.give_back(sharer, bytes);
  if (bytes > 0 && !waiting_.empty()) waiting_due_ = reactor_.now();
}

void Gateway::renew_grant(const ClientPtr& guest) {
  take_grant_from(*guest);
  guest->grant = {write_ids_.issue(self_, view_().layout().size()).first, view_().epoch()};
  const WriteIdGrant grant = *guest->grant;  // A failed answer dismisses the guest.
  answer(guest, GatewayClock{reactor_.now().time_since_epoch()});
  answer(guest, grant);
}

// A range that has been reset takes no write under an earlier grant.
void Gateway::review_guests() {
  const View& view = view_();
  if (std::exchange(guests_reviewed_in_, view.epoch()) == view.epoch()) return;
  Epoch last_reset;
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    last_reset = std::max(last_reset, view.range(id).reset_in.value_or(Epoch{}));
  }
  for (const ClientPtr& guest : std::vector(guests_.begin(), guests_.end())) {
    if (view.has_replaced(guest->life)) stop_writes(*guest);
    if (guest->grant && guest->grant->granted_in < last_reset) renew_grant(guest);
    // Many storers may be leaving, and this one may go before the next beat.
    if (guest->beat && view.is_leaving(self_.rank)) answer_beat(guest, *guest->beat);
  }
}

// Returns whether a call was made.
bool Gateway::release_results() {
  bool has_work = false;
  for (; !departed_.empty() && departed_.front().due <= reactor_.now(); departed_.pop_front()) {
    for (Call& release : departed_.front().results.take_releases()) {
      const PendingCalls::Group unheard{.done = [](size_t, Outcome&&) {}, .is_machines = true};
      const CallId id =
          machine_.calls.add(release.op, std::make_shared<PendingCalls::Group>(unheard));
      machine_.submit(id, std::move(release), {});
      has_work = true;
    }
  }
  return has_work;
}

void Gateway::take_grant_from(Client& guest) {
  if (const auto grant = std::exchange(guest.grant, std::nullopt)) write_ids_.give_back(*grant);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the caller's may be the one in the list.
void Gateway::dismiss(ClientPtr guest) {
  if (!guest) return;
  if (guest->beat && thin_watch_ != nullptr) thin_watch_->on_parted(*guest->beat, reactor_.now());
  take_grant_from(*guest);
  if (!guest->results.is_empty()) {
    departed_.push_back({reactor_.now() + kTimeToExit, std::exchange(guest->results, {})});
  }
  for (const auto& [number, id] : std::exchange(guest->waits, {})) abandoned_.push_back(id);
  stop_writes(*guest);
  for (auto& [number, asked] : std::exchange(guest->asked, {})) stop_holding(*guest, asked);
  guest->moving.clear();
  guest->parked.clear();
  free_room(guest->sharer, std::exchange(guest->moving_bytes, 0));
  guests_.remove(guest);
}

}  // namespace holdfast::core
