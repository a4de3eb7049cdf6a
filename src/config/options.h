#pragma once

#include <string>

#include "bootstrap/rank_config.h"
#include "config/launcher.h"
#include "guest/attach.h"
#include "holdfast/holdfast.h"
#include "snapshot/series.h"

// From the user's options and environment to a rank's configuration. Errors are
// std::invalid_argument, and name the setting, its limit and what to do.
namespace holdfast::core {

struct RankOptions {
  RankConfig config;
  std::string restore;  // Empty if there is no snapshot to load.
  bool log = true;
  SeriesOptions series;
};

// Empty if the options have none.
AllGather all_gather_of(const holdfast_options& options);
RankOptions rank_options(const holdfast_options& options, const Environment& environment);
SeriesOptions series_options(const Environment& environment);
Duration retry_for_of(const holdfast_options& options, const Environment& environment);
GuestConfig guest_options(const holdfast_options& options, const Environment& environment);

}  // namespace holdfast::core
