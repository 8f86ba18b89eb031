! Polls for the next message with the last one's tag, and prints any that it gets.
program poll
  use moorings
  implicit none
  type(moorings_worker) :: worker
  type(moorings_message) :: message
  integer :: stat, attempt

  call moorings_connect(worker, name="model")
  call moorings_recv(worker, message, timeout=60d0, tag=7)
  do attempt = 1, 2
    call moorings_recv(worker, message, timeout=0.2d0, stat=stat, tag=message%tag)
    if (stat == moorings_ok) print "(a)", message%text
  end do
end program
