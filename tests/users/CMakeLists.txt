# Holdfast as its users meet it: whole jobs, started by `holdfast run` or by a real launcher.
foreach(language c cpp)
  add_test(NAME ${HOLDFAST_TEST_PREFIX}users.ring_${language}
    COMMAND holdfast_cli run --nodes 6 -- $<TARGET_FILE:ring_${language}>)
  set_tests_properties(${HOLDFAST_TEST_PREFIX}users.ring_${language} PROPERTIES ${real_properties})
endforeach()

if(NOT HOLDFAST_PYTHON OR NOT TARGET holdfast_fortran)
  return()
endif()

foreach(program fortran_calls fortran_checkpoints fortran_ensemble fortran_log)
  add_executable(${program} ${program}.f90)
  target_link_libraries(${program} PRIVATE holdfast_fortran)
endforeach()

# A program's flags change its default kinds and where its temporaries go, but not the module's.
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  foreach(source fortran_calls.f90 ../../examples/fortran/ring.f90 ../../examples/fortran/ensemble.f90)
    cmake_path(GET source STEM name)
    add_executable(${name}_promoted ${source})
    target_link_libraries(${name}_promoted PRIVATE holdfast_fortran)
    target_compile_options(${name}_promoted PRIVATE -Ofast -fdefault-real-8 -fdefault-integer-8)
    target_link_options(${name}_promoted PRIVATE -Ofast)
  endforeach()
endif()

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)
foreach(script IN LISTS scripts)
  string(REGEX REPLACE "^test_|\\.py$" "" name ${script})
  set(python ${Python3_EXECUTABLE})
  if(name MATCHES "^(arrays|checkpoints|confined|slices|conversions|ensemble|old_ensemble|scoreboard|snapshots)$")
    set(python ${python_with_numpy})
  endif()
  add_test(NAME users.${name} COMMAND ${python} -B -m unittest --verbose ${script}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(users.${name} PROPERTIES ${real_properties} TIMEOUT 1800
    ENVIRONMENT PYTHONPATH=${PROJECT_BINARY_DIR}/python)
endforeach()

add_test(NAME promises.quick COMMAND ${Python3_EXECUTABLE} -B
  ${PROJECT_SOURCE_DIR}/tests/promises/run.py --quick --build ${PROJECT_BINARY_DIR})
set_tests_properties(promises.quick PROPERTIES ${real_properties})

# These two shape or delay links, in networks of their own.
execute_process(COMMAND unshare --net true RESULT_VARIABLE no_namespaces OUTPUT_QUIET ERROR_QUIET)
if(NOT no_namespaces)
  add_test(NAME promises.wanted_block COMMAND ${Python3_EXECUTABLE} -B
    ${PROJECT_SOURCE_DIR}/tests/promises/run.py wanted_block --build ${PROJECT_BINARY_DIR})
  set_tests_properties(promises.wanted_block PROPERTIES ${real_properties})
endif()
if(TARGET overload_stage)
  add_test(NAME users.calm_jobs COMMAND ${Python3_EXECUTABLE} -B ${PROJECT_SOURCE_DIR}/bench/calm.py
    --build ${PROJECT_BINARY_DIR} --round-trips 0 2 --cores idle
    --loads 64K 256K all-sizes threads-64K threads-1M)
  set_tests_properties(users.calm_jobs PROPERTIES ${real_properties} SKIP_RETURN_CODE 77)
endif()
