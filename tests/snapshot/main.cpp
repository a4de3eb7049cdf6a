#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "client/config/options.h"
#include "holdfast/store.h"
#include "node/rank/rank.h"
#include "snapshot/restore.h"

namespace {

// Serves the job until the key "stop" appears. Reports how open went in `folder`/RANK.
int be_a_rank(const std::string& folder) {
  auto store = holdfast::Store::open();
  std::ofstream(folder + "/" + holdfast::core::process_environment("HOLDFAST_RANK"))
      << (store.ok() ? "open" : store.message()) << '\n';
  if (!store.ok()) return 1;
  return store->wait("stop", 0, holdfast::Seconds(600)).ok() ? 0 : 1;
}

// Joins the job and reports "held". It begins its part of the restore once `folder`/go exists.
int be_a_held_rank(const std::filesystem::path& folder) {
  using namespace holdfast::core;
  RankOptions options = rank_options(holdfast_default_options(), process_environment);
  const Restore restore(options.restore);
  options.config.first_generation = restore.first_generation();
  options.config.snapshot_id = restore.snapshot_id();
  const auto rank = open_rank(options.config);
  const auto report = folder / std::to_string(options.config.rank);
  std::ofstream(report) << "held\n";
  while (!exists(folder / "go")) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  restore.run(*rank, *rank->layout(), {options.config.rank});
  std::ofstream(report) << "open\n";
  std::this_thread::sleep_for(std::chrono::minutes(10));
  return 0;
}

}  // namespace

// real_job_test.cpp starts this same program as its ranks.
int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[1]) == "held") return be_a_held_rank(argv[2]);
  if (argc == 3 && std::string_view(argv[1]) == "rank") return be_a_rank(argv[2]);
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
