# A .mod file serves only the compiler that made it, so the sources are installed as well.
add_library(holdfast_fortran STATIC
  holdfast_raw.f90 holdfast_raw_ensemble.f90 holdfast_numbers.f90 holdfast_handles.f90
  holdfast_elements.F90 holdfast_logs.f90 holdfast_ensemble.f90 holdfast.F90
  holdfast_matrices.F90 holdfast_bytes.c)
add_library(Holdfast::fortran ALIAS holdfast_fortran)
set_target_properties(holdfast_fortran PROPERTIES
  EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
target_include_directories(holdfast_fortran PUBLIC
  $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/fortran>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/holdfast/fortran>)
target_link_libraries(holdfast_fortran PUBLIC holdfast)
# Without -frecursive, gfortran makes large local variables static, which threads would share.
# A program under -fcoarray adds hidden components to holdfast_result unless the .mod file has them.
# With them in it, all programs agree with the library on that type's size.
# The module reads a caller's array descriptor as another type, which is safe only if the optimizer
# cannot see both sides. Hence -fno-lto.
target_compile_options(holdfast_fortran PRIVATE
  $<$<COMPILE_LANG_AND_ID:Fortran,GNU>:-frecursive -fcoarray=single -fno-lto -std=f2018>)

# Each Fortran compiler lays array descriptors out in its own way, so the header must be its own and
# not the C compiler's. It is copied, as its neighbours would hide the C compiler's headers.
file(REAL_PATH ${CMAKE_Fortran_COMPILER} compiler)
cmake_path(GET compiler PARENT_PATH compiler_folder)
find_file(HOLDFAST_FORTRAN_BINDING ISO_Fortran_binding.h NO_DEFAULT_PATH NO_CMAKE_FIND_ROOT_PATH
  HINTS ${CMAKE_Fortran_IMPLICIT_INCLUDE_DIRECTORIES} ${compiler_folder}/..
        ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES}
  PATH_SUFFIXES ../include include/flang opt/compiler/include include
  DOC "The Fortran compiler's own ISO_Fortran_binding.h")
if(NOT HOLDFAST_FORTRAN_BINDING)
  message(FATAL_ERROR "Found no ISO_Fortran_binding.h for ${CMAKE_Fortran_COMPILER}. "
    "Give its path as -DHOLDFAST_FORTRAN_BINDING=..., or use -DHOLDFAST_FORTRAN=OFF.")
endif()
configure_file(${HOLDFAST_FORTRAN_BINDING} binding/ISO_Fortran_binding.h COPYONLY)
target_include_directories(holdfast_fortran BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/binding)

# Programs may include this source, from the build tree as from an installation.
configure_file(holdfast_mpi.f90 ${PROJECT_BINARY_DIR}/fortran/holdfast_mpi.f90 COPYONLY)

install(TARGETS holdfast_fortran EXPORT Holdfast)
install(DIRECTORY ${PROJECT_BINARY_DIR}/fortran/ ./
  DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/holdfast/fortran
  FILES_MATCHING PATTERN *.mod PATTERN *.[fF]90 PATTERN *.inc PATTERN *.c)
