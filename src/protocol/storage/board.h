#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <string_view>

#include "wire/call.h"
#include "wire/replication_messages.h"

namespace holdfast::core {

// What one rank shows to the other ranks of its node, in memory that they share: a notice for each
// term in which it is on a range's list, and a cache of the answers to small gets.
//
// Only the owner writes, and nobody waits. The owner may stop at any instruction, as a single store
// makes each change visible.
class Board {
 public:
  static constexpr size_t kLeastBytes = size_t{4} << 10;
  static constexpr size_t kMostItemBytes = 640;  // Of a key and its value together.

  // `memory` is aligned to 8 bytes, has at least kLeastBytes, and begins as zeros.
  explicit Board(std::span<std::byte> memory);

  // The board confirms nothing unless some of kLifeBits are set in this word. The owner's host must
  // see to it that they are cleared when the process ends.
  static constexpr uint32_t kLifeBits = (1U << 30) - 1;
  [[nodiscard]] std::atomic<uint32_t>& life() { return header_.life; }
  [[nodiscard]] bool is_alive() const { return (header_.life.load() & kLifeBits) != 0; }

  // For the owner. It calls these two before it acts on a view, in this order.
  void post(Era era);
  void post(Term term);  // Replaces the range's notice. A board has room for 64.
  void withdraw(RangeId range);
  // Adds to the notice a bit for each member of the list that is benched. A new notice has none.
  void post_benched(Term term, uint32_t members);
  // Both replace what the cache has for the key. The oldest answers make room for new ones.
  void publish(Term term, std::string_view key, const Outcome& answer);
  void forget(std::string_view key);

  // The owner's part in one of its node's two lines for blocks; pacing/node_line has the rules.
  // It is only a hint, so a reader may see the halves of two. Times are by the node's clock.
  struct LinePart {
    uint64_t posted_at = 0;
    uint64_t oldest_since = 0;  // These three are of its oldest block that waits.
    uint64_t oldest_bytes = 0;  // 0 if none does.
    uint64_t oldest_destination = 0;
    uint64_t largest_bytes = 0;  // What is left to move of its largest block under way,
    uint64_t other_bytes = 0;    // of the others,
    uint64_t slow_bytes = 0;     // and of those that it has set apart.
    uint64_t slow_destination = 0;
    uint64_t moved_bytes = 0;  // A fading sum, as it was when it last grew.
    uint64_t moved_at = 0;

    bool operator==(const LinePart&) const = default;
  };
  enum class Line : uint8_t { kOutgoing, kIncoming };
  void post(Line line, const LinePart& part);
  [[nodiscard]] LinePart part_in(Line line) const;

  [[nodiscard]] uint32_t ballot_in(RangeId range) const;  // A hint, for confirms().
  [[nodiscard]] uint32_t benched_in(Term term) const;     // It counts as find() does.
  // Whether the owner lives, and has not left the term.
  [[nodiscard]] bool confirms(Term term, Era era) const;
  // The answer counts only if confirms() holds afterwards.
  [[nodiscard]] std::optional<Outcome> find(Term term, std::string_view key) const;

 private:
  using Word = std::atomic<uint64_t>;
  static constexpr size_t kWays = 8;
  static constexpr size_t kLinePartWords = sizeof(LinePart) / sizeof(uint64_t);

  struct Header {
    std::atomic<uint32_t> life;
    Word era;
    std::array<Word, 64> notices;
    std::array<std::atomic<uint8_t>, 64> benched;  // One for each of those.
    // The paddings keep what often changes off the cache lines of the others.
    std::array<Word, 6> padding;
    std::array<std::array<Word, kLinePartWords>, 2> lines;
    std::array<Word, 11> more_padding;
    Word log_end;  // In words since the start. It rises before they are written.
  };

  [[nodiscard]] std::optional<size_t> place_of(uint64_t notice) const;
  [[nodiscard]] std::span<Word, kWays> bucket_of(uint64_t hash) const;

  Header& header_;
  // Each entry has 16 bits of a key's hash, and where its record ends in the log. No two entries of
  // a bucket have the same bits.
  std::span<Word> index_;
  std::span<Word> log_;  // A ring of records, each followed by its size in bytes.
};

}  // namespace holdfast::core
