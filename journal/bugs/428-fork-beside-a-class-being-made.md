# Bug 428: a child that was forked while another thread received a class hung

**How it showed.** One thread loaded instances of local classes, and another forked. A third to two thirds of the children hung at their first such load.

**Found by.** A tester of the clients.

**Cause.** The child inherited a lock that only its parent's thread could release, as in [bug 74](074-forks-beside-threads.md). cloudpickle has another such lock, for the classes that it pickles.

**Fix.** A child gets new locks. A class counts as made, and as filled, only after the last step of each, so the child does again what it finds half done.

**Cost.** None.

**Test.** `test_a_fork_while_another_thread_makes_or_pickles_a_class` in `tests/processes/test_forks_and_exits.py`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. 150 children were forked while two threads made, sent and loaded local dataclasses and enums. Each loaded and sent its own, and none hung.
