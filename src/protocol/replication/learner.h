#pragma once

#include <absl/container/btree_set.h>

#include <string>

#include "protocol/replication/replica.h"
#include "protocol/replication/services.h"

namespace holdfast::core {

// The receiving end of a copy. It walks the table in order, tells the primary what it has, and is
// sent only what differs. An empty rank and one back from a pause take the same path.
class Learner {
 public:
  Learner(const Services& services, Replica& replica, Member primary, const CopyStart& start);
  Learner(const Learner&) = delete;
  Learner& operator=(const Learner&) = delete;
  ~Learner();

  void on(CopyPage&& page);
  void on_commit(const Entry& entry);
  void on_link_lost(Member peer);
  void on_page_lost();
  Time tick();

  // Both do nothing once the copy is done, as the rank may then be listed at any time.
  void give_up();
  void give_up_if_over();
  [[nodiscard]] bool done() const { return ask_.step == CopyStep::kDone; }
  [[nodiscard]] bool has_given_up() const { return ask_.step == CopyStep::kFull; }
  [[nodiscard]] uint32_t copy() const { return ask_.copy; }

 private:
  [[nodiscard]] bool is_copying() const { return ask_.step < CopyStep::kDone; }
  void prepare_ask(std::string from);
  [[nodiscard]] bool log_decides(const std::string& key) const;
  void note_recent(const CopyPage& page);
  void drop(const Fingerprint& fingerprint);
  [[nodiscard]] uint64_t bytes_to_come() const;

  const Services& services_;
  Replica& replica_;
  Member primary_;
  uint64_t whole_bytes_;  // What the range took at the primary.
  uint64_t had_bytes_;    // And here, when the copy began.
  bool is_home_;          // The range is here when all ranks are up.
  bool is_log_only_;      // As in CopyStart.
  Sequence first_;        // Likewise.
  Sequence own_first_;    // From where the view says that this rank has every write already.
  CopyAsk ask_;
  Time ask_at_;
  uint32_t asks_ = 0;   // For this page.
  bool is_urgent_;      // As the primary last said.
  Time contends_from_;  // A copy that kept to its rate does so once its page is late.
  Precedence::Claim claim_{services_.context.precedence};
  // Keys that the log has written since the ask was made. The page may be older than that
  // write, so for these keys the log decides.
  absl::btree_set<std::string> written_;
};

uint64_t repair_bytes(const CopyAsk& ask);
uint64_t repair_bytes(const CopyPage& page);

}  // namespace holdfast::core
