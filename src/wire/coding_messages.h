#pragma once

#include <variant>

#include "wire/block_handle.h"
#include "wire/head.h"
#include "wire/replication_messages.h"

namespace holdfast::core {

struct FragmentName {
  StripeName stripe;
  uint8_t row = 0;

  auto operator<=>(const FragmentName&) const = default;
  HOLDFAST_FIELDS(stripe, row)
};

// A fragment is pulled as any block is. Its ID follows from its name, so it needs no offer.
inline constexpr uint64_t kFragmentBit = uint64_t{1} << 63;
constexpr bool is_fragment(BlockId id) { return (id.number & kFragmentBit) != 0; }
constexpr BlockId block_of(FragmentName name) {
  return {name.stripe.maker, kFragmentBit | name.stripe.serial << 8 | name.row};
}
constexpr FragmentName fragment_of(BlockId id) {
  return {{id.first_sender, (id.number & ~kFragmentBit) >> 8}, static_cast<uint8_t>(id.number)};
}

// What the primary has each keeper of a new stripe told.
struct KeepTerms {
  RangeId range;
  Epoch made_in;                     // The primary's view when it named the stripe.
  uint32_t replaced_bytes = 0;       // What a keeper frees once the write has committed,
  RowSet replacing;                  // if it has one of these rows.
  bool may_use_repair_room = false;  // Beyond the part of the budget that is for user data.
  bool is_rewrite = false;
  bool may_leave_out_full = false;  // Keepers, so long as the stripe is safe without them.
  // An earlier stripe of the same block and data rows. A keeper that has its row there needs no
  // bytes.
  std::optional<StripeName> mends;
  HOLDFAST_FIELDS(range, made_in, replaced_bytes, replacing, may_use_repair_room, is_rewrite,
                  may_leave_out_full, mends)
};

// Coder to keeper. The coder is the rank that has the whole block: the primary or the origin.
struct Keep {
  FragmentName name;
  KeepTerms terms;
  uint32_t size = 0;  // These three are as in BlockHandle.
  uint32_t kept = 0;
  uint32_t checksum = 0;
  Value bytes;  // If there are none, the keeper pulls them.
  HOLDFAST_FIELDS(name, terms, size, kept, checksum, bytes)
};

// Another result may follow kWaiting, which only shows that the keeper runs. kSeemsFull is the
// same, but kFull is likely to follow.
enum class KeepResult : uint8_t { kKept, kWaiting, kSeemsFull, kFull, kLast = kFull };

struct Kept {
  FragmentName name;
  KeepResult result = KeepResult::kKept;
  HOLDFAST_FIELDS(name, result)
};

// Primary to origin, in place of pulling the block that it has offered: be the coder.
struct ScatterOrder {
  Term term;
  WriteId id;
  BlockId block;
  Head head;  // Without checksums.
  KeepTerms terms;
  bool is_repeat = false;  // Keepers may have their fragments from an earlier try.
  TimeLeft time_left;
  HOLDFAST_FIELDS(term, id, block, head, terms, is_repeat, time_left)
};

// kSlow is only advice, as in Scatter::is_slower_than_copies. The scatter goes on until its stripe
// is dropped. kThin is a stripe at Level::kThin, whose other keepers are not worth waiting for.
enum class ScatterResult : uint8_t { kSafe, kFull, kFailed, kSlow, kThin, kLast = kThin };

struct Scattered {
  Term term;
  WriteId id;
  Head head;
  ScatterResult result = ScatterResult::kSafe;
  HOLDFAST_FIELDS(term, id, head, result)
};

// In an Inventory: the keeper lacks its row of that stripe, and will never store it.
inline constexpr uint8_t kRenouncedRow = UINT8_MAX;

// Keeper to primary: some of its fragments of the range, none from a later generation.
struct Inventory {
  Term term;
  uint64_t number = 0;  // With neither this nor names, it only shows that the keeper runs.
  std::vector<FragmentName> names;
  bool lacks_room = false;      // So stripes that are kept only in case they are of use should go.
  bool holds_too_much = false;  // Even without those, so cuts should give way.
  bool is_out_of_turn = false;  // So the next may wait for a round of the background budget.
  HOLDFAST_FIELDS(term, number, names, lacks_room, holds_too_much, is_out_of_turn)
};

// Primary to keeper: these stripes will never be needed again. Nothing else frees a fragment.
struct Drop {
  RangeId range;
  std::vector<StripeName> names;
  uint64_t inventory = 0;          // The one that this answers, if any.
  std::vector<StripeName> stored;  // Those of its stripes whose heads are committed.
  // Blocks that are lost unless the keeper has its row. It lists that, or renounces it for good.
  std::vector<StripeName> missed;
  // These are no live data, but a cut, a reader or the repeat of a failed put may need them.
  std::vector<StripeName> held;
  bool knows_all = false;  // The primary could judge every name of the inventory.
  HOLDFAST_FIELDS(range, names, inventory, stored, missed, held, knows_all)
};

// Primary to keeper: send what the excerpt takes of the block's bytes from `begin` until `end`.
struct CutFragment {
  uint64_t number = 0;
  FragmentName name;  // The data row that has those bytes.
  Value excerpt;
  uint32_t begin = 0;
  uint32_t end = 0;
  uint32_t block_bytes = 0;
  bool is_bulk = false;  // The answer's lane.
  HOLDFAST_FIELDS(number, name, excerpt, begin, end, block_bytes, is_bulk)
};

struct FragmentExcerpt {
  uint64_t number = 0;
  bool is_bulk = false;
  Value bytes;  // None if the keeper lacks the fragment, or the memory.
  HOLDFAST_FIELDS(number, is_bulk, bytes)
};

// What a range's blocks need of a keeper that is leaving or suspended.
enum class KeeperNeed : uint8_t {
  kNone,
  kForSafety,          // Some would not survive every promised fault without it.
  kUnlessLeaversStay,  // Some could not be read from those that stay, or began to leave after it.
  kForReads,           // Some could not be read from all that are up.
  kUnknown,
  kLast = kUnknown,
};

// Set while a filler's reserves are asked in turn about the older blocks.
struct NeedRelay {
  Member asker;
  Sequence first = 0;  // Where the part of the log begins that the receiver has.
  HOLDFAST_FIELDS(asker, first)
};

// To a primary, which answers by view `since` or a later one.
struct NeedQuery {
  Term term;
  Member keeper;
  Epoch since;
  std::optional<NeedRelay> relay;
  // It asks only whether some block would be out of reach if the keeper were not up. The answer,
  // kForReads or kNone, may soon be out of date, so no fragment is given up on it.
  bool is_for_dispute = false;
  HOLDFAST_FIELDS(term, keeper, since, relay, is_for_dispute)
};

struct NeedAnswer {
  NeedQuery query;
  KeeperNeed need = KeeperNeed::kUnknown;
  HOLDFAST_FIELDS(query, need)
};

// Reader to keeper: the fragment was far later than others, so it has been given up.
struct PassedOver {
  FragmentName name;
  HOLDFAST_FIELDS(name)
};

// To the members of a range's list: all of its blocks that the sender has whole, for rewrites.
struct HasBlocks {
  RangeId range;
  std::vector<StripeName> names;
  HOLDFAST_FIELDS(range, names)
};

// From a primary that cannot gather one of those. The answer is OfferBlock, or else HasBlocks.
struct AskBlock {
  RangeId range;
  StripeName name;
  HOLDFAST_FIELDS(range, name)
};

struct OfferBlock {
  StripeName name;
  BlockHandle handle;
  HOLDFAST_FIELDS(name, handle)
};

using CodingMessage =
    std::variant<Keep, Kept, ScatterOrder, Scattered, Inventory, Drop, NeedQuery, NeedAnswer,
                 CutFragment, FragmentExcerpt, PassedOver, HasBlocks, AskBlock, OfferBlock>;

// The others go with the bytes, so that a coder needs only one connection to each keeper.
inline bool is_between_primary_and_keeper(const CodingMessage& message) {
  return std::holds_alternative<Inventory>(message) || std::holds_alternative<Drop>(message) ||
         std::holds_alternative<CutFragment>(message) ||
         std::holds_alternative<HasBlocks>(message) || std::holds_alternative<NeedQuery>(message) ||
         std::holds_alternative<NeedAnswer>(message);
}

}  // namespace holdfast::core
