add_executable(overload_stage stage.cpp delay_line.cpp)
target_link_libraries(overload_stage PRIVATE holdfast_tools)

# The shared library comes first, so that the C API is taken from it and not from holdfast_tools.
add_executable(overload_caller caller.cpp chores.cpp keys.cpp load.cpp queue_target.cpp
  ../valkey_target.cpp ../valkey_connection.cpp)
target_link_libraries(overload_caller PRIVATE holdfast holdfast_tools ${CMAKE_DL_LIBS})
holdfast_units(overload_stage)
holdfast_units(overload_caller)
