#include "testing/sim/describe.h"

#include <fmt/format.h>

#include "testing/harness/history/history.h"
#include "wire/shapes.h"

namespace holdfast::sim {
namespace {

constexpr size_t kMostElementsShown = 12;

template <class T>
constexpr auto type_name() {
  std::string_view name = __PRETTY_FUNCTION__;
  name = name.substr(0, name.rfind(']'));
  return name.substr(name.rfind(':') + 1);
}

template <class T>
std::string text_of(const T& item);

template <class T>
std::string fields_of(const T& item) {
  std::string text;
  std::string_view names = T::field_names();
  const auto add = [&](const auto& field) {
    const std::string_view name = names.substr(0, names.find(','));
    names.remove_prefix(std::min(names.size(), name.size() + 2));
    std::string value = text_of(field);
    if (value == "0" || value == "[]" || value == "{}" || value == "\"\"") return;
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, value);
  };
  std::apply([&](const auto&... field) { (add(field), ...); }, item.fields());
  return "{" + text + "}";
}

template <class List>
std::string elements_of(const List& list) {
  std::string text;
  size_t shown = 0;
  for (const auto& element : list) {
    if (shown++ == kMostElementsShown) return fmt::format("[{} ... {} in all]", text, list.size());
    text += (text.empty() ? "" : " ") + text_of(element);
  }
  return "[" + text + "]";
}

std::string number_text(uint64_t number) {
  const uint32_t generation = generation_of(number).value;
  const Sequence sequence = number - make_version({generation}, 0);
  const bool is_version = generation > 0 && generation < 10'000 && sequence < 100'000'000;
  return is_version ? fmt::format("{}:{}", generation, sequence) : std::to_string(number);
}

template <class T>
std::string text_of(const T& item) {
  if constexpr (std::is_same_v<T, Op> || std::is_same_v<T, Status>) {
    return std::string(harness::name_of(item));
  } else if constexpr (std::is_same_v<T, uint64_t>) {
    return number_text(item);
  } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
    return std::to_string(static_cast<int64_t>(item));
  } else if constexpr (std::is_same_v<T, Duration>) {
    return std::to_string(item.count());
  } else if constexpr (std::is_same_v<T, std::string>) {
    return '"' + item + '"';
  } else if constexpr (std::is_same_v<T, Value>) {
    return item.size() == 0 ? "0" : fmt::format("{}B#{:04x}", item.size(), item.checksum() >> 16);
  } else if constexpr (std::is_same_v<T, Member> || std::is_same_v<T, Epoch>) {
    return describe(item);
  } else if constexpr (std::is_same_v<T, Address>) {
    return "{}";
  } else if constexpr (std::is_same_v<T, RangeId> || std::is_same_v<T, Rank>) {
    return fmt::format("#{}", item.value);
  } else if constexpr (shapes::kIsInstance<T, Id>) {
    return std::to_string(item.value);
  } else if constexpr (shapes::kIsList<T> || shapes::kIsArray<T>) {
    return elements_of(item);
  } else if constexpr (shapes::kIsInstance<T, std::pair>) {
    return fmt::format("({} {})", text_of(item.first), text_of(item.second));
  } else if constexpr (shapes::kIsInstance<T, std::optional>) {
    return item ? text_of(*item) : "{}";
  } else if constexpr (shapes::kIsInstance<T, std::variant>) {
    return std::visit([](const auto& held) { return text_of(held); }, item);
  } else {
    return fields_of(item);
  }
}

template <class T>
std::string_view innermost_name(const T& item) {
  if constexpr (shapes::kIsInstance<T, std::variant>) {
    return std::visit([](const auto& held) { return innermost_name(held); }, item);
  } else {
    static constexpr std::string_view kName = type_name<T>();
    return kName;
  }
}

template <class T>
void list_names(std::type_identity<T> /*type*/, std::vector<std::string_view>& names) {
  names.push_back(type_name<T>());
}

template <class... Kinds>
void list_names(std::type_identity<std::variant<Kinds...>> /*type*/,
                std::vector<std::string_view>& names) {
  (list_names(std::type_identity<Kinds>{}, names), ...);
}

}  // namespace

std::string describe(const Message& message) {
  return fmt::format("{} {}", kind_of(message), text_of(message));
}
std::string describe(const Call& call) { return text_of(call); }
std::string describe(const Outcome& outcome) { return text_of(outcome); }
std::string describe(const Members& members) { return text_of(members); }
std::string describe(const RangeState& range) {
  std::string text = describe(range.holders);
  for (const auto& [who, first] : range.fillers) {
    text += fmt::format(", filler {} from {}", describe(who), first);
  }
  for (const auto& [who, first, last] : range.reserves) {
    text += fmt::format(", reserve {} from {} to {}", describe(who), first, last);
  }
  if (!range.roster.dropped.empty()) text += ", voters " + describe(range.voters());
  if (range.roster.exists()) text += ", notaries " + describe(range.roster.notaries);
  return text;
}
std::string describe(Epoch epoch) {
  return std::to_string(epoch.value) + std::string(epoch.era.count, '\'');
}
std::string describe(Member member) {
  return fmt::format("{}.{}", member.rank.value, member.incarnation.value);
}

std::string_view kind_of(const Message& message) { return innermost_name(message); }

const std::vector<std::string_view>& message_kinds() {
  static const std::vector<std::string_view> kinds = [] {
    std::vector<std::string_view> names;
    list_names(std::type_identity<Message>{}, names);
    return names;
  }();
  return kinds;
}

}  // namespace holdfast::sim
