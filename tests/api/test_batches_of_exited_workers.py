"""`recv_many` gives all that is here, also by the name of a worker that has exited."""

from support import demand


def test_recv_many_by_name_gives_all_of_an_exited_workers_messages(a, b, c):
    gone = a.watch("b")
    for step in range(20):
        b.send(a, step)
    b.flush()
    b.close()
    gone.result(timeout=10)
    c.send(a, "last")
    a.recv(sender=c, timeout=10)
    bodies = [message.body for message in a.recv_many(20, sender="b", timeout=10)]
    demand(bodies == list(range(20)), bodies)
