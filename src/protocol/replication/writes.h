#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string_view>

#include "protocol/replication/decide.h"
#include "protocol/replication/held_answers.h"
#include "protocol/replication/pipeline.h"
#include "protocol/replication/prefix_room.h"

namespace holdfast::core {

// Orders a primary's writes, each exactly once, and answers them when they commit. Every result
// goes through the log, so a conflict never rests on a write that might be lost.
class Writes {
 public:
  Writes(const Services& services, Replica& replica, Pipeline& pipeline, Generation generation,
         HeldAnswers* held = nullptr);

  // Whether the write is new. If not, it is answered now, or when it commits, or never.
  bool admit(Request& request);
  // The same question, with nothing answered.
  [[nodiscard]] bool is_new(const Request& request) const;
  [[nodiscard]] bool would_conflict(const Request& request) const;
  // Whether the system leaves this rank too little to keep the write's value even for a round.
  [[nodiscard]] bool lacks_memory_for(const Request& request) const;
  // Whether small writes must wait for the tail to commit.
  [[nodiscard]] bool is_backed_up() const;
  // Orders an admitted write. One that finds no room is left alone, and false is returned, unless
  // `room_is_fresh` and too little is about to be freed: then it is ordered as kFull, as is one
  // whose value is refused. One that needs a missing key is ordered as lost, or as cancelled.
  // One on a list below the floor is ordered as cancelled, with kBelowFloor.
  bool order(Request& request, bool room_is_fresh);
  // Commits the first entry of the tail, and answers it.
  void commit_next();
  void send_back();  // As in Primary.

 private:
  struct Asker {
    std::optional<ReturnPath> path;    // None if the entry was inherited.
    std::shared_ptr<const void> room;  // As in Request.
  };

  // Whether the write's result depends on a key that this rank, as a filler, does not have.
  [[nodiscard]] bool needs_missing_key(const Request& request) const;
  [[nodiscard]] bool has_lost_its_gateway(const Request& request) const;
  [[nodiscard]] bool predates_reset(const Request& request) const;
  [[nodiscard]] KeyState state_of(std::string_view key, Op op) const;
  [[nodiscard]] KeyState state_of(const Request& request) const {
    return state_of(request.key, request.op);
  }
  [[nodiscard]] bool replaces_dearer_block(const Request& request, const KeyState& current) const;
  [[nodiscard]] bool awaits_snapshot(const Request& request, const KeyState& current) const;
  [[nodiscard]] PrefixRoom::Write for_limits(const Request& request, const Entry& entry) const;
  [[nodiscard]] std::optional<WriteResult> refusal_for(const Request& request,
                                                       const Entry& entry) const;
  void decide_one(const Request& request, Version version, KeyState& current, Entry& entry) const;
  [[nodiscard]] Version version_of(const Entry& next, const KeyState& current) const;
  void decide_erase_all(const Request& request, Version version, Entry& entry) const;
  void answer(ReturnPath path, const WriteResult& result, bool may_be_head, bool is_settle);
  void index(Sequence sequence);
  void index_key(std::string_view key, Sequence sequence);
  void unindex_key(std::string_view key, Sequence sequence);

  const Services& services_;
  Replica& replica_;
  Pipeline& pipeline_;
  Generation generation_;
  HeldAnswers* held_;
  std::unique_ptr<PrefixRoom> prefix_room_;  // Null without limits.
  size_t inline_bytes_ = 0;                  // Of the tail.
  // Indexes of the tail. The keys point into it.
  absl::flat_hash_map<std::string_view, Sequence> newest_by_key_;
  absl::flat_hash_map<WriteId, Sequence> by_id_;
  // An earlier primary may have acknowledged a parcel in the tail, and the restore be over.
  absl::flat_hash_map<std::string, Item> inherited_items_;
  std::deque<Asker> askers_;  // One for each entry.
};

}  // namespace holdfast::core
