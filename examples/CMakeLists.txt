# Part of Holdfast's build, and also a project of its own that uses an installed Holdfast.
cmake_minimum_required(VERSION 3.24)
if(NOT TARGET Holdfast::holdfast)
  project(HoldfastExamples LANGUAGES C CXX Fortran)
  find_package(Holdfast 0.1 REQUIRED)
endif()

add_executable(ring_c c/ring.c)
target_link_libraries(ring_c PRIVATE Holdfast::holdfast)

add_executable(ring_cpp cpp/ring.cpp)
target_compile_features(ring_cpp PRIVATE cxx_std_20)
target_link_libraries(ring_cpp PRIVATE Holdfast::holdfast)

if(TARGET Holdfast::fortran)
  foreach(name ring ensemble)
    add_executable(${name}_fortran fortran/${name}.f90)
    target_link_libraries(${name}_fortran PRIVATE Holdfast::fortran)
  endforeach()
  add_executable(assimilation_member assimilation/member.f90)
  target_link_libraries(assimilation_member PRIVATE Holdfast::fortran)
endif()
