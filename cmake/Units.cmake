# Most of a file's compile time goes into templates that all its neighbours instantiate too, so sources
# are compiled many at a time (journal/quick-build.md). tests/layers keeps their private names distinct.
set(HOLDFAST_APART "" CACHE STRING
  "A regular expression for the sources to compile alone, so that edits to them build quickly")

# These set xxHash's macros or the instruction set, or use a kernel header that clashes with libc's.
set(always_apart "/(checksum|hash_kernel_avx2|tcp_counts)\\.cpp$")

# holdfast_units(TARGET [NAME PATTERN]...) puts each source into the first unit whose pattern matches
# its path from the project's root, and the rest into one more.
#
# CMake's UNITY_BUILD includes by absolute paths, so checkouts could not share a compiler cache.
function(holdfast_units target)
  get_target_property(sources ${target} SOURCES)
  set(used)
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source NORMALIZE)
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE path)
    if(path MATCHES "${always_apart}" OR (HOLDFAST_APART AND path MATCHES "${HOLDFAST_APART}"))
      continue()
    endif()
    set(units ${ARGN} rest .)
    set(pattern "^$")
    while(NOT path MATCHES "${pattern}")
      list(POP_FRONT units unit pattern)
    endwhile()
    list(APPEND used ${unit})
    string(APPEND text_of_${unit} "#include \"${path}\"\n")
    set_source_files_properties(${source} PROPERTIES HEADER_FILE_ONLY ON)
  endforeach()
  list(REMOVE_DUPLICATES used)
  foreach(unit IN LISTS used)
    set(file ${PROJECT_BINARY_DIR}/units/${target}_${unit}.cpp)
    file(CONFIGURE OUTPUT ${file} CONTENT "${text_of_${unit}}")
    target_sources(${target} PRIVATE ${file})
  endforeach()
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR})
endfunction()

# With paths relative to the checkout, all of a user's checkouts share one cache. A profile names
# the paths, and the cache would shorten them for only one of its two builds.
find_program(HOLDFAST_CCACHE ccache)
if(HOLDFAST_CCACHE AND NOT CMAKE_CXX_COMPILER_LAUNCHER AND NOT HOLDFAST_PROFILE)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} ${HOLDFAST_CCACHE})
endif()
