#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "protocol/replication/replica.h"

namespace holdfast::core {

// What the pages of one copy hold. Each key reaches the learner in one of three ways:
//
//   1. The walk through the table answers the learner's manifests with the rows that differ.
//   2. A key that is written after the walk has passed it, and before the learner follows the log,
//      is noted. Those changes are sent after the walk, and then the exactly-once records.
//   3. The log brings every later write, so the pages leave those out.
//
// A copy of only the keys that were written from some place on has no walk through the table.
// They are sent as changes, after the records, by a walk through the recent keys.
class CopySource {
 public:
  // `first` is as in CopyStart.
  CopySource(const Replica& replica, Sequence first) : replica_(replica), first_(first) {}

  [[nodiscard]] Sequence first() const { return first_; }

  void on_commit(const Entry& entry);  // Of each entry, until follow_log.
  [[nodiscard]] size_t changes() const { return written_.size(); }
  // The learner gets every write from the log that is not yet committed.
  // `base` is the version that sequence 0 would have in this generation.
  void follow_log(Version base, bool needs_records);
  [[nodiscard]] bool follows_log() const { return followed_from_.has_value(); }
  // Whether the pages may have left out a write.
  [[nodiscard]] bool relies_on_log(Version base) const;

  // Changes may be asked for only after follow_log.
  [[nodiscard]] CopyPage page_for(const CopyAsk& ask, size_t byte_limit);

 private:
  class PageBuilder;

  void note(const std::string& key);
  void add_rows(PageBuilder& builder, const CopyAsk& ask);
  void add_change(PageBuilder& builder, std::string_view key) const;
  void add_recent_keys(PageBuilder& builder, const RecentKeys& recent) const;
  void add_changes(PageBuilder& builder, const CopyAsk& ask) const;
  [[nodiscard]] bool comes_by_log(const Row& row) const;

  const Replica& replica_;
  Sequence first_;
  // The furthest that any page has reached. An older page may be the one that arrives.
  std::string walked_to_;
  bool walk_ended_ = false;
  absl::btree_set<std::string> written_;
  std::optional<Version> followed_from_;
  bool sends_recent_keys_ = false;
  // Both as they were then, so that a page that is sent again has the same places.
  std::vector<std::string> changes_;
  std::vector<OriginImage> records_;
};

}  // namespace holdfast::core
