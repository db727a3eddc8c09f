include(${CMAKE_CURRENT_LIST_DIR}/edit_cycle.cmake)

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
  use_unity_groups(tessera_${name})
  target_include_directories(tessera_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(tessera_${name} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(tessera_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest program <name>_test from the .cpp files in `directory`.
# `PARTS count` divides its tests among `count` processes instead of 6.
# With sanitizers, each filter after `SEED_PARTS` gets five more processes, which divide its seeds.
# The remaining arguments are its dependencies.
function(add_tessera_test name directory)
  cmake_parse_arguments(test "" PARTS SEED_PARTS ${ARGN})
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
  set(excluded_filters "")
  if(TESSERA_SANITIZERS)
    list(JOIN test_SEED_PARTS : excluded_filters)
    foreach(filter IN LISTS test_SEED_PARTS)
      foreach(index RANGE 4)
        add_test(NAME ${name}_test.${filter}.${index} COMMAND ${name}_test --gtest_filter=${filter})
        set_tests_properties(${name}_test.${filter}.${index} PROPERTIES
          ENVIRONMENT "TESSERA_SEED_PART_COUNT=5;TESSERA_SEED_PART_INDEX=${index}")
      endforeach()
    endforeach()
  endif()
  math(EXPR last_index "${test_PARTS} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_test.${index} COMMAND ${name}_test --gtest_filter=-${excluded_filters})
    set_tests_properties(${name}_test.${index} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${test_PARTS};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
