# Adds the definition of get_workload_file, with the text of each file in workload/, to `target`.
function(embed_workload target)
  file(GLOB paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/workload/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
  foreach(path IN LISTS paths)
    get_filename_component(name ${path} NAME)
    file(READ ${path} text)
    string(APPEND workload_file_cases
      "  if (file_name == \"${name}\") return R\"workload(${text})workload\";\n")
  endforeach()
  set(output ${PROJECT_BINARY_DIR}/generated/workload_files.cpp)
  configure_file(${PROJECT_SOURCE_DIR}/src/cli/bench/workload_files.cpp.in ${output} @ONLY)
  target_sources(${target} PRIVATE ${output})
endfunction()
