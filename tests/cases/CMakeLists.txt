# One test for each case. They use NumPy, mpi4py and every binding.
if(NOT HOLDFAST_PYTHON OR NOT TARGET holdfast_fortran)
  return()
endif()

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.py)
list(FILTER scripts EXCLUDE REGEX "^support/")
foreach(script IN LISTS scripts)
  string(REGEX REPLACE "(.*)/(.*)\\.py" "cases.\\1.\\2" name ${script})
  add_test(NAME ${name} COMMAND ${python_with_numpy} -B ${CMAKE_CURRENT_SOURCE_DIR}/run.py ${script})
  set_tests_properties(${name} PROPERTIES ${real_properties} SKIP_RETURN_CODE 77 TIMEOUT 960
    ENVIRONMENT HOLDFAST_BUILD=${PROJECT_BINARY_DIR})
  file(STRINGS ${script} needs_cores REGEX "^# Needs: (quiet )?cores\\.$")
  if(needs_cores)
    list(APPEND cases_with_own_cores ${name})
  endif()
endforeach()
set(cases_with_own_cores ${cases_with_own_cores} PARENT_SCOPE)
