# Third-party libraries, as the one target holdfast_dependencies. They are linked statically where
# an archive is installed, so that what we build runs on compute nodes that lack them, and
# no function of a program can replace one of theirs.
# Debian has no usable archive of Abseil or fmt for a shared library, so Install.cmake copies those along.
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)

# The header comes from beside the library, as the system may have another version's.
function(holdfast_find name header)
  find_library(HOLDFAST_${name} NAMES ${ARGN} NAMES_PER_DIR REQUIRED)
  cmake_path(GET HOLDFAST_${name} PARENT_PATH folder)
  find_path(HOLDFAST_${name}_INCLUDE ${header} HINTS ${folder}/../include REQUIRED)
endfunction()
holdfast_find(XXHASH xxhash.h libxxhash.a xxhash)
holdfast_find(SODIUM sodium.h libsodium.a sodium)
holdfast_find(UTF8PROC utf8proc.h libutf8proc.a utf8proc)
holdfast_find(YAML yaml.h libyaml.a yaml)

get_target_property(abseil_file absl::strings LOCATION)
get_target_property(fmt_file fmt::fmt LOCATION)
set(dependency_files
  ${abseil_file} ${fmt_file} ${HOLDFAST_XXHASH} ${HOLDFAST_SODIUM} ${HOLDFAST_UTF8PROC}
  ${HOLDFAST_YAML})

add_library(holdfast_dependencies INTERFACE)
target_include_directories(holdfast_dependencies SYSTEM INTERFACE
  ${HOLDFAST_XXHASH_INCLUDE} ${HOLDFAST_SODIUM_INCLUDE} ${HOLDFAST_UTF8PROC_INCLUDE}
  ${HOLDFAST_YAML_INCLUDE})
# Under -march=native and the like, Abseil 20260526 includes a header that GCC allows only after this.
if(absl_VERSION VERSION_GREATER_EQUAL 20260526 AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_compile_options(holdfast_dependencies INTERFACE
    "$<$<COMPILE_LANG_AND_ID:CXX,GNU>:SHELL:-include x86gprintrin.h>")
endif()
target_link_libraries(holdfast_dependencies INTERFACE
  absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::btree absl::inlined_vector
  absl::function_ref absl::strings fmt::fmt nlohmann_json::nlohmann_json
  Threads::Threads ${HOLDFAST_XXHASH} ${HOLDFAST_SODIUM} ${HOLDFAST_UTF8PROC} ${HOLDFAST_YAML})
