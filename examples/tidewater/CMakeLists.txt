# It sees only the public headers. `holdfast demo` runs the same objects.
add_library(tidewater_objects OBJECT ensemble.cpp flood.cpp worker.cpp)
target_include_directories(tidewater_objects PRIVATE ${PROJECT_SOURCE_DIR}/include)
# Fused multiply-adds would make the result depend on the processor.
target_compile_options(tidewater_objects PRIVATE -ffp-contract=off)
# The model's arithmetic runs on one thread, and under ThreadSanitizer would slow the demo by a fifth.
if(HOLDFAST_SANITIZE STREQUAL thread)
  set_source_files_properties(flood.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=thread)
endif()

add_executable(tidewater main.cpp)
target_link_libraries(tidewater PRIVATE tidewater_objects Holdfast::holdfast)
target_link_libraries(holdfast_tools PRIVATE tidewater_objects)
