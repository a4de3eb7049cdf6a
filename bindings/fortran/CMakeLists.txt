# A .mod file serves only the compiler that made it, so the sources are installed as well.
add_library(holdfast_fortran STATIC
  holdfast_raw.f90 holdfast_raw_ensemble.f90 holdfast_handles.f90 holdfast_ensemble.f90
  holdfast.F90 holdfast_bytes.c)
add_library(Holdfast::fortran ALIAS holdfast_fortran)
set_target_properties(holdfast_fortran PROPERTIES
  EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
target_include_directories(holdfast_fortran PUBLIC
  $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/fortran>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/holdfast/fortran>)
target_link_libraries(holdfast_fortran PUBLIC holdfast)
# Without this, gfortran makes large local variables static, which threads would share.
target_compile_options(holdfast_fortran PRIVATE
  $<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-frecursive -std=f2018>)

install(TARGETS holdfast_fortran EXPORT Holdfast)
install(DIRECTORY ${PROJECT_BINARY_DIR}/fortran/ ./
  DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/holdfast/fortran
  FILES_MATCHING PATTERN *.mod PATTERN *.[fF]90 PATTERN *.inc PATTERN *.c)
