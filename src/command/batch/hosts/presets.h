#pragma once

#include "command/batch/roster.h"

namespace holdfast::tools {

// The options of a launch without Slurm, as they were typed. Each is empty or 0 if it was not.
struct HostOptions {
  std::string via;  // pbs, flux or ssh.
  std::string hosts;
  std::string host_file;
  std::string remote;
  std::string mpi;
  std::string resubmit;
  uint32_t per_host = 0;
  core::Duration time_limit{};  // From now.
};

// Takes what they leave open from the preset, which may ask its batch system. `orders` has the rest
// of what the user asked for. Throws std::invalid_argument.
HostOrders read_host_options(const HostOptions& options, const Orders& orders);

// What `qstat -f` says of a job.
struct PbsJob {
  std::optional<core::Duration> time_used;
  std::optional<core::Duration> time_limit;
  std::optional<core::Duration> began;  // Since 1970.
  bool outlives_nodes = false;
};
PbsJob parse_pbs_job(const std::string& output);

// Takes what HostOrders::limit_query has printed. Throws std::invalid_argument if that is unclear.
void renew_time_limit(const std::string& answer, HostOrders& orders);

core::Duration time_since_1970();

}  // namespace holdfast::tools
