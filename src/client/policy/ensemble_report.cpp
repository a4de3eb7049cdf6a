#include "client/policy/ensemble_report.h"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>

#include "node/directory/directory.h"
#include "node/runtime/descriptor.h"

namespace holdfast::core {

MemberState state_of_member(const HealthReport& member) {
  const auto* name = std::ranges::find(kMemberStateNames, member.at("state").get<std::string>());
  if (name == kMemberStateNames.end()) throw std::runtime_error("a member's state is unknown");
  return static_cast<MemberState>(name - kMemberStateNames.begin());
}

HealthReport read_ensemble_report(const std::filesystem::path& directory) {
  constexpr int kTries = 3;  // On NFS, a file that is replaced meanwhile cannot be read on.
  const std::filesystem::path path = directory / kEnsembleReportFile;
  std::string cause;
  for (int tries = 0; tries < kTries; ++tries) {
    std::error_code ignored;  // Opening the folder gets past an NFS client's memory of its names.
    const std::filesystem::directory_iterator afresh(directory, ignored);
    std::ifstream file(path);
    if (!file && errno == ENOENT) return nullptr;
    cause = file ? "it is not a report of `holdfast launch`" : error_text(errno);
    std::string text;
    std::getline(file, text);
    HealthReport report = HealthReport::parse(text, nullptr, /*allow_exceptions=*/false);
    if (report.contains("launch") && report.contains("members")) return report;
  }
  throw std::runtime_error(fmt::format("cannot read {:?}: {}", path.native(), cause));
}

HealthReport ensemble_of_job(const std::string& directory) {
  if (directory.empty()) return nullptr;
  const std::optional<JobRecord> job = Directory(directory).read_job();
  HealthReport report = read_ensemble_report(directory);
  const bool is_anothers = job && !report.is_null() && report["launch"] != job->launch().value;
  return is_anothers ? HealthReport() : report;
}

// The health of the data must be told whatever has become of that file.
void add_ensemble(HealthReport& health, const std::string& directory) {
  try {
    HealthReport report = ensemble_of_job(directory);
    if (!report.is_null()) health["ensemble"] = std::move(report);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
  }
}

}  // namespace holdfast::core
