#pragma once

#include <map>
#include <set>

#include "protocol/replication/coded_writes.h"

namespace holdfast::core {

// Rebuilds a range's blocks, one at a time: it gathers each and writes it again, in the code that
// suits the view, or in whole copies if none does. The key keeps its version, and the rewrite has
// no effect if the key has been written meanwhile.
class Rewrites {
 public:
  using AskForRoom = std::function<BlockRoom::Ticket(const Request&)>;

  Rewrites(const Services& services, const Replica& replica, Stripes& stripes, CodedWrites& writes,
           Term term, AskForRoom ask_for_room);

  // Something waits for this block, so it goes first, whether or not it seems to need it.
  void hurry(StripeName name);
  // Whether its last rewrite has failed, for want of room or of fragments, or none can be made.
  [[nodiscard]] bool has_failed(StripeName name) const {
    return !takes_writes_ || failed_.contains(name);
  }

  void on_commit(const Entry& entry);
  Time tick();
  // Whether a rewrite has ended since then.
  [[nodiscard]] bool is_between_blocks() const {
    return takes_writes_ && job_ && !job_->gather && job_->write.expired();
  }

 private:
  // By the margin that a block has left. The first two keep to no budget and no rate. A block with
  // a wider margin than these is left as it is.
  enum class Urgency : uint8_t {
    kAwaited,
    kCritical,    // Two more crashes could lose it, or it is unsafe without a leaving keeper.
    kUnsafe,      // Even if the keepers that have lately fallen silent return.
    kThin,        // It is outside the odds, even then. It is paced like kUnsafe.
    kInDoubt,     // It is one of those three, unless those keepers return.
    kImprovable,  // A third fault after two could lose it. Or it is whole and could be coded.
    kNarrow,      // More keepers could share it, or it could take less of each.
    kOutOfReach,  // It can be gathered only if suspended keepers answer.
  };
  static constexpr bool is_optional(Urgency urgency) {
    return urgency == Urgency::kImprovable || urgency == Urgency::kNarrow;
  }
  struct Need {
    Urgency urgency;
    uint32_t spare_rows = 0;
    std::string key;

    auto operator<=>(const Need&) const = default;
  };
  struct Job {
    Need need;
    Version version = 0;
    std::optional<StripeName> stripe;  // None for a whole block.
    std::shared_ptr<const Gather> gather;
    Stripes::Hold hold;
    std::weak_ptr<const void> write;  // It lasts until the write has committed or been given up.
    Stripes::Hold notice;
  };

  [[nodiscard]] bool lasts_until(Time end);
  [[nodiscard]] bool is_present(Member keeper);
  [[nodiscard]] bool fail_in_turn(const Head& head, RowSet present) const;
  [[nodiscard]] RowSet rows_lately_silent(const Head& head, Duration span);
  [[nodiscard]] std::optional<Urgency> danger_to(const Head& head, RowSet present, RowSet hopeful);
  [[nodiscard]] RowSet hopeful_rows(const Head& head, RowSet present);
  [[nodiscard]] bool lacks_slack(const Head& head, RowSet rows) const;
  [[nodiscard]] std::optional<Need> need_of(const Row& row);
  [[nodiscard]] std::optional<Urgency> gain_from(const CodeChoice& choice, const Head& head,
                                                 RowSet rows);
  [[nodiscard]] std::optional<Need> need_of(StripeName name);
  void consider(StripeName name);
  Time rescue_last_copies();
  void on_view();
  void scan_heads();
  void scan_whole_blocks();
  [[nodiscard]] Time ready_at(Urgency urgency) const;
  Time begin_next();
  void write(Job& job, const Value& block);
  void keep_and_write(Job& job, Head head, const Value& block);
  [[nodiscard]] bool advance(Job& job);
  void end(const Job& job);

  const Services& services_;
  const Replica& replica_;
  Stripes& stripes_;
  CodedWrites& writes_;
  Term term_;
  AskForRoom ask_for_room_;

  std::optional<Epoch> epoch_;
  uint64_t denials_ = 0;  // As in Stripes, at the last look.
  bool takes_writes_ = true;
  std::vector<StripeName> committed_;  // Since the last tick.
  // Work that can wait leaves keepers until then to list the rows that they delivered late.
  Time improve_from_;
  Time scan_at_ = kNever;
  std::optional<StripeName> scan_from_;
  Time walk_at_ = kNever;
  std::optional<std::string> walk_from_;

  std::set<Need> line_;
  std::set<StripeName> hurried_;
  std::set<StripeName> failed_;
  std::optional<Job> job_;
  uint64_t last_number_ = 0;
  uint32_t failures_ = 0;  // In a row.
  Time paused_until_ = Time::min();
  Time rests_until_ = Time::min();  // Unless the block is critical.
  Time due_since_;                  // The line has not been empty since.
  Time unsafe_since_;               // It has had an unsafe or thin block since.
};

}  // namespace holdfast::core
