if(HOLDFAST_PYTHON)
  add_subdirectory(python)
endif()
