# Whole-program and profile-guided optimization (journal/build-optimization.md).

# Off by default because each link of tessera then takes several core-minutes. `make build` turns it
# on, and so should any build that is measured or deployed.
option(TESSERA_OPTIMIZE "Build tessera with ThinLTO and the recorded execution profile" OFF)
option(TESSERA_INSTRUMENT "Build tessera so that it records an execution profile" OFF)

if(TESSERA_OPTIMIZE OR TESSERA_INSTRUMENT)
  # The profile names a function with internal linkage by its file name, without the directory.
  add_compile_options("SHELL:-mllvm -static-func-full-module-prefix=false")
endif()

if(TESSERA_INSTRUMENT)
  add_compile_options(-fprofile-generate "SHELL:-mllvm -vp-counters-per-site=4")
  add_link_options(-fprofile-generate)
elseif(TESSERA_OPTIMIZE)
  # The hash in the path recompiles everything when the profile changes. The path is relative so
  # that copies of the tree share the compiler cache.
  set(profile_archive ${CMAKE_CURRENT_LIST_DIR}/execution_profile.tar.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile_archive})
  file(MD5 ${profile_archive} profile_hash)
  set(profile_directory profiles/${profile_hash})
  file(ARCHIVE_EXTRACT INPUT ${profile_archive}
    DESTINATION ${PROJECT_BINARY_DIR}/${profile_directory})
  # A function that has changed since the recording is compiled as if there were no profile.
  add_compile_options(-fprofile-use=${profile_directory}/tessera.profdata -Wno-backend-plugin)
  # Objects also contain machine code, with which the test programs link quickly.
  add_compile_options(-flto=thin -ffat-lto-objects)
endif()

# Links `target` with jemalloc, and with ThinLTO if that is enabled.
function(optimize_program target)
  if(NOT TESSERA_SANITIZERS)
    target_link_libraries(${target} PRIVATE -l:libjemalloc_pic.a)
    # The kernel can then map the code in huge pages: see cli/page_retention.h.
    target_link_options(${target} PRIVATE LINKER:-z,max-page-size=0x200000)
  endif()
  if(TESSERA_OPTIMIZE)
    target_link_options(${target} PRIVATE -flto=thin -ffat-lto-objects
      LINKER:--thinlto-cache-dir=${PROJECT_BINARY_DIR}/lto-cache LINKER:-z,keep-text-section-prefix)
  endif()
endfunction()
