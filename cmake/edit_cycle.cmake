# Off by default because it hides missing includes. The `dev` preset turns it on
# (journal/edit-cycle.md).
option(TESSERA_PRECOMPILE "Parse the common library headers only once" OFF)
if(TESSERA_PRECOMPILE)
  # target_precompile_headers stores absolute paths in its output. A header that is read from the
  # standard input in / has none, so copies of the tree share the compiler cache.
  separate_arguments(precompile_flags UNIX_COMMAND ${CMAKE_CXX_FLAGS_RELEASE})
  add_custom_command(OUTPUT precompiled.pch
    COMMAND ${CMAKE_CXX_COMPILER} ${precompile_flags} -std=gnu++20 -fpch-instantiate-templates
      "-D$<JOIN:$<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>,;-D>"
      -Xclang -fno-pch-timestamp -x c++-header -o ${PROJECT_BINARY_DIR}/precompiled.pch -
      < ${CMAKE_CURRENT_LIST_DIR}/precompiled.h
    DEPENDS ${CMAKE_CURRENT_LIST_DIR}/precompiled.h
    WORKING_DIRECTORY /
    COMMAND_EXPAND_LISTS)
  add_custom_target(precompiled_headers DEPENDS precompiled.pch)
endif()

function(use_precompiled_headers target)
  if(TESSERA_PRECOMPILE)
    target_compile_options(${target} PRIVATE -include-pch precompiled.pch)
    add_dependencies(${target} precompiled_headers)
  endif()
endfunction()

# Halves the compile time. Off by default because it hides missing includes, and the execution
# profile names functions by their file. The `dev` preset turns it on (journal/edit-cycle.md).
option(TESSERA_UNITY "Compile the files of each directory of src/ in groups" OFF)
set(max_unity_group_size 12)

# CMake's UNITY_BUILD includes files by their absolute path, which defeats the compiler cache, and
# mixes directories. Here, a name in an anonymous namespace must be unique only in its directory.
function(use_unity_groups target)
  if(NOT TESSERA_UNITY OR NOT CMAKE_CURRENT_SOURCE_DIR STREQUAL ${PROJECT_SOURCE_DIR}/src)
    return()
  endif()
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  # PostgreSQL's headers define macros that conflict with other headers.
  list(FILTER sources EXCLUDE REGEX "/sql/parser/")
  foreach(source IN LISTS sources)
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR}/src ${source})
    cmake_path(GET path PARENT_PATH directory)
    list(LENGTH paths_${directory} file_count)
    list(APPEND paths_${directory} ${path})
    math(EXPR group_index "${file_count} / ${max_unity_group_size}")
    set(group unity/${directory}/${group_index}.cpp)
    list(APPEND groups ${group})
    string(APPEND text_${group} "#include \"${path}\"\n")
    set_property(SOURCE ${source} PROPERTY HEADER_FILE_ONLY ON)
  endforeach()
  list(REMOVE_DUPLICATES groups)
  foreach(group IN LISTS groups)
    file(CONFIGURE OUTPUT ${group} CONTENT ${text_${group}})
    target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${group})
  endforeach()
endfunction()
