#pragma once

#include <string>
#include <string_view>

namespace holdfast::core {

// A form of UTF-8 text that is only for comparing, and is the same for texts that read the same.
// It is Unicode's compatibility decomposition, case-folded, with ASCII's digits for all others, a
// space for each punctuation mark, and nothing for accents or what is invisible. Bytes that are not
// UTF-8 stay distinct. It depends on no locale, so that all hosts agree.
std::u32string folded(std::string_view text);

}  // namespace holdfast::core
