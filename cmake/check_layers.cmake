# Fails if a file in src/ includes a header of a layer that is listed after its own.
set(layers common runtime rpc types catalog metadata
           sql/parser sql/procedural
           sql/functions sql/plan sql/binder sql/fragment sql/executor sql/planner
           sql/routines
           storage replication transaction changes pgwire worker coordinator console controller cli)
set(later_layers ${layers})
foreach(layer IN LISTS layers)
  list(POP_FRONT later_layers)
  list(JOIN later_layers "|" pattern)
  file(GLOB_RECURSE files ${SOURCE_DIRECTORY}/${layer}/*)
  foreach(file IN LISTS files)
    file(STRINGS ${file} violations REGEX "^(#include|import) \"(${pattern})/")
    if(violations)
      message(SEND_ERROR "${file}: layer ${layer} depends on a later layer: ${violations}")
    endif()
  endforeach()
endforeach()
