# Profile-guided optimization, which packaging/build-profiled drives. It is off by default because it
# builds twice and runs a job in between. Use it where ranks share cores; see journal/cold-turns.md.
set(HOLDFAST_PROFILE "" CACHE STRING "record or use a profile; see packaging/build-profiled")

if(HOLDFAST_PROFILE STREQUAL record)
  add_library(profile_at_exit OBJECT ${CMAKE_CURRENT_LIST_DIR}/profile_at_exit.c)
  add_compile_options($<$<COMPILE_LANGUAGE:CXX>:-fprofile-generate>)
  add_link_options(-fprofile-generate LINKER:--wrap=_exit)
  link_libraries($<TARGET_OBJECTS:profile_at_exit>)
elseif(HOLDFAST_PROFILE STREQUAL use)
  # What the training did not reach is optimized as usual. Threads share the counters, and may lose counts.
  set(options -fprofile-use -fprofile-partial-training -fprofile-correction -Wno-missing-profile)
  add_compile_options("$<$<COMPILE_LANGUAGE:CXX>:${options}>")
elseif(HOLDFAST_PROFILE)
  message(FATAL_ERROR "HOLDFAST_PROFILE is '${HOLDFAST_PROFILE}'; give record, use or nothing")
endif()
