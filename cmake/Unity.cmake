# With -DCMAKE_UNITY_BUILD=ON each folder of a target is compiled as one file, which instantiates its
# templates once. CI needs that to fit the sanitizers on a small machine.
function(holdfast_group_by_folder target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(source IN LISTS sources)
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET folder FILENAME group)
    if(folder MATCHES "/sim/(checks|faults|load|measures|network)$")
      set(group sim)  # They share all their templates, and two are named like folders of harness/.
    endif()
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# Files that must stay apart: they set xxHash's macros, use a kernel header, or share a private name with a neighbour.
# A shared function name may compile, and call the neighbour's overload.
set_source_files_properties(
  src/base/checksum.cpp src/base/hash_kernel_avx2.cpp
  src/api/erase_prefix.cpp src/membership/detector/witness.cpp
  src/membership/lifecycle/joins.cpp src/guest/guest.cpp src/peer/relay.cpp src/replication/reads.cpp
  src/runtime/tcp_counts.cpp src/api/health.cpp tools/status/health_text.cpp sim/measures/scale.cpp
  PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
