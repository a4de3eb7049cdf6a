#pragma once

#include <deque>
#include <list>
#include <map>

#include "node/guest/answer_parts.h"
#include "node/guest/guest_link.h"
#include "node/guest/guest_presence.h"
#include "node/guest/guest_room.h"
#include "node/guest/guest_write_ids.h"
#include "node/guest/kept_results.h"
#include "node/guest/thin_watch.h"
#include "node/runtime/loop.h"
#include "protocol/flow/memory_account.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {

// A rank's service to its guests: it makes their calls, and hands out names for their writes.
//
// A guest keeps its small calls within its allowance. A call with a large value or answer waits
// here until there is room for that, which all guests share. A call for a range that does not serve
// waits here too, and takes none of that room.
//
// A write is begun only while its guest is known to run, and is settled at its range once the guest
// has gone. Otherwise it could land long afterwards, over what the guest's restart has written.
// A restarted member's calls wait until a view has its life, which shuts out its predecessors.
class Gateway {
 public:
  // `is_out` says that this rank has ended while the job may run on. Its outcomes would then pass
  // for the job's, so guests are dropped unanswered, and move on as they do after a crash.
  Gateway(Machine& machine, const Reactor& reactor, const Member& self,
          std::function<bool()> is_out, std::function<bool()> job_ended,
          std::function<Progress()> launched, std::function<const View&()> view)
      : machine_(machine),
        reactor_(reactor),
        self_(self),
        is_out_(std::move(is_out)),
        job_ended_(std::move(job_ended)),
        launched_(std::move(launched)),
        view_(std::move(view)) {}

  // `memory` is charged for the guests' values, and must outlive this.
  void adopt(ConnectionPtr connection, MemoryAccount& memory);
  void tell_of_thin_ranks(ThinWatch& watch) { thin_watch_ = &watch; }  // It must outlive this.
  // Does what must not be done from within the machine. Returns whether that has work again.
  bool advance();
  // When to advance again at the latest.
  [[nodiscard]] Time due() const { return due_; }
  [[nodiscard]] bool has_guest_vanished(uint64_t name) const;
  void announce_end();  // Of the job.
  void close();

 private:
  struct Asked {
    GuestCall request;
    Time began;
    Time deadline;
    bool is_held = false;
    bool is_fetching = false;
  };
  struct Made {
    uint64_t number = 0;
    Op op = Op::kGet;
    uint64_t reserved = 0;
    bool waits = false;
    bool is_repeated = false;
    Value block;  // A write's.
  };
  struct Client {
    Client(const Reactor& reactor, ConnectionPtr own, const GuestRoom::Sharer& own_sharer)
        : sharer(own_sharer),
          connection(std::move(own)),
          link(reactor, *connection, GuestLink::End::kGateway) {}

    [[nodiscard]] bool has_calls() const {
      return !waits.empty() || !writes.empty() || !asked.empty() || !moving.empty();
    }

    GuestRoom::Sharer sharer;
    ConnectionPtr connection;
    GuestLink link;
    uint64_t name = 0;  // See Op::kGuest.
    bool has_transfers = false;
    Time joining_until;  // A restarted rank keeps its place from one step of its join to the next.
    Time asked_to_move = kNever;
    std::optional<WriteIdGrant> grant;
    std::optional<GuestLife> life;
    std::optional<ThinBeat> beat;  // The last, if it is a thin rank.
    std::optional<Epoch> has_contacts_of;
    bool is_probed = false;  // See review_silence.
    GuestPresence presence;
    KeptResults results;
    absl::btree_set<uint64_t> parked;  // Writes in `asked` that wait for word that it runs.
    // These four are by the guest's numbers.
    absl::flat_hash_map<uint64_t, CallId> waits;
    absl::flat_hash_map<uint64_t, CallId> writes;    // Those with retry_for.
    absl::flat_hash_map<uint64_t, Asked> asked;      // And not made yet.
    absl::flat_hash_map<uint64_t, uint64_t> moving;  // The sizes of values in either direction.
    uint64_t moving_bytes = 0;
    size_t held_calls = 0;
    uint64_t unread_bytes = 0;  // At most so much of small answers is still to be sent.
  };
  using ClientPtr = std::shared_ptr<Client>;
  struct Charges {
    explicit Charges(MemoryAccount& memory)
        : room(memory, MemoryAccount::Use::kUnderWay), kept(memory, MemoryAccount::Use::kCached) {}

    MemoryAccount::Charge room;
    MemoryAccount::Charge kept;
  };
  struct Departed {
    Time due;
    KeptResults results;
  };
  struct Waiting {
    std::weak_ptr<Client> guest;
    uint64_t number;
  };

  bool free_a_place();
  void on_packet(const ClientPtr& guest, Packet&& packet);
  void answer_beat(const ClientPtr& guest, const ThinBeat& beat);
  void review_presence(const ClientPtr& guest);
  void review_silence();
  void stop_writes(Client& guest);
  void note_transfers(const ClientPtr& guest);
  Time advance_transfers();
  [[nodiscard]] bool has_room_to_keep(uint64_t bytes) const;
  void dismiss_a_stopped_guest();
  void hold(Client& guest, uint64_t number, uint64_t bytes);
  void release(Client& guest, uint64_t number);
  void free_room(const GuestRoom::Sharer& sharer, uint64_t bytes);
  void renew_grant(const ClientPtr& guest);
  void review_guests();
  bool release_results();
  void take_grant_from(Client& guest);
  void dismiss(ClientPtr guest);

  // In gateway_calls.cpp.
  void on_call(const ClientPtr& guest, GuestCall&& request);
  void take_in(const ClientPtr& guest, GuestCall&& request);
  void turn_down(const ClientPtr& guest, const GuestCall& request, Status status);
  [[nodiscard]] bool may_lack_key(const Call& call) const;
  void stop_holding(Client& guest, Asked& asked);
  [[nodiscard]] bool is_down(const GuestCall& request) const;
  Asked take(Client& guest, uint64_t number);
  void refuse(const ClientPtr& guest, uint64_t number, Status status);
  bool review_held();
  void await_room(const ClientPtr& guest, uint64_t number);
  bool review_waiting();
  void admit(const ClientPtr& guest, uint64_t number);
  void on_value(const ClientPtr& guest, uint64_t number, const Value& value, bool has_arrived);
  void on_done(Client& guest, uint64_t number);
  void park(Client& guest, Asked&& asked, uint64_t reserved);
  void submit_parked(const ClientPtr& guest);
  void submit(const ClientPtr& guest, Asked&& asked, uint64_t reserved);

  // In gateway_answers.cpp.
  void on_outcome(const ClientPtr& guest, const Made& made, OfferedParts* parts, Outcome&& outcome);
  [[nodiscard]] bool has_room_for(const Client& guest, uint64_t bytes, uint64_t reserved) const;
  void pass_part(const ClientPtr& guest, uint64_t number, OfferedParts& parts,
                 const AnswerPart& part, uint64_t reserved);
  bool finish_parts(const ClientPtr& guest, uint64_t number, OfferedParts& parts, Outcome& outcome);
  void pass_value(const ClientPtr& guest, GuestOutcome&& reply, uint64_t reserved);
  void answer(const ClientPtr& guest, const Packet& packet);

  Machine& machine_;
  const Reactor& reactor_;
  const Member& self_;
  std::function<bool()> is_out_;
  std::function<bool()> job_ended_;
  std::function<Progress()> launched_;
  std::function<const View&()> view_;
  ThinWatch* thin_watch_ = nullptr;
  GuestWriteIds write_ids_;
  Epoch guests_reviewed_in_;
  std::optional<Epoch> contacts_in_;
  std::vector<Contact> contacts_;  // For thin ranks, which may have no record to read.
  std::deque<uint64_t> vanished_;  // The names of guests whose connections ended, oldest first.
  std::list<ClientPtr> guests_;
  uint64_t last_serial_ = 0;
  std::vector<Waiting> waiting_;       // For room, oldest first.
  std::multimap<Time, Waiting> held_;  // By deadline.
  uint64_t held_bytes_ = 0;
  Epoch held_in_;
  std::vector<std::weak_ptr<Client>> transferring_;
  Time due_ = kNever;
  Time silence_due_ = kNever;
  Time waiting_due_ = kNever;
  std::vector<CallId> abandoned_;  // Waits and writes.
  std::deque<Departed> departed_;
  GuestRoom room_;  // Taken by values that move, and by calls that have been made.
  std::optional<Charges> charges_;
};

}  // namespace holdfast::core
