#pragma once

#include <string_view>

#include "base/memory_reserve.h"
#include "protocol/flow/sent_packets.h"
#include "wire/activity.h"
#include "wire/answer_part.h"
#include "wire/message.h"
#include "wire/start_messages.h"
#include "wire/stats.h"

namespace holdfast::core {

class Board;

// Everything that leaves the protocol. No method may call back into it.
class Host {
 public:
  virtual ~Host() = default;
  // Queues a message on lane_of(it), connecting if need be. `to` is never the sender itself.
  virtual void send(Member to, const Address& address, Envelope&& envelope) = 0;
  // Of the small lane.
  [[nodiscard]] virtual LinkState link_to(Member /*peer*/) const { return LinkState::kOpen; }
  // Lets a first dial to the peer, for what has just been sent, skip the budget for dials.
  virtual void expedite(Member /*peer*/) {}
  // When a byte from the peer last came, on either lane, if only as part of a message.
  [[nodiscard]] virtual Time last_heard(Member /*peer*/) const { return Time::min(); }
  // What the small lanes that are in use have sent since this was last called.
  virtual SentByPeer take_sent_packets() { return {}; }
  // Of this rank, whose own address this is. It takes some microseconds.
  virtual Activity activity(const Address& /*address*/) { return {}; }
  // Of this rank's machine, or empty if it cannot be told. It takes up to a millisecond or so.
  virtual ProcessorUse processor_use() { return {}; }
  // How much of their time a virtual machine's host has lately kept. This costs far less.
  virtual double stolen_share() { return 0; }
  // This rank's, which outlives the protocol, and that of a rank of its node. Either may be null.
  virtual Board* own_board() { return nullptr; }
  [[nodiscard]] virtual const Board* board_of(Member /*mate*/) const { return nullptr; }
  // What to add to this rank's time to get the time that its node's ranks use on their boards.
  [[nodiscard]] virtual Duration offset_of_node_clock() const { return {}; }
  // Whether the kernel says that a rank of this node waits for a processor or for memory.
  [[nodiscard]] virtual bool is_kept_waiting(Member /*mate*/) const { return false; }
  virtual void complete(CallId call, Outcome&& outcome) = 0;
  // The wait has heard "not yet" so late that it will end kTimeout, unless its value comes first.
  virtual void foresee_timeout(CallId /*wait*/) {}
  // More of a block has arrived for the read. It may still end with another value, or with none.
  virtual void foresee_part(CallId /*read*/, const AnswerPart& /*part*/) {}
  // Logs an event of the whole job. Only one rank logs each event.
  virtual void log(std::string_view line) = 0;
  // Answers Op::kSnapshot without blocking: starts writing the range, or says how that went.
  virtual Outcome snapshot(RangeId range, std::string_view description) = 0;
  [[nodiscard]] virtual SaveStats save_stats() const { return {}; }
  // The least to another machine, or 0. It is known from start-up, so no queue is part of it.
  [[nodiscard]] virtual Duration least_round_trip() const { return {}; }
  // For Op::kGuest.
  [[nodiscard]] virtual bool has_guest_vanished(uint64_t /*name*/) const { return false; }
  [[nodiscard]] virtual SpareMemory spare_memory() const { return {}; }
  [[nodiscard]] virtual bool hosts_working_ranks() const { return false; }  // Thin ones.
  // Whether the job's record, when last read, or a notice said that it has ended. Does not block.
  virtual bool job_has_ended() { return false; }
  // The ranks that the record listed then.
  virtual std::vector<Contact> contacts_on_record() { return {}; }
  // Notes it in the job's directory, without blocking. Repeat the call until it returns true.
  virtual bool put_on_record(const Thinning& /*thinning*/) { return true; }
  virtual bool put_on_record(const Lowering& /*lowering*/) { return true; }
  // Begins to read which processes have been restarted, by all that the job's directory has.
  virtual void read_restarts() {}
  // What the last such reading has found, once it is done.
  virtual std::optional<std::vector<Restart>> restarts_read() { return std::vector<Restart>{}; }
  // Whether this machine's kernel says that the process at `address` has ended. False for other
  // machines: a refused connection proves nothing, as firewalls refuse too.
  virtual bool has_exited(Member /*who*/, const Address& /*address*/, ListenerId /*listener*/) {
    return false;
  }
};

}  // namespace holdfast::core
