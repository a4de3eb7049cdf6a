# Third-party libraries, as the one target holdfast_dependencies. They are linked statically where
# an archive is installed, so that what we build runs on compute nodes that lack them.
# Debian has no usable archive of Abseil, fmt or yaml-cpp, so Install.cmake copies those along.
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)
find_library(HOLDFAST_XXHASH NAMES libxxhash.a xxhash REQUIRED)
find_library(HOLDFAST_SODIUM NAMES libsodium.a sodium REQUIRED)
find_library(HOLDFAST_YAML yaml-cpp REQUIRED)
find_path(HOLDFAST_XXHASH_INCLUDE xxhash.h REQUIRED)
find_path(HOLDFAST_SODIUM_INCLUDE sodium.h REQUIRED)
find_path(HOLDFAST_YAML_INCLUDE yaml-cpp/yaml.h REQUIRED)

add_library(holdfast_dependencies INTERFACE)
target_include_directories(holdfast_dependencies SYSTEM INTERFACE
  ${HOLDFAST_XXHASH_INCLUDE} ${HOLDFAST_SODIUM_INCLUDE} ${HOLDFAST_YAML_INCLUDE})
target_link_libraries(holdfast_dependencies INTERFACE
  absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::btree absl::inlined_vector
  absl::function_ref absl::strings fmt::fmt nlohmann_json::nlohmann_json
  Threads::Threads ${HOLDFAST_XXHASH} ${HOLDFAST_SODIUM} ${HOLDFAST_YAML})
