! Sections, and puts and fetches that are waited for later.
program requests
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_request) :: put, fetch
  type(moorings_message) :: message
  type(moorings_handle) :: handle
  integer, allocatable :: a(:, :), b(:, :)
  character(200) :: address
  integer :: i, stat

  call get_command_argument(1, address)
  call moorings_connect(worker, trim(address))
  allocate(a(1002, 1002), b(1002, 1002))
  do i = 1, size(a)
    a(mod(i - 1, 1002) + 1, (i - 1) / 1002 + 1) = i
  end do

  call moorings_iput(worker, a(2:1001, 2:1001), put)
  call moorings_send(worker, moorings_id(worker), put%handle)
  call moorings_drop(put%handle)
  call moorings_wait(put, stat=stat)
  if (stat /= moorings_refused) error stop "a drop ends the request"
  call moorings_recv(worker, message)
  call moorings_ifetch(message%handles(1), fetch)
  call moorings_wait(fetch)
  b = 0
  call moorings_fetch_into(message%handles(1), b(2:1001, 1001:2:-1))
  if (any(b(2:1001, 1001:2:-1) /= a(2:1001, 2:1001))) error stop "wrong interior"
  if (count(b /= 0) /= 1000000) error stop "the halo was written"
  call moorings_fetch_into(message%handles(1), b, stat=stat)
  if (stat /= moorings_refused) error stop "the shapes differ"

  call moorings_iput(worker, a(7, 9:1:-2), put)
  call moorings_wait(put)
  call moorings_fetch_into(put%handle, b(1, :5))
  if (any(b(1, :5) /= a(7, 9:1:-2))) error stop "wrong row"
  call moorings_put(worker, a(:0, 1), handle)
  call moorings_fetch_into(handle, b(:0, 1))
  call moorings_close(worker)
end program
