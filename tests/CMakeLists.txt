# Each folder of *_test.cpp files is one GoogleTest program, named after the folder.
find_package(GTest REQUIRED)
include(GoogleTest)
file(GLOB test_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_test.cpp)
list(TRANSFORM test_files REPLACE "/.*" "" OUTPUT_VARIABLE suites)
list(REMOVE_DUPLICATES suites)

# The other suites start real threads and processes, so `ctest -j` leaves them room.
set(deterministic_suites
  base batch flow kademlia layers membership models peer recipes replication sim storage
  transfer wire)
# ctest counts half cores. This is the most that a test reserves; schedule/ has what each one needs.
set(real_properties PROCESSORS 8 LABELS real)
# Tests of several builds may run in one ctest.
set(HOLDFAST_TEST_PREFIX "" CACHE STRING "What the name of each test starts with")
add_custom_target(real_tests)
add_dependencies(real_tests ring_c ring_cpp tidewater)

# add_dependencies would also make the test's compilation wait for the program.
function(holdfast_test_runs test program)
  if(CMAKE_GENERATOR STREQUAL Ninja)
    set_property(TARGET ${test} APPEND PROPERTY LINK_DEPENDS $<TARGET_FILE:${program}>)
  else()
    add_dependencies(${test} ${program})
  endif()
endfunction()

add_library(test_support STATIC support/test_job.cpp)
target_link_libraries(test_support PUBLIC holdfast_tools GTest::gmock)

foreach(suite IN LISTS suites)
  file(GLOB sources CONFIGURE_DEPENDS ${suite}/*.cpp)
  add_executable(${suite}_test ${sources})
  target_link_libraries(${suite}_test PRIVATE test_support GTest::gmock_main rapidcheck)
  target_compile_definitions(${suite}_test PRIVATE
    HOLDFAST_SOURCE_DIR="${PROJECT_SOURCE_DIR}" HOLDFAST_BINARY_DIR="${PROJECT_BINARY_DIR}")
  holdfast_units(${suite}_test)
  holdfast_test_runs(${suite}_test holdfast_cli)
  set(properties ${real_properties})
  if(suite IN_LIST deterministic_suites)
    # Simulated time does not pass while these wait for a core, but their time limit does.
    set(properties PROCESSORS 2 LABELS deterministic TIMEOUT 1800)
  else()
    add_dependencies(real_tests ${suite}_test)
  endif()
  if(suite STREQUAL chaos)
    set(properties PROCESSORS 16 LABELS real)
  endif()
  gtest_discover_tests(${suite}_test TEST_PREFIX ${HOLDFAST_TEST_PREFIX}${suite}.
    NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES ${properties})
endforeach()

# The codec's parity is compared with ISA-L's.
holdfast_find(ISAL isa-l/erasure_code.h isal)
target_include_directories(base_test SYSTEM PRIVATE ${HOLDFAST_ISAL_INCLUDE})
target_link_libraries(base_test PRIVATE ${HOLDFAST_ISAL})

add_executable(ending_rank chaos/rank/ending_rank.cpp)
target_link_libraries(ending_rank PRIVATE holdfast fmt::fmt GTest::gtest_main)
holdfast_test_runs(chaos_test ending_rank)

# The python3 on the PATH need not be the one for which the system's NumPy is installed.
execute_process(COMMAND ${Python3_EXECUTABLE} -c "import numpy" RESULT_VARIABLE lacks_numpy
  ERROR_QUIET)
set(python_with_numpy ${Python3_EXECUTABLE})
if(lacks_numpy)
  set(python_with_numpy /usr/bin/python3)
endif()

add_subdirectory(users)
add_subdirectory(cases)
add_subdirectory(schedule)
