#pragma once

#include <map>

#include "testing/sim/cluster.h"

namespace holdfast::sim {

// Keeps a cut of every range, and reads each as slowly as a bad disk would have it. A range's next
// cut begins when the last has been read or lost. A cut that is read to its end, in whatever role
// its owner has by then, must have the rows that the range had when it was taken.
class SlowSnapshots {
 public:
  // `patience` is as in CutTerms. A megabyte of blocks counts as a page.
  SlowSnapshots(Cluster& cluster, Span time_per_page, Duration patience);
  void stop() { is_stopped_ = true; }
  [[nodiscard]] uint64_t saved() const { return saved_; }  // Cuts that were read to their end.

 private:
  struct Save {
    RangeId range;
    uint64_t attempt = 0;
    Member owner;
    Version cut = 0;
    // The rows still to come. Null if the range had changed before they could be noted.
    std::shared_ptr<std::map<std::string, Version>> unread;
  };

  void ask(const Save& save, Call call, std::function<void(const Outcome&)> then);
  void begin(const Save& save);
  void read(const Save& save, uint64_t position, const std::string& key);
  // Those from item `next` on. It has read `bytes` of blocks since it last waited.
  void read_blocks(const Save& save, const std::shared_ptr<const Page>& page, size_t next,
                   size_t bytes);
  void release(const Save& save);
  void note_rows(Save& save) const;
  static void check(const Save& save, const Page& page);

  Cluster& cluster_;
  Span time_per_page_;
  Duration patience_;
  bool is_stopped_ = false;
  uint64_t saved_ = 0;
};

}  // namespace holdfast::sim
