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
  file(STRINGS ${script} needs_slurm REGEX "^# Needs: slurm\\.$")
  if(needs_slurm)
    set_tests_properties(${name} PROPERTIES PROCESSORS 2)
  endif()
endforeach()

# The longest start first.
set_tests_properties(
  cases.calls.many_claims_never_expire
  cases.operator.controller_outage_gives_member_up
  cases.operator.limit_between_two_stores_is_not_saved
  cases.snapshots.savers_own_disk_hangs
  cases.snapshots.stuck_disk_stops_saves_silently
  cases.stress.overload_stalls_keys
  PROPERTIES COST 250)
