cmake_minimum_required(VERSION 3.16)
project(ensemble Fortran)

find_package(MPI REQUIRED)
find_package(Moorings 0.2 REQUIRED)

add_executable(member member.f90)
target_link_libraries(member Moorings::fortran_mpi)
