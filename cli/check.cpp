#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "harness/checker.h"
#include "harness/history_file.h"

namespace holdfast::cli {
namespace {

struct Options {
  std::vector<std::filesystem::path> paths;
  int64_t clock_uncertainty_ms = 0;
  std::filesystem::path export_file;
  bool json = false;
};

int check(const Options& options) {
  harness::History history;
  for (const auto& path : options.paths) harness::load(path, history);
  if (history.records.empty()) throw std::runtime_error("found no recorded calls there");
  history.clock_uncertainty = std::chrono::milliseconds(options.clock_uncertainty_ms);
  const harness::Verdict verdict = harness::check(history);
  fmt::print("{}",
             options.json ? nlohmann::ordered_json(verdict).dump(2) + "\n" : to_text(verdict));
  return verdict.ok() ? 0 : 1;
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("path", options->paths, "History files, or directories of them")->required();
  app.add_option("--clock-uncertainty", options->clock_uncertainty_ms);
  app.add_flag("--json", options->json, "Report as JSON");
  return [options] { return check(*options); };
}

const Command kCheck("check", "Check recorded histories against the five promises", declare);

}  // namespace
}  // namespace holdfast::cli
