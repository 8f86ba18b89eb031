! Loads one save, and makes another.
program saves
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_handle) :: handle
  integer :: stat

  call moorings_connect(worker)
  call moorings_load(worker, "new", stat=stat)
  if (stat /= moorings_not_found) error stop "there is no such save yet"
  call moorings_load(worker, "old  ")
  call moorings_put(worker, reshape([1, 2, 3, 4, 5, 6], [2, 3]), handle)
  call moorings_publish(worker, "fortran/field", handle)
  call moorings_save(worker, "new", prefix="fortran/")
  call moorings_close(worker)
end program
