#include "protocol/storage/board.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

struct Published {
  Term term;
  std::string_view key;
  Outcome answer;
  HOLDFAST_FIELDS(term, key, answer)
};

constexpr size_t kMostPublishedBytes = Board::kMostItemBytes + 128;
using PublishedWords = std::array<uint64_t, kMostPublishedBytes / sizeof(uint64_t)>;
constexpr size_t kBoardBytesPerEntry = 128;
constexpr int kBallotBits = std::bit_width(kLastBallot);
constexpr int kRangeShift = kBallotBits + 64 - kSequenceBits;
static_assert(kRangeShift + std::bit_width(kMaxRanks) <= 64);
constexpr uint64_t kLogPlaceMask = (uint64_t{1} << 48) - 1;

constexpr size_t words_for(size_t bytes) {
  return (bytes + sizeof(uint64_t) - 1) / sizeof(uint64_t);
}
constexpr uint64_t word_of(Era era) { return (uint64_t{era.count} << 32) | era.tag; }
// Never 0, which marks a free place.
constexpr uint64_t word_of(Term term) {
  return (uint64_t{term.range.value + 1} << kRangeShift) |
         (uint64_t{term.generation.value} << kBallotBits) | term.ballot;
}
constexpr bool is_notice_of(uint64_t word, RangeId range) {
  return word >> kRangeShift == range.value + 1;
}
constexpr bool is_entry_for(uint64_t entry, uint64_t hash) {
  return entry != 0 && (entry ^ hash) <= kLogPlaceMask;
}

}  // namespace

Board::Board(std::span<std::byte> memory) : header_(*reinterpret_cast<Header*>(memory.data())) {
  const std::span words(reinterpret_cast<Word*>(&header_ + 1),
                        (memory.size() - sizeof(Header)) / sizeof(Word));
  index_ = words.first(memory.size() / kBoardBytesPerEntry / kWays * kWays);
  log_ = words.subspan(index_.size());
}

void Board::post(Era era) { header_.era = word_of(era); }

std::optional<size_t> Board::place_of(uint64_t notice) const {
  for (size_t place = 0; place < header_.notices.size(); ++place) {
    if (header_.notices[place] == notice) return place;
  }
  return std::nullopt;
}

void Board::post(Term term) {
  withdraw(term.range);
  if (const std::optional<size_t> place = place_of(0)) {
    header_.benched[*place] = 0;
    header_.notices[*place] = word_of(term);
  }
}

void Board::post_benched(Term term, uint32_t members) {
  static_assert(kMaxCopies <= 8);
  if (const auto place = place_of(word_of(term))) header_.benched[*place] = members;
}

uint32_t Board::benched_in(Term term) const {
  const std::optional<size_t> place = place_of(word_of(term));
  return place ? header_.benched[*place].load() : 0;
}

void Board::withdraw(RangeId range) {
  for (Word& notice : header_.notices) {
    if (is_notice_of(notice, range)) notice = 0;
  }
}

void Board::post(Line line, const LinePart& part) {
  const auto words = std::bit_cast<std::array<uint64_t, kLinePartWords>>(part);
  std::copy(words.begin(), words.end(), header_.lines[static_cast<size_t>(line)].begin());
}

Board::LinePart Board::part_in(Line line) const {
  std::array<uint64_t, kLinePartWords> words{};
  std::copy_n(header_.lines[static_cast<size_t>(line)].begin(), words.size(), words.begin());
  return std::bit_cast<LinePart>(words);
}

uint32_t Board::ballot_in(RangeId range) const {
  for (const uint64_t notice : header_.notices) {
    if (is_notice_of(notice, range)) return notice & kLastBallot;
  }
  return 0;
}

// The era is read after the notice, as a new era may use the same generations again.
bool Board::confirms(Term term, Era era) const {
  return place_of(word_of(term)) && header_.era == word_of(era) && is_alive();
}

std::span<Board::Word, Board::kWays> Board::bucket_of(uint64_t hash) const {
  const size_t bucket = ((hash & UINT32_MAX) * (index_.size() / kWays)) >> 32;
  return index_.subspan(bucket * kWays).first<kWays>();
}

void Board::publish(Term term, std::string_view key, const Outcome& answer) {
  const Published record{term, key, answer};
  const size_t bytes = encoded_size(record);
  if (bytes > kMostPublishedBytes) return forget(key);
  const size_t count = words_for(bytes);
  PublishedWords words;  // NOLINT(*-member-init): only what is written is read.
  words[count - 1] = 0;
  Writer writer{reinterpret_cast<char*>(words.data())};
  put(writer, record);

  const uint64_t begin = header_.log_end.load(std::memory_order_relaxed);
  const uint64_t end = begin + count + 1;
  if (end > kLogPlaceMask) return forget(key);
  header_.log_end.store(end, std::memory_order_relaxed);
  for (size_t next = 0, place = begin % log_.size(); next <= count; ++next) {
    log_[place].store(next < count ? words[next] : bytes, std::memory_order_release);
    if (++place == log_.size()) place = 0;
  }

  const uint64_t hash = hash_of(key);
  const auto worth = [&](const Word& entry) {
    return is_entry_for(entry, hash) ? 0 : 1 + (entry & kLogPlaceMask);
  };
  *std::ranges::min_element(bucket_of(hash), {}, worth) = (hash & ~kLogPlaceMask) | end;
}

void Board::forget(std::string_view key) {
  const uint64_t hash = hash_of(key);
  for (Word& entry : bucket_of(hash)) {
    if (is_entry_for(entry, hash)) entry = 0;
  }
}

std::optional<Outcome> Board::find(Term term, std::string_view key) const {
  const uint64_t hash = hash_of(key);
  uint64_t end = 0;
  for (const uint64_t entry : bucket_of(hash)) {
    if (is_entry_for(entry, hash)) end = entry & kLogPlaceMask;
  }
  if (end == 0) return std::nullopt;
  const uint64_t bytes = log_[(end - 1) % log_.size()].load(std::memory_order_acquire);
  if (bytes > kMostPublishedBytes || words_for(bytes) >= end) return std::nullopt;
  const size_t count = words_for(bytes);
  const uint64_t begin = end - 1 - count;
  PublishedWords words;  // NOLINT(*-member-init): only what is written is read.
  for (size_t next = 0, place = begin % log_.size(); next < count; ++next) {
    words[next] = log_[place].load(std::memory_order_acquire);
    if (++place == log_.size()) place = 0;
  }
  // The ring may have overwritten the record, before the copy or during it.
  if (header_.log_end.load(std::memory_order_relaxed) > begin + log_.size()) return std::nullopt;

  auto record = decode<Published>({reinterpret_cast<const char*>(words.data()), bytes});
  if (!record || word_of(record->term) != word_of(term) || record->key != key) return std::nullopt;
  return std::move(record->answer);
}

}  // namespace holdfast::core
