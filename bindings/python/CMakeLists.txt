# The package is built for the python3 on the PATH, unless Python3_EXECUTABLE names another.
find_program(Python3_EXECUTABLE python3 REQUIRED)
find_package(Python3 3.9 REQUIRED COMPONENTS Interpreter Development.Module)
set(PYBIND11_NOPYTHON ON)
find_package(pybind11 REQUIRED)
find_package(Threads REQUIRED)

set(package ${PROJECT_BINARY_DIR}/python/holdfast)
Python3_add_library(holdfast_python MODULE WITH_SOABI
  arguments.cpp batch.cpp checkpoint_calls.cpp ensemble_calls.cpp exit.cpp module.cpp outcomes.cpp
  log_calls.cpp strided.cpp thread_end.cpp)
holdfast_units(holdfast_python)
target_link_options(holdfast_python PRIVATE LINKER:--wrap=__gxx_personality_v0) # thread_end.cpp
set_target_properties(holdfast_python PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package})
target_link_libraries(holdfast_python PRIVATE holdfast pybind11::headers Threads::Threads)

file(MAKE_DIRECTORY ${package})
file(GLOB modules CONFIGURE_DEPENDS holdfast/*.py holdfast/*.pyi holdfast/py.typed)
foreach(module IN LISTS modules)
  configure_file(${module} ${package} COPYONLY)
endforeach()

set(HOLDFAST_PYTHON_DIR lib/python3/dist-packages CACHE STRING
  "Where the Python package is installed, under the prefix")
file(RELATIVE_PATH package_to_library
  ${CMAKE_INSTALL_PREFIX}/${HOLDFAST_PYTHON_DIR}/holdfast ${CMAKE_INSTALL_FULL_LIBDIR})
install(TARGETS holdfast_python DESTINATION ${HOLDFAST_PYTHON_DIR}/holdfast)
# In a wheel the libraries are inside the package.
holdfast_library_paths(holdfast_python DESTINATION ${HOLDFAST_PYTHON_DIR}/holdfast
  BUILT ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}
  INSTALLED $ORIGIN/${CMAKE_INSTALL_LIBDIR} $ORIGIN/${package_to_library})
install(FILES ${modules} DESTINATION ${HOLDFAST_PYTHON_DIR}/holdfast)
