# Adds a source file to `target` that is made from the file `template`. In it, @file_cases@ becomes
# statements that return the text of the file called `file_name` in `directory`.
function(embed_files target directory template)
  file(GLOB paths CONFIGURE_DEPENDS ${directory}/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
  foreach(path IN LISTS paths)
    get_filename_component(name ${path} NAME)
    file(READ ${path} text)
    string(APPEND file_cases
      "  if (file_name == \"${name}\") return R\"embedded(${text})embedded\";\n")
  endforeach()
  get_filename_component(output_name ${template} NAME_WLE)
  set(output ${PROJECT_BINARY_DIR}/generated/${output_name})
  configure_file(${template} ${output} @ONLY)
  target_sources(${target} PRIVATE ${output})
endfunction()
