#include "client/config/spelling.h"

#include <gmock/gmock.h>

#include <stdexcept>
#include <vector>

namespace holdfast::core {
namespace {

void check_spelling(std::vector<const char*> variables,
                    const holdfast_options& options = holdfast_default_options()) {
  variables.push_back(nullptr);
  refuse_misspelt_settings(options, variables.data());
}

TEST(Spelling, ANameLikeThatOfAMissingSettingIsRefused) {
  for (const auto& [variable, meant] : std::vector<std::pair<const char*, const char*>>{
           {"HOLDFAST_TOPLOGY=file", "HOLDFAST_TOPOLOGY,"},
           {"HOLDFAST_TOPO=file", "HOLDFAST_TOPOLOGY,"},
           {"HOLDFAST_TOPOLOGY_FILE=file", "HOLDFAST_TOPOLOGY,"},
           {"HOLDFAST_DOMIAN=c1", "HOLDFAST_DOMAIN,"},
           {"HOLFAST_RESTORE=saved", "HOLDFAST_RESTORE,"},
           {"holdfast_restore=saved", "HOLDFAST_RESTORE,"},
           {"HOLDFAST_SNAPSHOTS_DIR=saved", "HOLDFAST_SNAPSHOT_DIR,"},
           {"HOLDFAST_SNAPSHOT=saved", "HOLDFAST_SNAPSHOT_DIR,"},
       }) {
    EXPECT_THAT(
        [name = variable] {
          check_spelling({"PATH=/bin", name});
        },
        testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(meant)));
  }
}

TEST(Spelling, OtherVariablesAreLeftAlone) {
  EXPECT_NO_THROW(check_spelling({"HOLDFAST_RESTARTS=1", "HOLDFAST_DIR=job", "HOLDFAST_HOME=/opt",
                                  "HOLDFAST_SNAPSHOT_DIR=saved", "HOLDFAST_RESTORE=", "", "=",
                                  "HOLDFAST_TOPLOGY=", "HOLDFAST=1", "HOLDFAST_CORES=3"}));
  EXPECT_NO_THROW(check_spelling({"HOLDFAST_TOPOLOGY_FILE=file", "HOLDFAST_TOPOLOGY=file"}));
  holdfast_options options = holdfast_default_options();
  options.restore = "saved";
  EXPECT_NO_THROW(check_spelling({"HOLDFAST_RESTORE_FROM=saved"}, options));
}

}  // namespace
}  // namespace holdfast::core
