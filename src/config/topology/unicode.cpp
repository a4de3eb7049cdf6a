#include "config/topology/unicode.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <iterator>

namespace holdfast::core {
namespace {

// A run of characters. Each one's fold begins one later than the last one's, unless it is a space.
struct Folds {
  char16_t first;
  char16_t last;
  char16_t of_first[5];
};

constexpr Folds kFolds[] = {
#include "config/topology/unicode_folds.inc"
};

constexpr char32_t kBeyondUnicode = 0x200000;

char32_t take_character(std::string_view& text) {
  const auto lead = static_cast<uint8_t>(text.front());
  const size_t length = std::countl_one(lead);
  text.remove_prefix(1);
  if (length == 0) return lead;
  const std::string_view rest = text.substr(0, length - 1);
  const auto continues = [](uint8_t byte) { return std::countl_one(byte) == 1; };
  if (length == 1 || length > 4 || rest.size() < length - 1 ||
      !std::ranges::all_of(rest, continues)) {
    return kBeyondUnicode + lead;
  }
  char32_t character = lead & (0x7FU >> length);
  for (const char byte : rest) character = character << 6 | (byte & 0x3F);
  text.remove_prefix(rest.size());
  return character;
}

std::u32string fold_of(char32_t character) {
  if (character < 0x80) {
    const auto ascii = static_cast<uint8_t>(character);
    return {absl::ascii_isalnum(ascii) ? static_cast<char32_t>(absl::ascii_tolower(ascii)) : U' '};
  }
  // A Hangul syllable is one of 19 consonants, one of 21 vowels, and one of 27 consonants or none.
  if (const char32_t syllable = character - 0xAC00; syllable < 19 * 21 * 28) {
    std::u32string letters{0x1100 + syllable / (21 * 28), 0x1161 + syllable / 28 % 21};
    if (syllable % 28 != 0) letters.push_back(0x11A7 + syllable % 28);
    return letters;
  }
  const Folds* run = std::ranges::lower_bound(kFolds, character, {}, &Folds::last);
  if (run == std::end(kFolds) || character < run->first) return {character};
  const std::u16string_view of_first = run->of_first;
  std::u32string fold(of_first.begin(), of_first.end());
  if (!fold.empty() && fold != U" ") fold.front() += character - run->first;
  return fold;
}

bool is_accent(char32_t character) { return character >= 0x300 && character < 0x370; }

}  // namespace

std::u32string folded(std::string_view text) {
  std::u32string result;
  while (!text.empty()) result += fold_of(take_character(text));
  // A letter's accents may come in any order.
  for (auto next = result.begin(); next != result.end();) {
    const auto accents = std::find_if(next, result.end(), is_accent);
    next = std::find_if_not(accents, result.end(), is_accent);
    std::sort(accents, next);
  }
  return result;
}

}  // namespace holdfast::core
