#pragma once

#include <functional>
#include <map>

#include "protocol/coding/coding.h"
#include "protocol/peer/origin.h"

namespace holdfast::core {

// The blocks that this rank is getting, its guests' included. They wait in the node's line once
// their primaries have answered, as only then are their sizes known.
//
// The gather of a coded block outlasts its call. A repeat of the call reads the head again, and
// goes on with the gather only if that names the same stripe. So the answer is never older than the
// call. The pull of a whole block ends with its call, and the receiver keeps its pieces for a
// repeat.
class BlockDownloads : private NodeLine::User {
 public:
  using OnReply = std::function<void(Reply&&)>;

  BlockDownloads(const Context& context, BlockReceiver& receiver, Coding& coding, Origin& origin,
                 OnReply on_reply)
      : context_(context),
        receiver_(receiver),
        gathers_(coding.gathers),
        line_(coding.incoming_line),
        origin_(origin),
        on_reply_(std::move(on_reply)) {}

  // Both take an answer to one of this rank's reads: one whose value is a head, or is only offered.
  void gather(Reply&& reply);
  void pull(Reply&& reply);
  Time tick();

 private:
  using Id = NodeLine::Id;
  struct Gathering {
    Head head;
    std::map<uint64_t, Reply> calls;       // Those that wait, by number.
    std::shared_ptr<const Gather> gather;  // Once it has had its turn.
    Time wanted_at;                        // When a call last waited.
  };
  struct Pulling {
    Reply reply;
    uint32_t received = 0;
  };

  [[nodiscard]] bool is_too_late(Id id, uint64_t number);
  void turn_away(Reply&& reply);
  void take_turns();
  void take_turn(Id id) override;
  [[nodiscard]] double share_moved(Id id) const override;

  void watch(const Gathering& gathering);
  [[nodiscard]] Reply ending_of(const Gathering& gathering, Reply&& reply) const;
  bool advance(Id id, Gathering& gathering);
  void take_turn(Id id, Gathering& gathering);

  [[nodiscard]] bool needs_turn(const BlockHandle& block, const Origin::Read& read) const;
  void fetch(Reply reply, Id id);
  void take_turn(Id id, Pulling& pulling);
  void release(const BlockHandle& block) const;

  const Context& context_;
  BlockReceiver& receiver_;
  Gathers& gathers_;
  NodeLine& line_;
  Origin& origin_;
  OnReply on_reply_;
  std::map<Id, Gathering> gatherings_;
  std::map<StripeName, Id> ids_;  // Of those.
  std::map<Id, Pulling> pullings_;
  std::vector<Reply> ended_;  // Until the next tick.
  Time due_ = kNever;
  // Of the gathers that no call waits for.
  MemoryAccount::Charge idle_bytes_{context_.memory, MemoryAccount::Use::kUnderWay};
};

}  // namespace holdfast::core
