cmake_minimum_required(VERSION 3.24)
project(Holdfast VERSION 0.7.0 LANGUAGES C CXX
  DESCRIPTION "A key/value store that lives in a parallel job and outlives its failing nodes")

option(HOLDFAST_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
option(HOLDFAST_EXAMPLES "Build the examples" ${PROJECT_IS_TOP_LEVEL})
option(HOLDFAST_BENCHMARKS "Build the benchmarks" ${HOLDFAST_EXAMPLES})
option(HOLDFAST_PYTHON "Build the Python package" ON)
option(HOLDFAST_FORTRAN "Build the Fortran module, if there is a Fortran compiler" ON)
set(HOLDFAST_SANITIZE "" CACHE STRING "Sanitizers, such as address,undefined or thread")

include(GNUInstallDirs)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-Wall;-Wextra;-Wno-missing-field-initializers>")
# With optimization, GCC 12 reports these falsely inside the standard library, Abseil and fmt.
add_compile_options("$<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-maybe-uninitialized;-Wno-array-bounds>"
                    "$<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-restrict;-Wno-stringop-overflow>")
add_link_options(LINKER:--as-needed)
if(HOLDFAST_SANITIZE)
  add_compile_options(-fsanitize=${HOLDFAST_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${HOLDFAST_SANITIZE})
endif()

include(cmake/Dependencies.cmake)
include(cmake/LibraryPaths.cmake)
include(cmake/Profile.cmake)
include(cmake/Units.cmake)

# The whole library with its internals visible, for our own tools and tests.
file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} src/*.cpp)
list(FILTER core_sources EXCLUDE REGEX "^src/command/|/shared_library.cpp$")
add_library(holdfast_core STATIC ${core_sources})
target_include_directories(holdfast_core PUBLIC src include)
target_compile_definitions(holdfast_core PUBLIC HOLDFAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(holdfast_core PUBLIC holdfast_dependencies)

# What users link: the same code, exporting only the C API.
add_library(holdfast_boundary OBJECT src/client/api/shared_library.cpp)
target_link_libraries(holdfast_boundary PRIVATE holdfast_dependencies)
target_include_directories(holdfast_boundary PRIVATE src)
set(library_objects $<TARGET_OBJECTS:holdfast_core> $<TARGET_OBJECTS:holdfast_boundary>)
# shared_library.cpp says why new is wrapped.
set(wrap_new -Wl,--wrap=_Znwm,--wrap=_Znam,--wrap=_ZnwmSt11align_val_t)
add_library(holdfast SHARED ${library_objects})
add_library(Holdfast::holdfast ALIAS holdfast)
set_target_properties(holdfast PROPERTIES VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${PROJECT_SOURCE_DIR}/cmake/exports.map)
target_include_directories(holdfast PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(holdfast PRIVATE holdfast_dependencies)
target_link_options(holdfast PRIVATE LINKER:--version-script=${PROJECT_SOURCE_DIR}/cmake/exports.map)
# dlclose must not unmap a rank that still serves.
target_link_options(holdfast PRIVATE LINKER:-z,nodelete ${wrap_new})
if(NOT HOLDFAST_SANITIZE)
  include(cmake/StaticLibrary.cmake)
endif()

# What the subcommands are made of, which the tests and benchmarks use too.
file(GLOB_RECURSE tool_sources CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}
  src/command/*.cpp testing/*.cpp)
list(FILTER tool_sources EXCLUDE REGEX "^(src/command/cli|testing/commands)/")
add_library(holdfast_tools STATIC ${tool_sources})
target_include_directories(holdfast_tools PUBLIC .)
target_link_libraries(holdfast_tools PUBLIC holdfast_core)

file(GLOB tester_sources CONFIGURE_DEPENDS testing/commands/*.cpp)
file(GLOB cli_sources CONFIGURE_DEPENDS src/command/cli/*.cpp)
add_executable(holdfast_cli ${tester_sources} ${cli_sources})
set_target_properties(holdfast_cli PROPERTIES OUTPUT_NAME holdfast)
target_link_libraries(holdfast_cli PRIVATE holdfast_tools)

# The C functions are apart, so that a program can use our internals and take those from a shared library.
holdfast_units(holdfast_core
  c_functions "^src/client/api/c_"
  membership "^src/protocol/(membership|kademlia)/"
  data "^src/protocol/(peer|pacing|replication|transfer|storage|flow)/"
  calls "^src/(client|snapshot)/")
holdfast_units(holdfast_tools sim "^testing/sim/" harness "^testing/harness/")
holdfast_units(holdfast_cli testers "^testing/")

if(HOLDFAST_PYTHON)
  add_subdirectory(bindings/python)
endif()
if(HOLDFAST_FORTRAN)
  include(CheckLanguage)
  check_language(Fortran)
  if(CMAKE_Fortran_COMPILER)
    enable_language(Fortran)
    add_subdirectory(bindings/fortran)
  endif()
endif()
add_subdirectory(examples/tidewater)
if(HOLDFAST_EXAMPLES OR HOLDFAST_TESTS)
  add_subdirectory(examples)
endif()
if(HOLDFAST_BENCHMARKS OR HOLDFAST_TESTS)
  add_subdirectory(bench)
  add_subdirectory(bench/languages)
endif()
if(HOLDFAST_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
include(cmake/Install.cmake)
