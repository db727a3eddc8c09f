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

# Defines the static library tessera_<name> from the .cpp and .proto files below `directory`.
# The remaining arguments are its dependencies.
function(add_tessera_library name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src ${directory}/*.proto)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(schema IN LISTS schemas)
    string(REPLACE ".proto" ".pb" output ${output_directory}/${schema})
    add_custom_command(
      OUTPUT ${output}.cc ${output}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${schema}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    set_source_files_properties(${output}.cc PROPERTIES COMPILE_OPTIONS -w)
    list(APPEND sources ${output}.cc ${output}.h)
  endforeach()
  if(NOT sources)
    add_library(tessera_${name} INTERFACE)
    target_link_libraries(tessera_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(tessera_${name} STATIC ${sources})
  use_precompiled_headers(tessera_${name})
  target_include_directories(tessera_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(tessera_${name} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(tessera_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest program <name>_test from the .cpp files in `directory`.
# `PARTS count` divides its tests among `count` processes instead of 6.
# The remaining arguments are its dependencies.
function(add_tessera_test name directory)
  cmake_parse_arguments(test "" PARTS "" ${ARGN})
  if(NOT test_PARTS)
    set(test_PARTS 6)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  if(NOT sources)
    message(FATAL_ERROR "${name}_test: the directory ${directory} has no .cpp file")
  endif()
  add_executable(${name}_test ${sources})
  use_precompiled_headers(${name}_test)
  target_link_libraries(${name}_test PRIVATE
    ${test_UNPARSED_ARGUMENTS} tessera_test_main rapidcheck)
  math(EXPR last_index "${test_PARTS} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_test.${index} COMMAND ${name}_test)
    set_tests_properties(${name}_test.${index} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${test_PARTS};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
