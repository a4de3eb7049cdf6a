# holdfast_library_paths(TARGET DESTINATION folder BUILT path... INSTALLED path...) says where a target
# finds its libraries in the build, and once it is in DESTINATION. Call it after install(TARGETS).
#
# CMake makes room for the installed paths with empty entries, which the loader takes for the working
# directory. Here that room is a run of slashes.
function(holdfast_library_paths target)
  cmake_parse_arguments(PARSE_ARGV 1 paths "" DESTINATION "BUILT;INSTALLED")
  list(JOIN paths_INSTALLED ":" installed)
  string(REGEX REPLACE "." "/" room "${installed}")
  list(APPEND paths_BUILT "$ORIGIN${room}.")
  list(REMOVE_DUPLICATES paths_BUILT)
  list(JOIN paths_BUILT ":" built)
  set_target_properties(${target} PROPERTIES
    BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "${paths_BUILT}")
  install(CODE "
    set(file [[${paths_DESTINATION}/$<TARGET_FILE_NAME:${target}>]])
    cmake_path(ABSOLUTE_PATH file BASE_DIRECTORY \"\${CMAKE_INSTALL_PREFIX}/\")
    file(RPATH_CHANGE FILE \"\$ENV{DESTDIR}\${file}\"
      OLD_RPATH [[${built}]] NEW_RPATH [[${installed}]])")
endfunction()
