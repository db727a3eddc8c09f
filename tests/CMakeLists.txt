include_directories(${CMAKE_CURRENT_SOURCE_DIR})

add_tessera_library(test_main main GTest::gmock)
add_tessera_library(simulated_runtime simulation/runtime tessera_runtime)
add_tessera_library(simulated_storage simulation/storage tessera_storage)
add_tessera_library(simulated_metadata simulation/metadata tessera_metadata)
set(simulated_node tessera_simulated_runtime tessera_simulated_storage tessera_simulated_metadata)

add_tessera_test(runtime unit/runtime tessera_simulated_runtime)
add_tessera_test(rpc unit/rpc tessera_rpc tessera_simulated_runtime)
add_tessera_test(types unit/types tessera_types)
add_tessera_test(catalog unit/catalog tessera_catalog)
add_tessera_test(metadata unit/metadata tessera_simulated_runtime tessera_simulated_metadata)
add_tessera_test(parser unit/parser tessera_sql_parser)
add_tessera_test(procedural unit/procedural PARTS 1 tessera_sql_procedural)
add_tessera_test(functions unit/functions tessera_sql_functions)
add_tessera_test(executor unit/executor tessera_sql_planner)
add_tessera_test(planner unit/planner tessera_sql_planner tessera_simulated_runtime)
# __FILE__ cannot locate their case files, because ccache can make it a relative path.
set_property(TARGET functions_test planner_test APPEND PROPERTY
  COMPILE_DEFINITIONS TEST_SOURCE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
add_tessera_test(storage unit/storage tessera_simulated_runtime tessera_simulated_storage)
add_tessera_test(replication unit/replication tessera_replication ${simulated_node})
add_tessera_test(transaction unit/transaction tessera_transaction ${simulated_node})
add_tessera_test(pgwire unit/pgwire tessera_pgwire tessera_simulated_runtime pq)
add_tessera_test(coordinator unit/coordinator tessera_coordinator)
add_tessera_test(console unit/console PARTS 1 tessera_console)
add_tessera_test(controller unit/controller tessera_controller)
add_tessera_test(replication_simulation simulation/replication
  tessera_replication ${simulated_node})
add_tessera_test(controller_simulation simulation/controller
  tessera_controller tessera_simulated_runtime tessera_simulated_metadata)
add_tessera_test(quorum_simulation simulation/quorum PARTS 2
  tessera_metadata tessera_simulated_runtime)
add_tessera_test(bench unit/bench tessera_bench)
add_tessera_test(backup unit/backup PARTS 1 tessera_backup)
# CTest starts the tests in this order, and those of model_test are the longest.
add_tessera_test(model simulation/model PARTS 11
  tessera_worker tessera_coordinator tessera_controller ${simulated_node}
  SEED_PARTS Model.LargeTransactions)
foreach(name fault_injector faulted_workload message_replayer message_tap move_workload
    recovery_check simulated_cluster sql_client traffic_monitor)
  target_sources(model_test PRIVATE simulation/cluster/${name}.cpp)
endforeach()
if(NOT TESSERA_SANITIZERS)
  target_link_libraries(model_test PRIVATE jemalloc)
endif()
add_tessera_test(simulation simulation/cluster PARTS 64
  tessera_worker tessera_coordinator tessera_controller ${simulated_node}
  SEED_PARTS SpeculationFaults.Exclusive* Failover.OfBusy* Cutover.RollingRestart*
    StagedRewriteFaults.* LedgerClaimFaults.* IndexBackfill.OmitsEntriesThatWritersDelete
    *ChangeStreamFaults.* ConcurrentDistributionFaults.*)
add_tessera_test(session simulation/session
  tessera_worker tessera_coordinator tessera_controller ${simulated_node})
target_sources(simulation_test PRIVATE simulation/session/recording_client.cpp)
target_sources(session_test PRIVATE simulation/cluster/simulated_cluster.cpp)

# Without the fuzzer instrumentation, the fuzz targets are only compiled.
add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS fuzz/*_fuzzer.cpp)
foreach(source IN LISTS fuzzer_sources)
  get_filename_component(name ${source} NAME_WE)
  if(TESSERA_SANITIZERS MATCHES fuzzer)
    add_executable(${name} EXCLUDE_FROM_ALL ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})
  endif()
  target_link_libraries(${name} PRIVATE
    tessera_worker tessera_coordinator tessera_controller ${simulated_node})
  add_dependencies(fuzzers ${name})
endforeach()

file(GLOB benchmark_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/micro/*_benchmark.cpp)
add_custom_target(benchmarks)
foreach(source IN LISTS benchmark_sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE
    tessera_worker tessera_coordinator tessera_controller ${simulated_node} jemalloc)
  add_dependencies(benchmarks ${name})
endforeach()
foreach(name hot_mix_benchmark hot_row_benchmark message_count_benchmark)
  target_sources(${name} PRIVATE simulation/cluster/message_tap.cpp
    simulation/cluster/simulated_cluster.cpp simulation/cluster/sql_client.cpp)
endforeach()
