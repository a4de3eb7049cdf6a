# The static library. Like the shared one it defines only holdfast_*, so a program may use other
# versions of our dependencies: all is linked into one object, whose other symbols are made local.

# A dependency goes in if it has an archive. Otherwise the program links its shared library.
set(static_archives)
set(static_shared)
foreach(library IN LISTS dependency_files)
  string(REGEX REPLACE "\\.(a|so[.0-9]*)$" "" stem ${library})
  string(REGEX REPLACE "libabsl_strings$" "libabsl_*" stem ${stem})
  file(GLOB archives ${stem}.a)
  list(APPEND static_archives ${archives})
  # shared_library.cpp has all that we use of a shared fmt.
  if(NOT archives AND NOT library STREQUAL fmt_file)
    file(GLOB shared ${stem}.so)
    list(APPEND static_shared ${shared})
  endif()
endforeach()

# Once a program has threads, gfortran's runtime calls these, but it does not pull them into a static
# link. The program would crash at its first I/O or at its end.
set(pthread_calls self create join key_create key_delete getspecific setspecific
  mutex_init mutex_destroy mutex_lock mutex_trylock mutex_unlock
  cond_init cond_destroy cond_wait cond_broadcast
  rwlock_rdlock rwlock_wrlock rwlock_unlock)
list(TRANSFORM pthread_calls PREPEND -upthread_)

set(whole ${PROJECT_BINARY_DIR}/holdfast.o)
add_custom_command(OUTPUT ${whole}
  COMMAND ${CMAKE_CXX_COMPILER} -r -nostdlib -Wl,--force-group-allocation ${wrap_new} -o ${whole}
          ${pthread_calls} ${library_objects} -Wl,--start-group ${static_archives} -Wl,--end-group
  COMMAND sh ${CMAKE_CURRENT_LIST_DIR}/keep-only-c-api ${CMAKE_NM} ${CMAKE_OBJCOPY} ${whole}
  DEPENDS holdfast_core holdfast_boundary ${library_objects}
  COMMENT "Linking the static library's one object" COMMAND_EXPAND_LISTS VERBATIM)

add_library(holdfast_static STATIC ${whole})
add_library(Holdfast::static ALIAS holdfast_static)
set_target_properties(holdfast_static PROPERTIES EXPORT_NAME static LINKER_LANGUAGE C)
target_include_directories(holdfast_static INTERFACE
  $<TARGET_PROPERTY:holdfast,INTERFACE_INCLUDE_DIRECTORIES>)
target_link_libraries(holdfast_static INTERFACE ${static_shared} stdc++ m pthread dl)

# -lholdfast finds this linker script under -static, so that C and Fortran need no further flags.
list(JOIN static_shared " " shared)
if(shared)
  set(shared "AS_NEEDED(${shared}) ")
endif()
file(CONFIGURE OUTPUT ${CMAKE_ARCHIVE_OUTPUT_DIRECTORY}/libholdfast.a
  CONTENT "INPUT(libholdfast_static.a ${shared}-lstdc++ -lm -lpthread -ldl)\n")
