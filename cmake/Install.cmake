# What `cmake --install` puts in place, and the .deb that CPack makes of it.
include(CMakePackageConfigHelpers)

# Shared dependencies go into a folder of our own. An RPATH, unlike a RUNPATH, also finds what they
# need of each other.
file(RELATIVE_PATH bin_to_private
  ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR}/holdfast)
target_link_options(holdfast PRIVATE LINKER:--disable-new-dtags)
target_link_options(holdfast_cli PRIVATE LINKER:--disable-new-dtags)
# They are found as the loader would. CMake misses a path that the compiler adds, as conda's does.
# The dot keeps the two entries apart, or installing would remove the compiler's with ours.
list(TRANSFORM dependency_files REPLACE "/[^/]*$" "/." OUTPUT_VARIABLE dependency_folders)
list(FILTER dependency_folders EXCLUDE REGEX "^(/usr)?/lib")

install(TARGETS holdfast EXPORT Holdfast RUNTIME_DEPENDENCY_SET needed)
install(TARGETS holdfast_cli RUNTIME_DEPENDENCY_SET needed)
install(RUNTIME_DEPENDENCY_SET needed DESTINATION ${CMAKE_INSTALL_LIBDIR}/holdfast
  PRE_INCLUDE_REGEXES libabsl libfmt libxxhash libsodium libutf8proc libyaml
  PRE_EXCLUDE_REGEXES .)
holdfast_library_paths(holdfast DESTINATION ${CMAKE_INSTALL_LIBDIR}
  BUILT ${dependency_folders} INSTALLED $ORIGIN/holdfast ${CMAKE_INSTALL_RPATH})
holdfast_library_paths(holdfast_cli DESTINATION ${CMAKE_INSTALL_BINDIR}
  BUILT ${dependency_folders} INSTALLED $ORIGIN/${bin_to_private} ${CMAKE_INSTALL_RPATH})
if(TARGET holdfast_static)
  install(TARGETS holdfast_static EXPORT Holdfast)
  install(FILES ${CMAKE_ARCHIVE_OUTPUT_DIRECTORY}/libholdfast.a TYPE LIB)
endif()
install(DIRECTORY include/holdfast TYPE INCLUDE)
install(FILES examples/slurm/job.sbatch examples/slurm/ensemble.sbatch examples/slurm/member.f90
  examples/slurm/acceptance.sbatch
  DESTINATION ${CMAKE_INSTALL_DATADIR}/holdfast)

# The manual, with the examples that it links to. `--component manual` installs only these.
file(RELATIVE_PATH doc_to_include ${CMAKE_INSTALL_FULL_DOCDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
install(FILES LICENSE TYPE DOC COMPONENT manual)
install(DIRECTORY examples TYPE DOC USE_SOURCE_PERMISSIONS COMPONENT manual
  PATTERN *.md EXCLUDE PATTERN __pycache__ EXCLUDE)
install(SCRIPT cmake/InstallManual.cmake
  CODE "holdfast_install_manual([[${PROJECT_SOURCE_DIR}]] [[${CMAKE_INSTALL_DOCDIR}]] [[${doc_to_include}]])"
  COMPONENT manual)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Holdfast)
install(EXPORT Holdfast FILE HoldfastConfig.cmake NAMESPACE Holdfast::
  DESTINATION ${package_folder})
write_basic_package_version_file(HoldfastConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/HoldfastConfigVersion.cmake DESTINATION ${package_folder})

# The .pc files find the rest from their own place, so the tree can be moved.
file(RELATIVE_PATH pkgconfig_to_include
  ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
set(pkgconfig_names holdfast)
if(TARGET holdfast_fortran)
  list(APPEND pkgconfig_names holdfast-fortran)
endif()
foreach(name IN LISTS pkgconfig_names)
  configure_file(cmake/${name}.pc.in ${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME holdfast)
set(CPACK_PACKAGE_CONTACT "The Holdfast authors")
set(CPACK_RESOURCE_FILE_LICENSE ${PROJECT_SOURCE_DIR}/LICENSE)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
