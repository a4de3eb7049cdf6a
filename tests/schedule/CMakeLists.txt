# The last folder, so that ctest has listed all tests when it reads the schedule.
configure_file(schedule.cmake.in schedule.cmake @ONLY)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/schedule.cmake)
