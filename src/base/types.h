#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <tuple>
#include <utility>

// Lists a struct's fields once. wire/codec.h derives encoding and decoding from the list.
#define HOLDFAST_FIELDS(...)                                          \
  static constexpr const char* field_names() { return #__VA_ARGS__; } \
  auto fields() { return std::tie(__VA_ARGS__); }                     \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace holdfast::core {

// A number that does not mix with numbers of another meaning.
template <class Tag, class Number = uint32_t>
struct Id {
  Number value{};

  [[nodiscard]] constexpr Id next() const { return {static_cast<Number>(value + 1)}; }
  constexpr auto operator<=>(const Id&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Id id) {
    return Hash::combine(std::move(hash), id.value);
  }
  HOLDFAST_FIELDS(value)
};

using Rank = Id<struct RankTag>;
using RangeId = Id<struct RangeTag>;  // Range n has the launch ID of rank n as its prefix.
using NodeId = Id<struct NodeTag>;
using DomainId = Id<struct DomainTag>;
using Incarnation = Id<struct IncarnationTag>;  // 0 at launch; see View::next_incarnation.
using Generation = Id<struct GenerationTag>;
using KademliaId = Id<struct KademliaTag, uint64_t>;

// A sequence of views, each derived from the one before. A recovery that decides without the
// council, whose majority is dead, begins a new era: that majority may have decided views that no
// survivor saw.
struct Era {
  uint32_t count = 0;  // Of such recoveries so far.
  uint32_t tag = 0;    // Random, in case two parts of a job each recover.

  constexpr auto operator<=>(const Era&) const = default;
  HOLDFAST_FIELDS(count, tag)
};

// Names a view. No two views that differ have the same one.
struct Epoch {
  uint32_t value = 0;  // Runs on across eras.
  Era era;

  [[nodiscard]] constexpr Epoch next() const { return {value + 1, era}; }
  constexpr bool operator==(const Epoch&) const = default;
  constexpr auto operator<=>(const Epoch& other) const {
    return std::tie(era, value) <=> std::tie(other.era, other.value);
  }
  HOLDFAST_FIELDS(value, era)
};

using Sequence = uint64_t;  // A place in a range's log. It runs on across generations.
using Version = uint64_t;   // (generation, sequence); 0 means that there is no such key.

inline constexpr int kSequenceBits = 40;
constexpr Version make_version(Generation generation, Sequence sequence) {
  return (uint64_t{generation.value} << kSequenceBits) | sequence;
}
constexpr Generation generation_of(Version version) {
  return {static_cast<uint32_t>(version >> kSequenceBits)};
}

// A rank's own clock. It has no now(): the protocol is told the time.
struct RankClock {};
using Duration = std::chrono::microseconds;
using Time = std::chrono::time_point<RankClock, Duration>;
inline constexpr Time kNever = Time::max();

// One process. A restarted rank is another member, which holds nothing and votes on nothing.
struct Member {
  Rank rank;
  Incarnation incarnation;

  constexpr auto operator<=>(const Member&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Member member) {
    return Hash::combine(std::move(hash), member.rank, member.incarnation);
  }
  HOLDFAST_FIELDS(rank, incarnation)
};

// One start of a member of an ensemble. Once a view has a later one, its guests are shut out.
struct GuestLife {
  uint32_t member = 0;
  uint64_t start = 0;  // Rises with each restart.

  auto operator<=>(const GuestLife&) const = default;
  HOLDFAST_FIELDS(member, start)
};

// Identifies a write across all its retries. No two writes have the same one.
struct WriteId {
  Member origin;
  uint64_t number = 0;

  auto operator<=>(const WriteId&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const WriteId& id) {
    return Hash::combine(std::move(hash), id.origin, id.number);
  }
  HOLDFAST_FIELDS(origin, number)
};

struct Address {
  std::array<uint8_t, 16> ip{};  // IPv6, or IPv4 mapped into it.
  uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  HOLDFAST_FIELDS(ip, port)
};

// Which socket listens at an address. The address alone does not say: other machines may have it
// too, and other programs may take it over.
struct ListenerId {
  uint64_t stack = 0;  // Its network namespace, in one boot of one machine. 0 if unknown.
  uint32_t inode = 0;

  bool operator==(const ListenerId&) const = default;
  HOLDFAST_FIELDS(stack, inode)
};

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr size_t kMaxValueBytes = size_t{64} << 20;
inline constexpr size_t kMaxCopies = 8;
inline constexpr uint32_t kMaxRanks = 1 << 20;

}  // namespace holdfast::core
