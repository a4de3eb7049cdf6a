#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/replication/block_room.h"
#include "protocol/replication/ready_uploads.h"
#include "protocol/replication/stripes.h"

namespace holdfast::core {

// Turns the writes of blocks into writes of heads, as Staging does for whole copies. It names each
// stripe and chooses its keepers, and has the origin scatter the block or does so here.
//
// A stripe that lacks too many rows for the odds is begun again, for the keepers that answered.
// If the origin cannot reach enough even for promise 1, the block is pulled and scattered from
// here. If this rank cannot either, it is stored in whole copies. So is the block of a lone writer
// whose link is slow for its fragments. Rewrites codes those blocks later.
class CodedWrites {
 public:
  struct Write {
    Request request;
    BlockRoom::Ticket room;
    // For a block that is still at its origin: the offer, and what pulls it here after all.
    std::optional<BlockHandle> offer;
    std::function<void()> pull;
    bool is_optional = false;  // A rewrite of a block that is whole, or has its full margin.
  };

  // The stripe of a write that a ballot has cut short. Its scatter goes on while this lasts.
  struct Unfinished {
    std::string key;
    Head head;
    Epoch made_in;
    std::optional<StripeName> mends;
    std::shared_ptr<const Scatter> scatter;
    Time until;
  };

  CodedWrites(const Services& services, const Replica& replica, const Pipeline& pipeline,
              Stripes& stripes, Term term)
      : services_(services),
        replica_(replica),
        pipeline_(pipeline),
        stripes_(stripes),
        term_(term) {}

  // How blocks are coded now. Null if they are stored whole.
  [[nodiscard]] const CodeChoice* code();
  [[nodiscard]] bool has(WriteId id) const { return pending_.contains(id); }
  // Whether a try to scatter this block has lately been given up for whole copies.
  [[nodiscard]] bool was_too_slow(std::string_view key, uint32_t checksum) const;
  void add(Write&& write);
  // For a later attempt at an upload, which `source` has offered. False if that must be added.
  bool renew(const Request& upload, Member source, const std::function<void()>& pull);
  void on(Member from, Scattered&& scattered);
  void on_link_lost(Member peer);
  void send_back() {  // As in Primary.
    for (auto& [id, pending] : pending_) services_.replier.send_back(pending.request.path);
  }
  // Within a generation only the view's primary names and frees stripes. So those that one of its
  // terms has neither ordered nor dropped are as they were when its next term begins.
  [[nodiscard]] std::vector<Unfinished> unfinished() const;
  void adopt(std::vector<Unfinished>&& stripes);
  void give_up_idle();  // A keeper needs the room of the stripes that no call waits for.

  // Takes out the writes that have come to an end here. The value of each is its head, or the block
  // if it is to be stored whole, or refused. Those whose time is up are cancelled.
  std::vector<Request> take_ready();
  [[nodiscard]] Time due() const { return due_; }

 private:
  struct Stripe {
    Head head;
    Epoch made_in;
    Stripes::Hold hold;
    std::optional<StripeName> mends;  // As in KeepTerms.
  };
  struct Pending : Write {
    Stripe stripe;                           // Without a hold until the write has its room.
    Time began = kNever;                     // When the scatter did, or was last ordered.
    std::shared_ptr<const Scatter> scatter;  // If it runs here.
    std::optional<ScatterResult> result;
    bool is_slow = false;                 // Its origin has said so.
    bool is_set_aside = false;            // As in Stripes.
    uint32_t most_data_rows = kMostRows;  // Fewer, once it has met too many full keepers.
    std::optional<CodeChoice> narrower;   // Without the keepers that have left a stripe thin.
  };
  // The stripe of a write that was never ordered. A repeat of the write goes on with it.
  struct FailedTry {
    std::string key;
    Stripe stripe;
    Time until;
    std::shared_ptr<const Scatter> scatter;  // Only if it was adopted.
  };
  struct SlowTry {
    std::string key;
    uint32_t checksum = 0;
    Time until;
  };

  [[nodiscard]] bool can_be_full(const Head& head) const;
  [[nodiscard]] std::optional<CodeChoice> code_without_missing(const Pending& pending) const;
  [[nodiscard]] bool may_store_whole(const Pending& pending) const;
  [[nodiscard]] Stripe take_failed_try(const std::string& key, const Head& block);
  [[nodiscard]] Stripe new_stripe(const Pending& pending, const CodeChoice& choice);
  [[nodiscard]] KeepTerms terms_for(const Pending& pending) const;
  [[nodiscard]] bool may_code_wider(const Pending& pending) const;
  [[nodiscard]] bool ends_full(const Pending& pending) const;
  void set_aside(Pending& pending, bool is_aside);
  static void forget_stripe(Pending& pending);
  void begin(WriteId id, Pending& pending);
  bool begin_again(WriteId id, Pending& pending, std::vector<Request>& ready);
  void keep_for_repeat(Pending& pending);
  [[nodiscard]] bool is_better_whole(const Pending& pending) const;
  void turn_to_copies(Pending& pending, std::vector<Request>& ready);
  [[nodiscard]] bool has_lost_its_origin(const Pending& pending) const;
  void follow_scatter(WriteId id, Pending& pending);
  bool advance(WriteId id, Pending& pending, std::vector<Request>& ready);
  bool on_failed(WriteId id, Pending& pending, std::vector<Request>& ready);

  const Services& services_;
  const Replica& replica_;
  const Pipeline& pipeline_;
  Stripes& stripes_;
  Term term_;
  std::optional<Epoch> chosen_in_;
  std::optional<CodeChoice> choice_;
  std::optional<CodeChoice> lean_choice_;
  Time whole_until_ = Time::min();  // This rank has failed to reach enough keepers.
  std::map<WriteId, Pending> pending_;
  std::deque<FailedTry> failed_;  // Oldest first.
  std::deque<SlowTry> slow_;      // Likewise.
  std::vector<std::function<void()>> pulls_;
  Time due_ = kNever;
};

}  // namespace holdfast::core
