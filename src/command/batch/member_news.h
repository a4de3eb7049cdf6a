#pragma once

#include <map>

#include "client/policy/health.h"
#include "command/batch/dispatch.h"

namespace holdfast::tools {

// Turns the nodes' reports of one round into news of the members.
class MemberReader {
 public:
  void read(const Roster& roster, const std::string& node, const NodeReport& report);
  std::map<uint32_t, MemberNews> end_round();

 private:
  std::map<std::pair<std::string, uint32_t>, MemberSigns> last_;  // By node and member.
  std::map<uint32_t, MemberNews> news_;
  std::map<uint32_t, std::vector<std::pair<std::string, ProcessSigns>>> processes_;  // With nodes.
};

// The contents of core::kEnsembleReportFile, for a roster that dispatch() has had with `evidence`.
core::HealthReport ensemble_report(const Orders& orders, const Roster& roster,
                                   const Evidence& evidence);

}  // namespace holdfast::tools
