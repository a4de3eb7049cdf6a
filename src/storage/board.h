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
  // Both replace what the cache has for the key. The oldest answers make room for new ones.
  void publish(Term term, std::string_view key, const Outcome& answer);
  void forget(std::string_view key);

  // The owner's place in its node's line for moving blocks, and when that lapses. It is only a
  // hint, so a reader may see the halves of two.
  struct Turn {
    uint64_t place = 0;
    uint64_t until = 0;
  };
  void post_turn(Turn turn) {
    header_.turn_place = turn.place;
    header_.turn_until = turn.until;
  }
  [[nodiscard]] Turn turn() const { return {header_.turn_place, header_.turn_until}; }

  // Whether the owner lives, and has not left the term.
  [[nodiscard]] bool confirms(Term term, Era era) const;
  // The answer counts only if confirms() holds afterwards.
  [[nodiscard]] std::optional<Outcome> find(Term term, std::string_view key) const;

 private:
  using Word = std::atomic<uint64_t>;
  static constexpr size_t kWays = 8;

  struct Header {
    std::atomic<uint32_t> life;
    Word era;
    std::array<Word, 64> notices;
    Word turn_place;
    Word turn_until;
    std::array<Word, 11> padding;  // Keeps the next word off the cache lines of the others.
    Word log_end;                  // In words since the start. It rises before they are written.
  };

  [[nodiscard]] std::span<Word, kWays> bucket_of(uint64_t hash) const;

  Header& header_;
  // Each entry has 16 bits of a key's hash, and where its record ends in the log. No two entries of
  // a bucket have the same bits.
  std::span<Word> index_;
  std::span<Word> log_;  // A ring of records, each followed by its size in bytes.
};

}  // namespace holdfast::core
