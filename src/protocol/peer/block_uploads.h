#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "protocol/pacing/node_line.h"
#include "protocol/transfer/block_sender.h"

namespace holdfast::core {

// The blocks that this rank is putting, its guests' included.
//
// Such a put has two steps. The upload brings the block to its holders or keepers, and changes
// nothing that a reader can see. The commit is a small write that names the upload, and is sent
// only while a call waits for it. So a call that ends before its commit has certainly not happened.
//
// An upload outlasts its call, and a repeat of the call goes on with it. It waits in the node's
// line before it begins. See journal/uploads.md.
class BlockUploads : private NodeLine::User {
 public:
  using Id = NodeLine::Id;  // Never 0.

  // A call that waits for an upload. `number` names it to the owner.
  struct Put {
    uint64_t number = 0;
    RangeId range;
    Time since;  // When it began, with its earlier tries.
    Time deadline;
  };

  // Sends the messages. A transfer is one try at an upload, under a write number of its own.
  // The methods may report events to this object.
  class Owner {
   public:
    virtual ~Owner() = default;
    // Returns the transfer's number. Its primary keeps it `until` then.
    virtual uint64_t begin_transfer(Id id, const Call& put, RangeId range, Time since,
                                    Time until) = 0;
    virtual void renew_transfer(uint64_t transfer, Time until) = 0;
    virtual void end_transfer(uint64_t transfer, bool was_committed) = 0;
    // False if the call has too little time left to hear the answer.
    virtual bool commit(uint64_t number, uint64_t transfer) = 0;
    // Both end the call.
    virtual void on_too_late(uint64_t number) = 0;
    virtual void on_waited_out(uint64_t number) = 0;
  };

  BlockUploads(const Context& context, const BlockSender& blocks, Owner& owner)
      : context_(context), blocks_(blocks), owner_(owner) {}

  // Finds the upload that an earlier try of the call has left, or makes one. `call` then shares its
  // value.
  Id add(Call& call, const Put& put);
  void on_call_ended(Id id, bool was_committed);
  // The primary lacked the upload, or it was late. The call waits again, under a new number.
  void on_commit_cancelled(Id id, uint64_t number);
  void on_uploaded(Id id);
  void on_primary_changed(Id id);
  void on_transfer_ended(Id id);
  void on_view();
  // Calls end `margin` before their deadlines, unless they have retry_for.
  Time tick(Duration margin);

  [[nodiscard]] const NodeLine& line() const { return line_; }
  [[nodiscard]] bool is_moving(Id id) const {
    return uploads_.at(id).transfer != 0 && share_moved(id) > 0;
  }
  [[nodiscard]] Value value_of_failed_put(std::string_view key) const;

 private:
  using Caller = std::pair<Member, uint32_t>;  // The guest's name or this rank's, and the thread.
  enum class Memory : uint8_t { kOfCall, kUnderWay, kCached };

  struct Upload {
    Call call;  // The last.
    Caller caller;
    Put put;  // Its number is 0 while no call waits, and its deadline is then when the last ended.
    uint64_t transfer = 0;
    Time due = kNever;  // As listed in due_.
    Memory memory = Memory::kOfCall;
    bool is_repeated = false;
    bool has_begun = false;      // Some transfer has.
    bool is_uploaded = false;    // As far as is known.
    bool must_renew = false;     // The primary has yet to hear of the present call.
    bool is_committing = false;  // The owner watches over the call meanwhile.
    bool was_committed = false;
    bool is_replaced = false;  // Its caller has gone on to something else.

    [[nodiscard]] bool is_wanted() const { return put.number != 0; }
  };

  [[nodiscard]] std::optional<Id> find_earlier_try(const Call& call) const;
  [[nodiscard]] Time replace_earlier_puts(const Call& call, Caller caller, Time since);
  [[nodiscard]] Time end_of(const Upload& upload) const;
  [[nodiscard]] static Precedence::Traffic traffic_of(const Upload& upload);
  void set_due(Id id, Upload& upload, Time due);
  void charge(Id id, Upload& upload, Memory memory);
  void stop_idling(Id id, const Upload& upload);
  Time look_at_due();
  void advance(Id id);
  Time advance_wanted(Id id, Upload& upload);
  void advance_idle(Id id, Upload& upload);
  void take_turn(Id id) override;
  [[nodiscard]] double share_moved(Id id) const override;
  void trim();

  const Context& context_;
  const BlockSender& blocks_;
  Owner& owner_;
  NodeLine line_{context_, Board::Line::kOutgoing};
  std::map<Id, Upload> uploads_;
  Duration margin_{};
  bool do_callers_repeat_ = false;  // As the last failed put has shown.
  absl::btree_set<Id> changed_;
  absl::btree_set<std::pair<Time, Id>> due_;
  // Those that no call waits for: by key, and by caller if that had no other call.
  absl::btree_set<std::pair<std::string, Id>> idle_;
  absl::btree_map<Caller, Id> idle_of_caller_;
  absl::btree_set<std::pair<bool, Id>> cached_;  // Of those, with has_begun first.
  MemoryAccount::Charge under_way_bytes_{context_.memory, MemoryAccount::Use::kUnderWay};
  MemoryAccount::Charge cached_bytes_{context_.memory, MemoryAccount::Use::kCached};
};

}  // namespace holdfast::core
