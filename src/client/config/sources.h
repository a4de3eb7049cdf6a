#pragma once

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "client/config/launcher.h"
#include "client/config/setting.h"

namespace holdfast::core {

// Each setting comes from its option if that is given, else from its variable.
class Sources {
 public:
  explicit Sources(const Environment& environment) : environment_(environment) {}

  [[nodiscard]] Setting variable(const std::string& name) const {
    return {name, environment_(name.c_str())};
  }
  [[nodiscard]] Setting text(const std::string& name, const char* option) const {
    if (option != nullptr && *option != '\0') return {"the option " + name, option};
    return variable("HOLDFAST_" + absl::AsciiStrToUpper(name));
  }
  template <class Number>
  [[nodiscard]] Setting number(const std::string& name, Number option, Number unset = 0) const {
    return text(name, option != unset ? fmt::format("{}", option).c_str() : nullptr);
  }

 private:
  const Environment& environment_;
};

}  // namespace holdfast::core
