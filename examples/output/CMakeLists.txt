cmake_minimum_required(VERSION 3.16)
project(output Fortran)

find_package(MPI REQUIRED)
find_package(Moorings 0.2 REQUIRED)

add_executable(model model.f90)
target_link_libraries(model Moorings::fortran_mpi)
# A fused multiply and add would round otherwise than NumPy's serial run does.
target_compile_options(model PRIVATE $<$<Fortran_COMPILER_ID:GNU>:-ffp-contract=off>)
