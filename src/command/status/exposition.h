#pragma once

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "client/policy/health.h"
#include "command/system/shown.h"

// Prometheus's text format.
namespace holdfast::tools {

inline std::string metric_label(std::string_view name, std::string_view text) {
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(shown(text), {{"\\", "\\\\"}, {"\"", "\\\""}}));
}

class Exposition {
 public:
  void family(std::string_view name, const char* type, std::string_view help) {
    name_ = fmt::format("holdfast_{}", name);
    text += fmt::format("# HELP {0} {1}.\n# TYPE {0} {2}\n", name_, help, type);
  }
  void sample(std::string_view labels, const core::HealthReport& figure, const char* suffix = "") {
    text += fmt::format("{}{}{} {}\n", name_, suffix,
                        labels.empty() ? "" : fmt::format("{{{}}}", labels),
                        figure.is_boolean() ? (figure == true ? "1" : "0") : figure.dump());
  }

  std::string text;

 private:
  std::string name_;
};

}  // namespace holdfast::tools
