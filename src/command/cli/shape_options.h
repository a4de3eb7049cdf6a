#pragma once

#include <CLI/CLI.hpp>

#include "command/launcher/job.h"

namespace holdfast::cli {

inline void add_shape_options(CLI::App& app, tools::Shape& shape) {
  const CLI::Range counts(1, 1'000'000);
  app.add_option("--nodes", shape.nodes, "Nodes in the job")->check(counts)->capture_default_str();
  app.add_option("--ranks-per-node", shape.ranks_per_node, "Processes on each node")
      ->check(counts)
      ->capture_default_str();
  app.add_option("--nodes-per-domain", shape.nodes_per_domain, "Nodes in each chassis")
      ->check(counts)
      ->capture_default_str();
}

}  // namespace holdfast::cli
