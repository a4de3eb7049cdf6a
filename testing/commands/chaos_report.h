#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "command/system/files.h"
#include "testing/harness/chaos/report/report.h"

namespace holdfast::cli {

// How `chaos` and `check` present a result.
struct ReportOptions {
  bool json = false;
  std::filesystem::path picture;

  void declare(CLI::App& app) {
    app.add_flag("--json", json, "Report as JSON");
    app.add_option("--picture", picture, "Draw the run's timeline in this SVG file");
  }

  // Returns the exit code.
  template <class Result>
  [[nodiscard]] int print(const Result& result) const {
    using Json = nlohmann::ordered_json;
    fmt::print("{}", json ? Json(result).dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"
                          : to_text(result));
    return result.ok() ? 0 : 1;
  }

  [[nodiscard]] int present(const harness::Report& report) const {
    const int code = print(report);
    if (!picture.empty()) tools::write_file(picture, to_svg(report));
    return code;
  }
};

}  // namespace holdfast::cli
