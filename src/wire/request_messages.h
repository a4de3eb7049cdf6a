#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <tuple>

#include "wire/block_handle.h"
#include "wire/call.h"

namespace holdfast::core {

// An origin checks on a wait that its primary holds this often, or less often if it has many.
inline constexpr Duration kWaitHold = std::chrono::seconds(1);
inline constexpr uint8_t kLongestHold = 16;  // In units of that.

// A deadline on its way to another rank, whose clock differs. Only waste depends on it, not safety.
struct TimeLeft {
  Duration span{};  // Zero if there is no deadline.
  HOLDFAST_FIELDS(span)

  static TimeLeft until(Time deadline, Time now) {
    return {deadline == kNever ? Duration{} : std::max(deadline - now, Duration(1))};
  }
  [[nodiscard]] Time from(Time now) const {
    return span <= Duration{} || span > std::chrono::years(100) ? kNever : now + span;
  }
};

enum class Sharing : uint8_t {
  kAllowed,  // Hops may merge the read with others.
  kCrowded,  // The same, and many ranks have been seen to read its key. See peer/crowds.h.
  kMerged,   // The origin is a hop that asks for several readers.
  kAlone,    // Many want its large answer, and each must be told whom to pull it from.
  kDirect,  // The same, but other readers have failed it, so it would rather pull from the primary.
  kLast = kDirect,
};

// Who may scatter or gather a call's block, if that is coded.
enum class Coder : uint8_t {
  kPrimary,
  kOrigin,
  kOriginAgain,  // It may have fragments from an earlier try.
  kLast = kOriginAgain,
};

// Who asked, and the way back.
struct ReturnPath {
  Member origin;
  uint64_t number = 0;                // With the origin, this names the call.
  absl::InlinedVector<Rank, 4> hops;  // Between the origin and here.
  uint64_t share = 0;                 // Names the read, where hops may merge it with others.
  // The most bytes that the origin's window has room for, in a write's value or in the answer. With
  // 0, any small value is welcome. A large value beyond it is pulled.
  uint32_t credit = 0;
  Sharing sharing = Sharing::kAllowed;
  // Set by the primary: for how long to send the range no heavy call. See Precedence.
  uint16_t rest_ms = 0;
  // The origin's own link to the primary is in doubt, so a large answer is to take the hops too.
  bool by_hops = false;
  Coder coder = Coder::kPrimary;
  uint32_t deputy = 0;  // Set by a leader that is not the view's primary: its ballot.
  bool is_hedge = false;
  HOLDFAST_FIELDS(origin, number, hops, share, credit, sharing, rest_ms, by_hops, coder, deputy,
                  is_hedge)

  [[nodiscard]] bool asks_alone() const { return sharing >= Sharing::kAlone; }

  // The same for two attempts only if one answer does for both. Each hop on the way may hold other
  // reads behind this one, until its answer passes there.
  using Way = std::tuple<Member, uint64_t, uint64_t, decltype(hops)>;
  [[nodiscard]] Way way() const { return {origin, number, share, hops}; }

  void ask_for_rest(Duration rest) {
    rest_ms = std::clamp<int64_t>(rest / std::chrono::milliseconds(1), rest_ms, UINT16_MAX);
  }
};

// A primary rewrites a block to change its fragments, and the key keeps its version. Such writes
// have this rank in their ID, which no origin or guest has.
inline constexpr Rank kRewriter{UINT32_MAX};
constexpr bool is_rewrite(const WriteId& id) { return id.origin.rank == kRewriter; }

enum class Hedge : uint8_t {
  kNone,
  kToFollower,  // An earlier attempt is late, so this one goes by another way to another holder.
  kToLeader,    // That holder has passed it on, and takes over unless it gets a SignOfLife.
  kLast = kToLeader,
};

// One attempt at a call, on its way through the buckets to `target`.
struct Request {
  ReturnPath path;
  Rank target;
  RangeId range;
  Generation generation;
  Op op = Op::kGet;
  std::string key;
  Value value;
  uint64_t argument = 0;
  uint64_t released = 0;  // The origin needs no result of its writes below this number.
  // For kWait: if the key is not newer, answer only once it is. The origin checks again after so
  // many kWaitHold.
  uint8_t hold = 0;
  std::optional<WriteId> guest;   // The write is a guest's, and so is `released`.
  Epoch epoch;                    // Of a write: the origin's.
  std::optional<GuestLife> life;  // As in Authorship.
  // The number of an upload of the origin's, or 0. See is_upload and is_commit.
  uint64_t upload = 0;
  Hedge hedge = Hedge::kNone;
  TimeLeft time_left;
  Time expires = kNever;   // By the clock of the rank that has the request. It is not sent.
  Duration age{};          // Of the call, when this left the last rank.
  Time began;              // Like `expires`.
  bool was_block = false;  // Until this rank cancelled it. It is not sent.
  bool is_staged = false;  // The followers have the value under the upload's ID. It is not sent.
  // A block's place in its primary's memory, which lasts as long as any copy of this. Not sent.
  std::shared_ptr<const void> room;
  HOLDFAST_FIELDS(path, target, range, generation, op, key, value, argument, released, hold, guest,
                  epoch, life, upload, hedge, time_left, age)

  // Between the clock of the rank that has the request, and what travels.
  void note_departure(Time now) {
    time_left = TimeLeft::until(expires, now);
    age = now - began;
  }
  void note_arrival(Time now) {
    expires = time_left.from(now);
    began = now - std::clamp<Duration>(age, {}, std::chrono::years(100));
  }

  // Whether a write's value is pulled and staged, and so can be cancelled until it is everywhere.
  [[nodiscard]] bool is_block() const {
    return value.is_block() || (value.large() && value.size() > path.credit);
  }

  // An upload only brings a block to its holders or keepers. It has a write's number, but the only
  // entry that it can get is its own cancellation.
  [[nodiscard]] bool is_upload() const {
    return op != Op::kSettle && upload == path.number && upload != 0;
  }
  // A commit is a write with no value of its own. Its primary takes that from the upload.
  [[nodiscard]] bool is_commit() const {
    return op != Op::kSettle && upload != path.number && upload != 0;
  }
  // Whether any leader may serve it. All else waits for the view's primary.
  [[nodiscard]] bool is_small_call() const {
    return (op <= Op::kAdd || op == Op::kSettle) && !value.large() &&
           (upload == 0 || op == Op::kSettle);
  }
  [[nodiscard]] WriteId upload_id() const { return {path.origin, upload}; }

  // Makes sure that a write which is too late never happens, and has that answered.
  void cancel() {
    was_block = was_block || is_block();
    op = Op::kSettle;
    value = {};
    room.reset();
  }

  [[nodiscard]] Duration hold_time() const { return std::min(hold, kLongestHold) * kWaitHold; }
  [[nodiscard]] WriteId write_id() const {
    return guest.value_or(WriteId{path.origin, path.number});
  }
};

enum class Verdict : uint8_t {
  kAnswered,
  kRefused,    // This attempt is over. That says nothing of other attempts.
  kOversize,   // The answer is beyond the credit, or large and merged. Outcome::number is its size.
  kStreaming,  // The answer is large, and follows on a direct link.
  kHeld,       // The request waits at a hop for room at its range, and is answered in time.
  kDropped,    // This attempt at writing a block will never be ordered. The answer follows.
  kNeedsRound,  // A walk cannot answer this get, so it must go to the primary.
  kImpassable,  // The same, as a link or a board is missing that other walks need too.
  kUploaded,    // The upload is complete, and waits for a commit.
  kMoved,       // Another holder leads now, so the call is to be sent again at once.
  kHedgeTaken,  // A follower sees to this hedge, so another would only add to the load.
  kLast = kHedgeTaken,
};

struct Reply {
  ReturnPath path;
  Verdict verdict = Verdict::kAnswered;
  Outcome outcome;
  std::optional<BlockHandle> block;  // In place of the outcome's value.
  bool is_carried = false;           // The block is offered to this reply's receiver, even a hop.
  HOLDFAST_FIELDS(path, verdict, outcome, block, is_carried)
};

}  // namespace holdfast::core
