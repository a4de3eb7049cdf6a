#include "client/config/topology/unicode.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <cstdint>
#include <vector>

namespace holdfast::core {
namespace {

// Cyrillic and Greek letters whose capitals look like Latin ones, and the Turkish dotless i.
constexpr std::u32string_view kLookalikes = U"авекмнорстухαβεζηικμνορτυχı";
constexpr std::u32string_view kLatinOfLookalikes = U"abekmhopctyxabezhikmnoptyxi";
// Letters whose accent Unicode does not decompose.
constexpr std::u32string_view kStrokedLetters = U"đħłøŧ";
constexpr std::u32string_view kLatinOfStrokedLetters = U"dhlot";
// What is typed for a hyphen, though Unicode calls it a letter or a symbol.
constexpr std::u32string_view kHyphens = U"\u02D7\u2212\u2500\u2796\u30FC";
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
  if (kHyphens.find(character) != kHyphens.npos) return true;
  const utf8proc_category_t category = utf8proc_category(character);
  return (category >= UTF8PROC_CATEGORY_PC && category <= UTF8PROC_CATEGORY_PO) ||
         (category >= UTF8PROC_CATEGORY_ZS && category <= UTF8PROC_CATEGORY_CC);
}

// The combining marks of Latin, Greek and Cyrillic. That of й makes another letter, as do the marks
// of other scripts.
bool is_accent(int32_t character, std::u32string_view before) {
  return character >= 0x300 && character <= 0x36F &&
         !(character == 0x306 && before.ends_with(U'и'));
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
    } else if (const size_t plain = kStrokedLetters.find(character);
               plain != kStrokedLetters.npos) {
      result += kLatinOfStrokedLetters[plain];
    } else if (category == UTF8PROC_CATEGORY_ND) {
      result += ascii_digit_of(character);
    } else if (category != UTF8PROC_CATEGORY_CF && !is_accent(character, result)) {
      result += separates_words(character) ? U' ' : static_cast<char32_t>(character);
    }
  }
  return result;
}

}  // namespace holdfast::core
