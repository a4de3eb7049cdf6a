cmake_minimum_required(VERSION 3.22)
project(Holdfast VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
add_compile_options("$<$<COMPILE_LANGUAGE:CXX>:-Wall;-Wextra;-Wno-missing-field-initializers>")

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)

file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS src/*.cpp)
add_library(holdfast_core STATIC ${core_sources})
target_include_directories(holdfast_core PUBLIC src include)
target_link_libraries(holdfast_core PUBLIC
  absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector absl::function_ref
  fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json Threads::Threads xxhash sodium)

file(GLOB tool_sources CONFIGURE_DEPENDS harness/*.cpp sim/*.cpp)
add_library(holdfast_tools STATIC ${tool_sources} cli/command.cpp)
target_include_directories(holdfast_tools PUBLIC .)
target_link_libraries(holdfast_tools PUBLIC holdfast_core)

file(GLOB cli_sources CONFIGURE_DEPENDS cli/*.cpp)
list(FILTER cli_sources EXCLUDE REGEX "/command.cpp$")
add_executable(holdfast_cli ${cli_sources})
set_target_properties(holdfast_cli PROPERTIES OUTPUT_NAME holdfast)
target_link_libraries(holdfast_cli PRIVATE holdfast_tools)

enable_testing()
add_subdirectory(tests)
