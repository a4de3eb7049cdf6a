#pragma once

#include <optional>

#include "protocol/replication/copy_source.h"
#include "protocol/replication/pipeline.h"

namespace holdfast::core {

// The sending end of one copy: answers each of a learner's asks with a page, as fast as the network
// carries it and the rank's repair rate allows. The learner joins the pipeline, and so can hold up
// calls, only once it has been sent the table. A filler is in the pipeline already.
class Copy {
 public:
  // An urgent copy goes before calls and other copies, and keeps to no rate. `first` and
  // `is_log_only` are as in CopyStart.
  Copy(const Services& services, const Replica& replica, Pipeline& pipeline, Term term,
       Member learner, uint32_t number, bool is_urgent, Sequence first = kWholeLog,
       bool is_log_only = false);
  Copy(const Copy&) = delete;
  Copy& operator=(const Copy&) = delete;
  ~Copy();

  [[nodiscard]] Member learner() const { return learner_; }
  [[nodiscard]] uint32_t number() const { return number_; }
  [[nodiscard]] bool done() const { return step_ == CopyStep::kDone; }
  [[nodiscard]] Sequence first() const { return source_.first(); }
  [[nodiscard]] bool is_log_only() const { return is_log_only_; }
  // Whether the learner has every write from first() on, in its table or its tail.
  [[nodiscard]] bool is_complete() const;
  // Since when the learner has not answered a CopyStart, or one page has been lost again and again.
  // Otherwise kNever.
  [[nodiscard]] Time stuck_since() const;

  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  void pause_until(Time time) { paused_until_ = time; }
  void on(CopyAsk&& ask);
  void on_commit(const Entry& entry) { source_.on_commit(entry); }
  void on_link_lost();
  Time tick();

 private:
  void start();
  void follow_log();
  [[nodiscard]] Time may_send_at();
  void send_page(size_t byte_limit);

  const Services& services_;
  const Replica& replica_;
  Pipeline& pipeline_;
  Term term_;
  Member learner_;
  uint32_t number_;
  bool is_urgent_;
  bool is_log_only_;
  CopySource source_;
  std::optional<Sequence> follows_after_;
  bool has_joined_ = false;  // It has confirmed a round since.
  Time start_again_at_ = kNever;
  Time silent_since_ = kNever;
  Time first_lost_at_ = kNever;  // Both of the current page.
  uint32_t losses_ = 0;

  // The furthest ask so far, and the whole of it if it is unanswered.
  CopyStep step_ = CopyStep::kRows;
  std::string from_;
  uint64_t first_ = 0;
  std::optional<CopyAsk> ask_;
  bool has_waited_for_rate_ = false;
  Time paused_until_ = Time::min();
  Time overdue_at_ = Time::min();  // The next page then goes however small the window is.
  bool was_offered_ = false;       // The page for that ask.

  Window::Ticket page_ = Window::kNoTicket;
  uint64_t page_bytes_ = 0;
  Precedence::Claim claim_{services_.context.precedence};
  // When the page contends with calls for the link. One that kept to the rate does once it is late.
  Time contends_from_ = kNever;
  // Once the learner confirms this round, it has applied the writes that the pages left out.
  uint64_t last_round_ = 0;
};

}  // namespace holdfast::core
