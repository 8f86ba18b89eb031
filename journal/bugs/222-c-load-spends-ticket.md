# Bug 222: a load that failed in C or Fortran spent its ticket

**How it showed.** `moorings_loads` gave `MOORINGS_BAD_MESSAGE` for a body that only Python can read. Its values were freed, so Python could not load it either.

**Found by.** A tester of the clients.

**Cause.** The load was made final before the body was decoded. Bug 35 was mended only for Python.

**Fix.** The body is checked first.

**Cost.** Such a ticket holds its values until it is loaded, declined or cancelled.

**Test.** `test_a_ticket_that_only_python_can_read_is_not_spent` in `tests/languages/test_c.py`.

**Attacked.** A tester reran the first case. `moorings_loads` keeps the promise by itself: the program calls nothing more, and Python then loads the ticket.
