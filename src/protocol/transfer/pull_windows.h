#pragma once

#include <map>
#include <memory>
#include <optional>

#include "protocol/flow/window.h"
#include "protocol/transfer/transfer_host.h"
#include "wire/block_handle.h"

namespace holdfast::core {

// The windows under which a receiver pulls. Senders on other nodes share one, as they share the
// receiver's port. Those on its own node have another, as their speed says nothing of that port.
//
// A sender that is slow by itself would keep the shared window full, and the port idle. So while
// one block holds that window for long, the sender of a waiting one is asked for an empty piece. If
// that comes much sooner than the pieces do, their queue is not at this port, and their sender's
// node gets a window of its own. See journal/bugs/112-slow-writer-holds-the-window.md.
class PullWindows {
 public:
  struct Entry {
    Window window;
    bool is_full = false;  // In this pass.
    Time needed_until;
  };
  using Ptr = std::shared_ptr<Entry>;

  // `sharers` processes use this one's port, itself included.
  PullWindows(TransferHost& host, uint32_t sharers, const Lateness& lateness);

  [[nodiscard]] const Ptr& of(Member source) const;
  [[nodiscard]] const Ptr& of_peers(Member source) const;  // Its window, unless it is set apart.
  [[nodiscard]] bool is_shared(Member source) const { return of(source) == far_; }
  [[nodiscard]] bool waits_for_processor() const {
    return lateness_.at(host_.now()) > 2 * kLeastQueueDelay;
  }
  // Of a pull to another node that meets no queue.
  [[nodiscard]] Duration round_trip() const;
  void begin_pass(bool is_urgent);
  Time review();  // As in Window.

  // An empty piece of `waiting` has been asked for, while `suspect` held the shared window.
  void on_test_sent(BlockId waiting, Member suspect);
  void on_empty_piece(BlockId block);
  [[nodiscard]] bool is_testing() const;
  void on_still_slow(Member source);  // A block from it has been under way for long.

 private:
  struct Test {
    BlockId block;
    Member suspect;
    Time sent;
  };

  [[nodiscard]] Ptr make() const;
  void for_each(const auto& visit);

  TransferHost& host_;
  uint32_t sharers_;
  const Lateness& lateness_;
  std::shared_ptr<BaseDelays> bases_ = host_.make_bases();
  Ptr far_ = make();
  Ptr near_ = make();
  std::map<NodeId, Ptr> slow_;
  std::optional<Test> test_;
};

}  // namespace holdfast::core
