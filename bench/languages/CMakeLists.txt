# What costs.py times.
add_executable(calls_c calls.c)
add_executable(calls_cpp calls.cpp)
target_link_libraries(calls_c PRIVATE holdfast)
target_link_libraries(calls_cpp PRIVATE holdfast)
if(TARGET holdfast_fortran)
  add_executable(calls_fortran calls.f90)
  target_link_libraries(calls_fortran PRIVATE holdfast_fortran)
endif()
