#include "config/topology/unicode.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <cstdint>
#include <vector>

namespace holdfast::core {
namespace {

// Cyrillic and Greek letters whose capitals look like Latin ones, and the Turkish dotless i.
constexpr std::u32string_view kLookalikes = U"авекмнорстухαβεζηικμνορτυχı";
constexpr std::u32string_view kLatinOfLookalikes = U"abekmhopctyxabezhikmnoptyxi";
// The accent and the letters that are typed for an apostrophe.
constexpr std::u32string_view kApostrophes = U"\u00B4\u02B9\u02BA\u02BB\u02BC\u02BD";
// The longest decomposition turns 3 bytes into 18 characters.
constexpr size_t kMostCharactersPerByte = 6;

// Each script's digits are a run from 0 to 9, and some runs follow one another.
char32_t ascii_digit_of(int32_t digit) {
  int32_t first = digit;
  while (utf8proc_category(first - 1) == UTF8PROC_CATEGORY_ND) --first;
  return U'0' + (digit - first) % 10;
}

bool separates_words(int32_t character) {
  if (character < 0x80) return !absl::ascii_isalnum(character);
  const utf8proc_category_t category = utf8proc_category(character);
  return (category >= UTF8PROC_CATEGORY_PC && category <= UTF8PROC_CATEGORY_PO) ||
         (category >= UTF8PROC_CATEGORY_ZS && category <= UTF8PROC_CATEGORY_CC);
}

std::vector<int32_t> decomposed(std::string_view text) {
  const auto plain_apostrophe = [](int32_t character, void* /*data*/) -> int32_t {
    return kApostrophes.find(character) == kApostrophes.npos ? character : '\'';
  };
  std::vector<int32_t> characters(text.size() * kMostCharactersPerByte);
  const utf8proc_ssize_t count = utf8proc_decompose_custom(
      reinterpret_cast<const uint8_t*>(text.data()), std::ssize(text), characters.data(),
      std::ssize(characters),
      static_cast<utf8proc_option_t>(UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD |
                                     UTF8PROC_IGNORE),
      plain_apostrophe, nullptr);
  characters.resize(std::max<utf8proc_ssize_t>(count, 0));
  if (count >= 0) return characters;
  // It is not UTF-8. Its other bytes become private-use characters, which stay distinct.
  for (const uint8_t byte : text) {
    characters.push_back(byte < 0x80 ? absl::ascii_tolower(byte) : 0xF0000 + byte);
  }
  return characters;
}

}  // namespace

std::u32string folded(std::string_view text) {
  std::u32string result;
  for (const int32_t character : decomposed(text)) {
    const utf8proc_category_t category = utf8proc_category(character);
    if (const size_t alike = kLookalikes.find(character); alike != kLookalikes.npos) {
      result += kLatinOfLookalikes[alike];
    } else if (category == UTF8PROC_CATEGORY_ND) {
      result += ascii_digit_of(character);
    } else if (category != UTF8PROC_CATEGORY_CF) {
      result += separates_words(character) ? U' ' : static_cast<char32_t>(character);
    }
  }
  return result;
}

}  // namespace holdfast::core
