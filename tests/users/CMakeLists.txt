# Holdfast as its users meet it: whole jobs, started by `holdfast run` or by a real launcher.
foreach(language c cpp)
  add_test(NAME users.ring_${language}
    COMMAND holdfast_cli run --nodes 6 -- $<TARGET_FILE:ring_${language}>)
  set_tests_properties(users.ring_${language} PROPERTIES ${real_properties})
endforeach()

if(NOT HOLDFAST_PYTHON OR NOT TARGET holdfast_fortran)
  return()
endif()

add_executable(fortran_calls fortran_calls.f90)
target_link_libraries(fortran_calls PRIVATE holdfast_fortran)

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)
foreach(script IN LISTS scripts)
  string(REGEX REPLACE "^test_|\\.py$" "" name ${script})
  add_test(NAME users.${name} COMMAND ${Python3_EXECUTABLE} -B -m unittest --verbose ${script}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(users.${name} PROPERTIES ${real_properties} TIMEOUT 1800
    ENVIRONMENT PYTHONPATH=${PROJECT_BINARY_DIR}/python)
endforeach()

# pip compiles on every core, which would starve the tests whose calls are timed.
set_tests_properties(users.install PROPERTIES RUN_SERIAL ON)

add_test(NAME promises.quick COMMAND ${Python3_EXECUTABLE} -B
  ${PROJECT_SOURCE_DIR}/tests/promises/run.py --quick --build ${PROJECT_BINARY_DIR})
set_tests_properties(promises.quick PROPERTIES ${real_properties})
