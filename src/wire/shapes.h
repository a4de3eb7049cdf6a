#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/types.h"

// The kinds of type that the encoder and the decoder know.
namespace holdfast::core::shapes {

template <class T, template <class...> class Template>
inline constexpr bool kIsInstance = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <class T>
inline constexpr bool kIsList = kIsInstance<T, std::vector>;
template <class T, size_t N>
inline constexpr bool kIsList<absl::InlinedVector<T, N>> = true;

template <class T>
inline constexpr bool kIsArray = false;
template <class T, size_t N>
inline constexpr bool kIsArray<std::array<T, N>> = true;

// Added to the size of a value that is a head.
inline constexpr uint64_t kHeadMark = uint64_t{1} << 34;

template <class T>
concept Byte = std::is_integral_v<T> && sizeof(T) == 1;

}  // namespace holdfast::core::shapes
