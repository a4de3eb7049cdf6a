#include <fstream>

#include "command/cli/command.h"
#include "testing/commands/chaos_report.h"
#include "testing/harness/chaos/records.h"

namespace holdfast::cli::check_command {
namespace {

struct Options {
  std::vector<std::filesystem::path> paths;
  std::optional<uint32_t> uncertainty_ms;
  std::filesystem::path export_file;
  ReportOptions report;
};

void export_history(const harness::History& history, const std::filesystem::path& file) {
  std::ofstream out(file);
  harness::write_json_lines(history, out);
  tools::checked(out.flush() ? 0 : -1, "cannot write " + file.string());
}

int check(const Options& options) {
  harness::History history;
  for (const auto& path : options.paths) harness::load(path, history);
  if (history.records.empty()) {
    throw std::runtime_error("found no calls; name *.history or *.jsonl files, or their directory");
  }
  history.clock_uncertainty = std::chrono::milliseconds(options.uncertainty_ms.value_or(0));
  if (!options.export_file.empty()) export_history(history, options.export_file);

  std::optional<harness::Timeline> timeline = harness::load_timeline(options.paths);
  if (!timeline && !options.report.picture.empty()) {
    throw std::runtime_error("a picture needs the directory that `holdfast chaos --out` wrote");
  }
  if (!timeline) return options.report.print(harness::check(history));
  if (timeline->machines.size() > 1 && !options.uncertainty_ms) {
    throw std::runtime_error(
        "these records are from several machines; say with --clock-uncertainty by how many "
        "milliseconds their clocks may differ");
  }
  return options.report.present(harness::Report(history, std::move(*timeline)));
}

void declare(CLI::App& app, Options& options) {
  app.add_option("path", options.paths, "History files, or directories that hold them")
      ->required()
      ->check(CLI::ExistingPath);
  app.add_option("--clock-uncertainty", options.uncertainty_ms,
                 "The most by which two machines' clocks may differ, in milliseconds");
  app.add_option("--export", options.export_file, "Also write the history here as JSON lines");
  options.report.declare(app);
}

const Command kCheck("check", "Check recorded histories against the five promises", declare, check);

}  // namespace
}  // namespace holdfast::cli::check_command
