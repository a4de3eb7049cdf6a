# What compare.py runs beside `holdfast bench`.
add_executable(bench_valkey valkey_main.cpp valkey_target.cpp valkey_connection.cpp)
holdfast_units(bench_valkey)
add_executable(bench_tcp tcp_streams.cpp)
target_link_libraries(bench_valkey PRIVATE holdfast_tools)
target_link_libraries(bench_tcp PRIVATE holdfast_tools)

add_executable(bench_mesh mesh.cpp)
target_link_libraries(bench_mesh PRIVATE holdfast_tools)

add_executable(key_index_bench key_index_bench.cpp)
target_link_libraries(key_index_bench PRIVATE holdfast_tools)

add_executable(log_bench log_bench.cpp)
target_link_libraries(log_bench PRIVATE holdfast_tools)

add_executable(startup_bench startup_bench.cpp)
target_link_libraries(startup_bench PRIVATE holdfast_tools)

add_executable(snapshot_bench snapshot_bench.cpp)
target_link_libraries(snapshot_bench PRIVATE holdfast)

add_executable(watching_bench watching_bench.cpp)
target_link_libraries(watching_bench PRIVATE holdfast_tools)

add_executable(lockstep_bench lockstep_bench.cpp)
target_link_libraries(lockstep_bench PRIVATE holdfast_tools)

add_subdirectory(overload)
