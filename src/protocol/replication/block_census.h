#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/replication/stripes.h"

namespace holdfast::core {

// Counts a range's coded blocks by how well they would survive, and so tells which keepers they
// need. It counts a few at a time: in each view, after writes, and often while any is in trouble. A
// head is safe when it is ordered, so one that a count misses needs no keeper that is leaving or
// suspended.
class BlockCensus {
 public:
  BlockCensus(const Services& services, const Replica& replica, Pipeline& pipeline,
              const Stripes& stripes, RangeId range)
      : services_(services),
        replica_(replica),
        pipeline_(pipeline),
        stripes_(stripes),
        range_(range) {}

  void on(Member from, const NeedQuery& query);
  void on_commit(const Entry& entry);
  Time tick();
  void add_to(BlockStats& stats) const;

 private:
  struct Count {
    Epoch epoch;  // When it began.
    uint64_t denials = 0;
    BlockStats blocks;
    std::map<Member, KeeperNeed> needs;
    StripeName next;
    Sequence committed = 0;
    std::map<std::string, Version> lost;  // Kept up to date by every commit.
    std::set<Member> vital;               // Some block is out of reach unless they are up.
  };
  struct Question {
    NeedQuery query;
    uint64_t round = 0;
  };

  [[nodiscard]] bool is_current() const;
  [[nodiscard]] Time next_count_at() const;
  void begin();
  void note_spare_rows(const Head& head, BlockStats& blocks) const;
  void count(const Head& head, Fingerprint row, Count& count) const;
  [[nodiscard]] bool count_some(Count& so_far) const;  // Returns whether that was all.
  [[nodiscard]] bool lacks_heads() const;
  void reply(Member to, const NeedQuery& query, KeeperNeed need) const;
  [[nodiscard]] std::optional<KeeperNeed> answer_to(Member from, const Question& question) const;

  const Services& services_;
  const Replica& replica_;
  Pipeline& pipeline_;
  const Stripes& stripes_;
  RangeId range_;
  std::optional<Count> last_;
  std::optional<Count> under_way_;
  Time rested_at_ = Time::min();                             // From the last count.
  Time first_commit_at_;                                     // Since then.
  std::map<std::pair<Member, Member>, Question> questions_;  // By who asks, and about whom.
};

}  // namespace holdfast::core
