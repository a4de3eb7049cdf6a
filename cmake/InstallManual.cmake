# Run by `cmake --install`, to install the manual with links that work in the installed tree.
# The pages and the examples keep their places relative to each other. Links to headers and to the
# Fortran sources follow those to where they are installed. Other files are not installed, so a
# link to one becomes its path in the source tree.
function(holdfast_install_manual source destination to_include)
  cmake_path(ABSOLUTE_PATH destination BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}/")
  cmake_path(ABSOLUTE_PATH destination BASE_DIRECTORY "${CMAKE_CURRENT_BINARY_DIR}")
  set(up "([./]*)")
  set(text "\\[([^][]*)\\]")
  set(source_only "CONTRIBUTING|docs/contributing/|bench/|journal/|packaging/|src/|tests/")

  file(GLOB pages RELATIVE "${source}" "${source}/docs/*.md")
  file(GLOB_RECURSE example_pages RELATIVE "${source}" "${source}/examples/*.md")
  foreach(page README.md CHANGELOG.md ${pages} ${example_pages})
    file(READ "${source}/${page}" content)
    string(REPLACE "](contributing/" "](../docs/contributing/" content "${content}")
    string(REGEX REPLACE "\\]\\(${up}include/" "](\\1${to_include}/" content "${content}")
    string(REGEX REPLACE "\\]\\(${up}bindings/fortran/" "](\\1${to_include}/holdfast/fortran/"
      content "${content}")
    string(REGEX REPLACE "${text}\\(${up}((${source_only})[^)#]*)[^)]*\\)"
      "\\1 (`\\3` in the source)" content "${content}")

    # Installing the original first gives the file its mode, and its line in the manifest.
    cmake_path(GET page PARENT_PATH folder)
    file(INSTALL "${source}/${page}" DESTINATION "${destination}/${folder}")
    file(WRITE "$ENV{DESTDIR}${destination}/${page}" "${content}")
  endforeach()
endfunction()
