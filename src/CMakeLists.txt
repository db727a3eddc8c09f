include(${PROJECT_SOURCE_DIR}/cmake/optimization.cmake)

add_tessera_library(common common
  fmt::fmt spdlog::spdlog protobuf::libprotobuf xxhash prometheus-cpp-core Threads::Threads
  absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::node_hash_map
  absl::inlined_vector absl::strings absl::time absl::int128 absl::cleanup)
add_tessera_library(runtime runtime tessera_common OpenSSL::SSL -l:liburing.a)
add_tessera_library(rpc rpc tessera_runtime)
add_tessera_library(types types tessera_common mpfr gmpxx gmp utf8proc icui18n icuuc)
add_tessera_library(catalog catalog tessera_types)
add_tessera_library(metadata metadata tessera_rpc)
add_tessera_library(sql_parser sql/parser tessera_common pg_query)
add_tessera_library(sql_procedural sql/procedural tessera_sql_parser tessera_types)
add_tessera_library(sql_functions sql/functions
  tessera_sql_parser tessera_catalog tessera_runtime re2 stemmer OpenSSL::Crypto)
add_tessera_library(sql_plan sql/plan tessera_sql_functions tessera_catalog)
add_tessera_library(sql_binder sql/binder tessera_sql_procedural tessera_sql_plan)
add_tessera_library(sql_fragment sql/fragment tessera_sql_plan)
add_tessera_library(sql_executor sql/executor tessera_sql_fragment)
add_tessera_library(sql_planner sql/planner tessera_sql_binder tessera_sql_executor)
add_tessera_library(sql_routines sql/routines tessera_sql_planner)
add_tessera_library(storage storage tessera_runtime rocksdb)
add_tessera_library(replication replication tessera_storage tessera_metadata)
add_tessera_library(transaction transaction tessera_replication tessera_types lz4)
add_tessera_library(changes changes tessera_transaction zstd)
add_tessera_library(pgwire pgwire tessera_runtime tessera_types OpenSSL::Crypto)
add_tessera_library(worker worker tessera_changes tessera_sql_routines)
add_tessera_library(coordinator coordinator
  tessera_changes tessera_sql_routines tessera_pgwire pq)
add_tessera_library(controller controller tessera_transaction)
add_tessera_library(console console tessera_coordinator)
add_tessera_library(bench cli/bench tessera_runtime pq)
add_tessera_library(backup cli/backup tessera_coordinator tessera_bench curl zstd)
set(cli_support_sources cli/local_files.cpp cli/parallel_jobs.cpp cli/sql_connection.cpp)
target_sources(tessera_backup PRIVATE ${cli_support_sources})
include(${PROJECT_SOURCE_DIR}/cmake/embed_files.cmake)
embed_files(tessera_sql_functions /usr/share/postgresql/15/tsearch_data
  sql/functions/search/dictionary_files.cpp.in)
embed_files(tessera_console ${CMAKE_CURRENT_SOURCE_DIR}/console/assets console/console_assets.cpp.in)
embed_files(tessera_bench ${PROJECT_SOURCE_DIR}/workload cli/bench/workload_files.cpp.in)
embed_files(tessera_bench ${CMAKE_CURRENT_SOURCE_DIR}/cli/bench/tpcc/sql cli/bench/tpcc/tpcc_files.cpp.in)

file(GLOB cli_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
  cli/*.cpp cli/cluster/*.cpp)
list(REMOVE_ITEM cli_sources ${cli_support_sources})
if(cli_sources)
  add_executable(tessera ${cli_sources})
  target_link_libraries(tessera PRIVATE
    tessera_worker tessera_console tessera_controller tessera_backup)
  target_compile_definitions(tessera PRIVATE TESSERA_VERSION="${PROJECT_VERSION}"
    BOOST_PROCESS_USE_STD_FS)
  set_target_properties(tessera PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  optimize_program(tessera)
  add_dependencies(tessera check_layers)
endif()

if(TARGET tessera_sql_parser)
  get_target_property(parser_type tessera_sql_parser TYPE)
  if(parser_type STREQUAL STATIC_LIBRARY)
    target_include_directories(tessera_sql_parser SYSTEM PRIVATE /usr/include/postgresql/15/server)
  endif()
endif()

add_custom_target(check_layers
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${CMAKE_CURRENT_SOURCE_DIR}
          -P ${PROJECT_SOURCE_DIR}/cmake/check_layers.cmake)
