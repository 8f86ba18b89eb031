# Moorings::c            the shared C library
# Moorings::c_static     the static one, which the wheel does not have
# Moorings::fortran      the module `moorings`, if Fortran is enabled
# Moorings::fortran_mpi  the module `moorings_mpi`, if find_package(MPI) came first

get_filename_component(_moorings_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)

if(NOT TARGET Moorings::c)
  add_library(Moorings::c SHARED IMPORTED GLOBAL)
  set_target_properties(Moorings::c PROPERTIES
    IMPORTED_LOCATION "${_moorings_prefix}/lib/@SONAME@"
    INTERFACE_INCLUDE_DIRECTORIES "${_moorings_prefix}/include")
endif()

if(NOT TARGET Moorings::c_static AND EXISTS "${_moorings_prefix}/lib/libmoorings.a")
  add_library(Moorings::c_static STATIC IMPORTED GLOBAL)
  set_target_properties(Moorings::c_static PROPERTIES
    IMPORTED_LOCATION "${_moorings_prefix}/lib/libmoorings.a"
    INTERFACE_INCLUDE_DIRECTORIES "${_moorings_prefix}/include"
    INTERFACE_LINK_LIBRARIES "pthread;dl;rt;m")
endif()

# Compiled modules differ from one Fortran compiler to the next, so the project's own builds them.
function(_moorings_add_module name source)
  if(NOT TARGET Moorings::${name})
    set(modules "${CMAKE_BINARY_DIR}/moorings_modules")
    add_library(moorings_${name} STATIC EXCLUDE_FROM_ALL
      "${_moorings_prefix}/share/moorings/${source}")
    set_target_properties(moorings_${name} PROPERTIES
      Fortran_MODULE_DIRECTORY "${modules}"
      POSITION_INDEPENDENT_CODE ON)
    target_include_directories(moorings_${name}
      PUBLIC "${modules}"
      PRIVATE "${_moorings_prefix}/share/moorings")
    target_link_libraries(moorings_${name} PUBLIC ${ARGN})
    add_library(Moorings::${name} ALIAS moorings_${name})
  endif()
endfunction()

if(CMAKE_Fortran_COMPILER_LOADED)
  _moorings_add_module(fortran moorings.f90 Moorings::c)
  if(TARGET MPI::MPI_Fortran)
    _moorings_add_module(fortran_mpi moorings_mpi.f90 Moorings::fortran MPI::MPI_Fortran)
  endif()
endif()
