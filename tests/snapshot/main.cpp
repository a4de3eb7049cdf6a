#include <gmock/gmock.h>

#include <fstream>

#include "holdfast/store.h"

namespace {

// Serves the job until the key "stop" appears. Reports how open went in `folder`/RANK.
int be_a_rank(const std::string& folder) {
  auto store = holdfast::Store::open();
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  std::ofstream(folder + "/" + std::getenv("HOLDFAST_RANK"))
      << (store.ok() ? "open" : store.message()) << '\n';
  if (!store.ok()) return 1;
  return store->wait("stop", 0, holdfast::Seconds(600)).ok() ? 0 : 1;
}

}  // namespace

// real_job_test.cpp starts this same program as its ranks.
int main(int argc, char** argv) {
  if (argc == 3 && std::string_view(argv[1]) == "rank") return be_a_rank(argv[2]);
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
